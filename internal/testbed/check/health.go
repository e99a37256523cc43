package check

import (
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// longAgo is before every stamp, and leaves room for arithmetic.
const longAgo = time.Duration(math.MinInt64 / 4)

// spell follows a condition that comes and goes. The zero value has never held.
type spell struct {
	on, ever bool
	// edge is when it last came or went.
	edge time.Duration
}

// set reports whether the condition came or went.
func (s *spell) set(on bool, now time.Duration) bool {
	if s.on == on {
		return false
	}
	*s = spell{on: on, ever: true, edge: now}
	return true
}

// since reports whether the condition has held at any time after a moment.
func (s *spell) since(at time.Duration) bool { return s.on || s.ever && s.edge > at }

// process is what the test bed has done to a node. The zero value is running and well.
type process struct {
	down, paused bool
	cuts         cuts
	// amongAgents are those of the cuts that leave an agent its relays and sites.
	amongAgents cuts
	fullDisks   int
	slowDisks   int
	dropOuts    dropOuts
	// wrongClocks counts the failures that have stepped its time of day.
	wrongClocks int
	// hobbles counts the failures that keep a site's node from limiting it.
	hobbles int
	// overruled holds while its inverter has an owner's limit, and owners counts those.
	owners    int
	overruled spell
	// backing holds while an agent can count towards a leader's majority.
	backing spell
	// wiped is set from the loss of its disk until it has recovered.
	wiped bool
	// awoke is when it last started or resumed, and reconnected when its device last came back.
	awoke, reconnected time.Duration
	// away holds while it is dead, frozen or cut off.
	away spell
	// severed leaves out the failures of its device, and partitions counts the rest of its cuts.
	severed    spell
	partitions int
	soundness  soundness
}

func (n *process) running() bool { return !n.down && !n.paused }

// follow takes in a record about the process, if it is one.
func (n *process) follow(r *history.Record) bool {
	switch r.Kind {
	case history.Start:
		n.down, n.paused, n.awoke = false, false, r.At
	case history.Down:
		n.down = true
	case history.Pause:
		n.paused = true
	case history.Resume:
		n.paused, n.awoke = false, r.At
	default:
		return false
	}
	return true
}

func (n *process) unreachable(p *part) bool { return !n.running() || n.cuts != cuts{} || p.blackout() }

func (n *process) review(p *part) {
	n.away.set(n.unreachable(p) || n.hobbles > 0, p.now)
	n.severed.set(!n.running() || n.partitions > 0 || p.blackout(), p.now)
}

// failure is an injected failure that has not healed.
type failure struct {
	*history.Failure
	id    int
	since time.Duration
	// hidden is set in a wrong stamp that another failure may have kept from its zone.
	hidden bool
}

// healthy reports whether a network is one on which relays must settle in 500 ms.
//
// A network is **healthy** for a change if its delay plus jitter is at most 15 ms, its loss is at most 0.1%, and the zones that
// the change touches have had no failure in the last 5 s.
//
//reference:report P4
func healthy(n history.Network) bool {
	return n.Delay+n.Jitter <= 15*time.Millisecond && n.Loss <= 0.001 && n.Reorder == 0
}

// workable reports whether a network is one on which zones must converge.
//
// On a network that is not healthy, a relay may stay on a slower group than the oracle's. Beyond 500 ms of delay or 5% loss,
// convergence is not judged.
//
//reference:report Convergence
func workable(n history.Network) bool {
	return n.Delay+n.Jitter <= 500*time.Millisecond && n.Loss <= 0.05
}

// transit is the longest that a datagram takes, even one that is held back.
func transit(n history.Network) time.Duration { return 2*n.Delay + n.Jitter + 10*time.Millisecond }

// blackout reports whether the network loses everything.
func (p *part) blackout() bool {
	for _, f := range slices.Backward(p.failures) {
		if f.Kind == "network" {
			return f.Loss >= 1
		}
	}
	return p.header.Network.Loss >= 1
}

func (p *part) inject(r *history.Record) {
	if r.Failure == nil {
		p.unexpected(r)
		return
	}
	f := failure{Failure: r.Failure, id: r.ID, since: p.now}
	// Every stream has its own record of a failure of the whole network.
	if whole := f.Kind == "network" || len(f.Nodes) == 0; p.covers(p.now) && (!whole || p == p.parts[0]) {
		p.figures.Activity.Failures++
	}
	switch f.Kind {
	case "network":
		p.transit = max(p.transit, transit(f.Network))
	case "slow_link":
		p.transit += f.Delay
	case "bad_writes":
		p.convertersHold = p.convertersHold || f.Mode == "stranded" && slices.ContainsFunc(f.Nodes, func(id node.ID) bool { return id.Role() == node.RoleRelay })
	}
	p.failures = append(p.failures, f)
	p.apply(f, +1)
}

func (p *part) heal(id int) {
	if i := slices.IndexFunc(p.failures, func(f failure) bool { return f.id == id }); i >= 0 {
		f := p.failures[i]
		p.failures = slices.Delete(p.failures, i, i+1)
		p.apply(f, -1)
		for _, z := range p.ownZones {
			z.markFailure(f)
		}
	}
}

// inverterFailures cannot befall a site that has none.
var inverterFailures = []string{"drop_connection", "local_control", "bad_writes"}

// harms reports whether a failure troubles the zones that it touches. Neither a wrong clock nor a good
// network excuses anything. These of a device excuse only what they touch.
func (f *failure) harms() bool {
	return !slices.Contains([]string{"clock", "device_clock", "lost_reports", "local_control", "dead_watchdog", tagKind}, f.Kind) && (f.Kind != "network" || !healthy(f.Network))
}

// spares reports whether a failure cannot befall the site.
func (s *site) spares(f *failure) bool {
	return !s.equipped && slices.Contains(inverterFailures, f.Kind)
}

// apply counts a failure in, or out.
func (p *part) apply(f failure, count int) {
	p.watchStamps(f, count)
	harm := count
	if !f.harms() {
		harm = 0
	}
	for _, id := range f.Nodes {
		target, zones := p.target(id)
		if id.Role() == node.RoleSite && zones != nil && p.site(id).spares(&f) {
			continue
		}
		switch f.Kind {
		case "partition":
			if f.FieldOnly || f.Loss > 0 {
				break // it still backs a leader, and the field may be in touch through another
			}
			target.partitions += count
			if target.cuts.add(f.Direction, count); f.AgentsOnly {
				target.amongAgents.add(f.Direction, count)
			}
		case "full_disk":
			target.fullDisks += count
		case "slow_disk":
			target.slowDisks += count
		case "drop_connection", "bypass", wrongSettings:
			if target.cuts.add("", count); count < 0 {
				target.reconnected = p.now
			}
		case "local_control":
			target.hobbles, target.owners = target.hobbles+count, target.owners+count
			target.overruled.set(target.owners > 0, p.now)
		case "bad_writes":
			target.hobbles += count
		case "wipe":
			target.wiped = target.wiped || count > 0
		}
		target.soundness.harms += harm
		if f.Step != 0 {
			target.wrongClocks += count
		}
		target.dropOuts.suffer(f.Kind, count, p.now)
		if id.Role() == node.RoleRelay && zones != nil {
			p.relay(id).suffer(f, count)
			p.relay(id).tag.suffer(f.Kind, count, p.now)
			zones[0].relayHarms += harm
		}
		for _, z := range zones {
			z.harms += harm
			if id.Role() != node.RoleAgent || f.Kind == "kill" || f.Kind == "pause" {
				z.plainHarms += harm
			}
			z.bad.suffer(f, count, p.now)
		}
	}
	for _, z := range p.ownZones {
		if len(f.Nodes) == 0 {
			z.harms += harm
		}
		if f.Kind == "partition" && !f.FieldOnly && f.Loss == 0 {
			z.fence(f, count)
		}
	}
	p.review()
}

// target returns a node's process, and the zones that its failure troubles.
func (p *part) target(id node.ID) (*process, []*zone) {
	switch id.Role() {
	case node.RoleRelay:
		if r := p.relay(id); r != nil {
			return &r.process, []*zone{r.zone}
		}
	case node.RoleAgent:
		if a := p.agent(id); a != nil {
			return &a.process, []*zone{a.zone}
		}
	case node.RoleSite:
		if s := p.site(id); s != nil {
			return &s.process, s.zones()
		}
	case node.RoleOperator:
	}
	return new(process), nil
}

// review works out anew who can reach whom.
func (p *part) review() {
	for _, s := range p.ownSites {
		s.review(p)
	}
	for _, z := range p.ownZones {
		z.review()
	}
}

func (z *zone) review() {
	p := z.part
	present, able, punctual, troubled := 0, 0, 0, false
	for i := range z.agents {
		a := &z.agents[i]
		a.review(p)
		if !a.away.on {
			present++
			if a.wrongClocks == 0 {
				punctual++
			}
			if a.fullDisks == 0 && !a.recovering {
				able++
			}
		}
	}
	if p.devices && !slices.ContainsFunc(z.agents, func(a agent) bool { return !a.wiped }) {
		z.empty()
	}
	z.reviewVoice()
	z.gone.set(2*present <= z.Agents, p.now)
	z.confirmation.allDown.set(!slices.ContainsFunc(z.agents, func(a agent) bool { return !a.down }), p.now)
	z.fewRightClocks.set(2*punctual <= z.Agents, p.now)
	z.stalled.set(2*able <= z.Agents, p.now)
	for i := range z.relays {
		z.relays[i].reviewContact()
		troubled = troubled || z.relays[i].away.on
	}
	for _, l := range z.links {
		l.site.reviewContact()
		l.contact.review(&l.site.process, z)
		troubled = troubled || l.site.away.on
	}
	troubled = troubled || z.emptied || present < z.Agents
	z.troubled.set(troubled || z.harmed(), p.now)
	z.harmedBeyondRelays.set(z.harms > z.relayHarms || z.emptied, p.now)
	z.reviewLeader()
	z.reviewSoundness()
	z.subtlyHarmed.set(z.harms > z.plainHarms || z.emptied, p.now)
	z.hampered.set(troubled || z.harmed() && !z.onlySparesAreSlow(), p.now)
}
