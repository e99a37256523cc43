package replay

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks changes of mode by where the devices and the switches stand.

// logged is what an epoch says of modes.
type logged struct {
	Ordered, In, Phase int
	Serves, Out        string
	Away, Unknown      bool
}

// leaving is a Phase.
const leaving = 2

type modes struct {
	// log is that of the epoch logEpoch, the newest.
	log      logged
	logEpoch uint64
	// order is the last that was given and not refused, at orderedAt. late are the relays that have yet to follow it.
	order, before string
	orderedAt     time.Duration
	late          []*relay
	disorder      string
	// reached is the ordered mode, from when the log has the zone in it.
	reached *spec.Mode
	// openedAt is when the last change opened, and hinderedAt when a failure last began or the zone was last not free to change.
	openedAt, hinderedAt time.Duration
}

const followOrder = "ms to follow an order, calm zones"

func (p *part) follow(z *zone, c *certificate) {
	if c.Epoch <= z.logEpoch {
		return
	}
	if z.log.Phase == 0 {
		z.openedAt = p.now
	}
	if z.log.Phase == 0 && c.Modes.Phase == leaving && z.throughNormal(c.Modes.In, c.Modes.Ordered) {
		z.hinderedAt = p.now
	}
	if c.Modes.Ordered != z.log.Ordered || c.Modes.Unknown {
		z.reached = nil
	}
	z.log, z.logEpoch = c.Modes, c.Epoch
	atRest := z.log == logged{Ordered: z.log.In, In: z.log.In, Out: z.log.Out}
	if atRest && !slices.ContainsFunc(z.sites, func(s *site) bool { return s.stands != spec.Home }) {
		z.reached = z.loggedMode()
	}
}

// throughNormal reports whether a change is between no-reclose and another mode. That it recloses is a known issue.
func (z *zone) throughNormal(from, to int) bool {
	return to != 0 && to != from && (z.numbered(from).Name == "no-reclose" || z.numbered(to).Name == "no-reclose")
}

// loggedMode is the one that the zone is in, or on the way to or from.
func (z *zone) loggedMode() *spec.Mode { return z.numbered(z.log.In) }

func (z *zone) numbered(mode int) *spec.Mode {
	if mode < 1 || mode > len(z.Modes) {
		return z.Mode(spec.Normal)
	}
	return &z.Modes[mode-1]
}

// groups gives what each relay is on, or will start on.
func (z *zone) groups() []int {
	groups := make([]int, len(z.relays))
	for i, r := range z.relays {
		switch groups[i] = r.group; {
		case r.chosen, r.bypassed:
			groups[i] = spec.Anywhere
		case r.group == 0 || r.local:
			groups[i] = r.Fallback(r.kept)
		}
	}
	return groups
}

func (p *part) takeOrder(z *zone, r *record) {
	switch {
	case r.K == "begun":
		p.forget(z)
	case r.K == "ordered":
		p.giveUp(z)
		z.order, z.before, z.orderedAt, z.late = r.Text, z.order, p.now, nil
		// An order for normal does not end a restoration or an island, so it makes no move due there.
		if m := z.Mode(r.Text); m != nil && (r.Text != spec.Normal || z.log.Serves == "") {
			due := z.Defaults(m)
			z.late = slices.DeleteFunc(slices.Clone(z.relays), func(r *relay) bool { return r.Fallback(r.kept) == due[r.index] })
		}
	case r.N == "":
		z.order, z.late = z.before, nil
	}
}

// forget lets a zone whose log is lost start a new one. Its epochs must still rise.
func (p *part) forget(z *zone) {
	if p.begun {
		z.order, z.before, z.late = "", "", nil
		z.loseOrders()
		clear(z.held)
	}
}

func (p *part) judgeMode(z *zone) {
	if len(z.Modes) == 0 {
		return
	}
	disorder := z.Disorder(z.groups(), func(index int) int {
		if s := p.siteByIndex[index]; !s.byHand {
			return s.stands
		}
		return spec.Open
	})
	if disorder == "" || z.disorder == "" {
		p.check("mode order", disorder == "", "%s", disorder)
	}
	z.disorder = disorder
	if m := z.Mode(z.order); m != nil {
		due := z.Defaults(m)
		z.late = slices.DeleteFunc(z.late, func(r *relay) bool {
			arrived := r.Fallback(r.kept) == due[r.index]
			if arrived {
				p.noteFollowing(z)
			}
			return arrived
		})
	}
}

// giveUp counts the moves that are late and will now never be made.
func (p *part) giveUp(z *zone) {
	for range z.late {
		if p.now-z.orderedAt > spec.Follow {
			p.noteFollowing(z)
		}
	}
}

func (p *part) noteFollowing(z *zone) {
	// A machine that has lost its power is a failure that nobody injected.
	dark := slices.ContainsFunc(z.relays, func(r *relay) bool { return !r.awake })
	if !dark && p.calm(z, z.orderedAt-spec.Fallback) && z.faultAt < z.orderedAt-p.lag {
		p.sheet.Note(followOrder, 1000*(p.now-z.orderedAt).Seconds())
	}
}

// judgePermit wants a switch's permit in the log of each of its zones before it closes.
func (p *part) judgePermit(s *site, r *record) {
	for _, z := range s.zones {
		if r.ByHand {
			z.reached = nil // the zone must follow it
		}
		if r.Position == spec.Away && !r.ByHand {
			p.after(1, func() {
				p.check("switch permit", z.log.Serves == s.name && z.log.Away && s.Refused == "", "%s closes, and epoch %d of %s has %+v", s.name, z.logEpoch, z.Name, z.log)
				if m := z.loggedMode(); m.From != "" && m.Isolated {
					recloses := slices.ContainsFunc(s.zones, func(other *zone) bool { return other.loggedMode().From == "" })
					p.check("fed from fast trip", !recloses, "%s feeds %s from a feeder that is not in fast trip", s.name, z.Name)
				}
			})
		}
	}
}

// judgeFinish wants a calm zone to be in the mode that its switches or its orders call for.
//
// `mode reached` gives a zone 10 s from the end of its last failure. A relay's loss of power ends once it has booted.
//
//reference:audit What a check allows
func (p *part) judgeFinish(z *zone) {
	since, groups := p.now-spec.Patience, z.groups()
	wanted := p.wanted(z, since)
	for _, s := range z.sites {
		if s.Control == spec.Switched && (s.stands == spec.Open || s.movedAt > since) {
			return
		} else if s.Control == spec.Switched && s.stands == spec.Away {
			wanted = []*spec.Mode{z.ServingOn(s.Index, groups)}
		}
	}
	// A change waits for a relay that has no power, so that failure lasts until it has booted.
	booting := slices.ContainsFunc(z.relays, func(r *relay) bool { return r.group == 0 })
	atRest := p.calm(z, since) && !booting && z.orderedAt < since && !slices.Contains(groups, spec.Anywhere)
	if atRest && len(wanted) > 0 && z.log.Serves == "" == (wanted[0].Kind == "order") {
		there := slices.ContainsFunc(wanted, func(m *spec.Mode) bool { return z.In(m, groups) })
		p.check("mode reached", there, "%s is on %v, and not in %s", z.Name, groups, wanted[0].Name)
	}
}
