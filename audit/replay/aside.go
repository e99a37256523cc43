package replay

import (
	"slices"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks a fast trip that is held up, by docs/modes.md.

// judgeSideStep wants a relay that takes one to keep normal's curves, and a healthy change to pass it by.
func (p *part) judgeSideStep(r *relay, to int) {
	z := r.zones[0]
	if to == r.kept || p.excused(r) || r.bypassed || !slices.Contains(z.loggedMode().SideSteps, spec.SideStep{Relay: r.index, To: to}) {
		return
	}
	p.check("side step", r.IsOneShot(to), "group %d of %s is not normal's default with reclosing off", to, r.name)
	open := p.now - z.openedAt
	p.check("side step", open+p.lag+p.skew >= spec.HeldUp*99/100, "%s steps aside from a change that has been open for %v", r.name, open)
}

// silent reports whether a relay or its node has any failure.
func (p *part) silent(r *relay) bool { return !r.awake || r.group == 0 || p.failing(r.process) }

func (p *part) failing(n *process) bool {
	for _, all := range p.failures {
		if slices.ContainsFunc(all, func(f *failure) bool { return len(f.Nodes) == 0 || slices.Contains(f.Nodes, n.name) }) {
			return true
		}
	}
	return false
}

// hindered reports whether more than silent relays may keep a zone from a mode for fire.
func (p *part) hindered(z *zone) bool {
	elsewhere := z.log.Unknown || z.log.Serves != "" || z.log.In != 0 && !spec.ForFire(z.loggedMode().Name)
	attended := z.log.Out != "" || slices.ContainsFunc(z.relays, p.excused)
	troubled := slices.ContainsFunc(z.agents, func(a *agent) bool { return !a.awake || p.failing(a.process) })
	return elsewhere || attended || troubled || !p.header.Network.healthy()
}

// judgeReclosing wants each relay that can be reached to stop reclosing under an order for fire, unless the plan gives it no way to.
func (p *part) judgeReclosing(z *zone) {
	if len(z.Modes) == 0 || p.mixed() || p.hindered(z) {
		z.hinderedAt = p.now
		return
	}
	since := p.now - spec.Reclosing
	if slices.ContainsFunc(z.relays, func(r *relay) bool { return len(r.Ladder) > 1 && p.silent(r) }) {
		since = p.now - spec.ReclosingBesideALease
	}
	wanted := p.wanted(z, since)
	if len(wanted) == 0 || !spec.ForFire(wanted[0].Name) || max(z.hinderedAt, z.calmAt, z.faultAt) >= since {
		return
	}
	if z.log.In != 0 {
		wanted = append(wanted, z.loggedMode())
	}
	for _, r := range z.relays {
		named := slices.ContainsFunc(wanted, func(m *spec.Mode) bool { return !z.StopsUnaided(m, r.index) })
		if !named && !r.OnTie && !p.silent(r) {
			p.check("stall stops reclosing", !r.Settings(r.group).Recloses(), "%s still recloses, on group %d, under an order for %s", r.name, r.group, wanted[0].Name)
		}
	}
}
