package check

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/check/figures"
	"github.com/epochrelay/epochrelay/internal/testbed/check/oracle"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// zone is one feeder as the history has shown it so far.
type zone struct {
	*plan.Zone
	part   *part
	chosen bool
	relays []relay
	agents []agent
	links  []*link
	rules  []rule
	modes
	holds        holds
	confirmation confirmation
	// forFire holds while its log is bound for such a mode.
	forFire spell
	// switchingFor is the time in which a relay that it may wait for has been switching, as it will be at switchedBy.
	switchingFor, switchedBy time.Duration
	// knewPeople is when it was last seen to have had the time to learn of every person's choice.
	knewPeople time.Duration
	// couplings has the pairs that faults or breaches have involved, whose backup is here.
	couplings []*coupling

	// allowed is what the sites may give, and wished what they would.
	allowed, wished *oracle.Envelope
	fastest         []plan.Group
	breaches        int

	// epochs holds the recent certificates, ascending, and forgotten is the last before them.
	// A node that wakes from a long freeze may still find word of an older one in its socket.
	epochs    []*epoch
	forgotten uint64
	// term is the newest that has had a leader.
	term   uint64
	leader int
	// completed holds those that so far only a relay has had.
	completed map[uint64]*epoch
	// spreading holds the certified changes that some relay has not reached, by epoch;
	// spread counts those before them.
	spreading []*delivery
	spread    int

	// harms counts the failures that name the zone or its nodes.
	harms int
	bad   links
	// relayHarms counts those that name its relays, and harmedBeyondRelays holds while there are others.
	relayHarms         int
	harmedBeyondRelays spell
	// plainHarms counts those that name its relays or sites, or only stop an agent. subtlyHarmed holds while there are others.
	plainHarms   int
	subtlyHarmed spell
	unled        interregna
	// fewRightClocks holds while the agents in reach that have the right time of day are no majority.
	fewRightClocks spell
	// gone holds while no majority of agents is in reach, stalled while none can save,
	// and troubled during any failure at all. hampered leaves out slow disks that it can do without.
	gone, stalled, troubled, hampered spell
	fences                            cuts
	hears, speaks                     bool
	// backed is the last time that a majority can have confirmed, one agent after another, to one that relays can hear.
	backed time.Duration
	// manned holds while a relay is out of the zone's control.
	manned spell
	// emptied is set from the loss of every disk until the zone is begun again.
	emptied bool
	// wiped is when it was last begun again, and soughtMode when it last had yet to find its mode.
	wiped, soughtMode time.Duration
	// relearned is set once it has lost its log.
	relearned bool
	// faulted holds during a short circuit that any of its relays sees.
	faulted spell
	// elected is when it last had a new leader, and electedBefore when it had the one before.
	elected, electedBefore time.Duration

	fallbacks []fallback
	late      []lateness

	switching figures.Histogram
	timeline  *report.Timeline
	room      int
}

func newZone(p *part, spec *plan.Zone) *zone {
	z := &zone{
		Zone: spec, part: p, wiped: longAgo, soughtMode: longAgo, elected: longAgo, electedBefore: longAgo, holds: newHolds(), allowed: oracle.NewEnvelope(spec),
		relays: make([]relay, len(spec.Relays)), agents: make([]agent, spec.Agents), fastest: make([]plan.Group, len(spec.Relays)),
	}
	z.wished = z.allowed.Clone()
	z.layRoutes()
	for i := range z.agents {
		z.agents[i].zone = z
	}
	for i := range z.relays {
		z.relays[i] = newRelay(z, i)
	}
	p.ownZones = append(p.ownZones, z)
	z.startTimeline()
	return z
}

// connect ties the zone to its sites, and its relays to each other.
func (z *zone) connect() error {
	p := z.part
	for i := range z.Sites {
		s := p.sites[z.Sites[i].Index]
		if s.part != p {
			return fmt.Errorf("the header splits the zones of site %s", s.Name)
		}
		l := &link{site: s, zone: z, index: i, contact: inTouch()}
		z.links, s.links = append(z.links, l), append(s.links, l)
		s.chosen = s.chosen || z.chosen
		z.wished.Set(i, s.counted())
	}
	z.wished.Fastest(z.fastest)
	for i := range z.relays {
		z.relays[i].oracle = z.fastest[i]
	}
	return z.addRules()
}

func (z *zone) addRules() error {
	p := z.part
	z.rules = make([]rule, 0, len(z.relays)+len(z.Pairs))
	for i := range z.relays {
		z.addRule(rule{backup: &z.relays[i]})
	}
	for i := range z.Pairs {
		pair := &z.Pairs[i]
		other := p.zones[pair.PrimaryZone]
		if other.part != p {
			return fmt.Errorf("the header splits a pair between %s and %s", z.Name, other.Name)
		}
		z.addRule(rule{pair: pair, primary: &other.relays[pair.Primary], backup: &z.relays[pair.Backup]})
	}
	return nil
}

// covers reports whether the figures cover a moment in this zone.
func (z *zone) covers(at time.Duration) bool { return z.chosen && z.part.covers(at) }

// settled reports whether the zone has been free of failures for so long that it must have converged.
func (z *zone) settled() bool {
	p := z.part
	return p.began && p.now-p.zero >= Patience && z.calm(p.now-Patience-z.waitsOut()) && workable(p.header.Network)
}

// calm reports whether, since a moment, nothing has failed in the zone and nobody has had a relay of it.
func (z *zone) calm(since time.Duration) bool {
	return !z.troubled.since(since) && !z.manned.since(since)
}

func (z *zone) sweep() {
	p := z.part
	if z.bad.fieldCuts > 0 {
		z.review()
	}
	for i := range z.relays {
		z.relays[i].sweep()
	}
	z.sweepDeliveries()
	z.judgeFollowing()
	z.judgeConfirming()
	z.noteAnotherMode()
	z.judgeReclosing()
	z.judgeProgress()
	z.judgeOrders()
	z.judgeTags()
	z.noteRest()
	if z.manned.on && z.hearsItsPeople() {
		z.knewPeople = p.now
	}
	old := slices.IndexFunc(z.epochs, func(e *epoch) bool { return p.now-e.at < giveUp })
	if old < 0 {
		old = len(z.epochs)
	}
	// The last of the old ones may be the newest that some agent can hand out.
	if old > 1 {
		z.forgotten = z.epochs[old-2].number
		z.epochs = slices.Delete(z.epochs, 0, old-1)
		maps.DeleteFunc(z.completed, func(number uint64, _ *epoch) bool { return number <= z.forgotten })
		for i := range z.agents {
			z.agents[i].stored = slices.DeleteFunc(z.agents[i].stored, func(e entry) bool { return e.number <= z.forgotten })
		}
	}
}

func (z *zone) end() {
	p := z.part
	if z.settled() {
		p.verdicts[convergence].Checked++
	} else if z.needsPeople() {
		p.verdicts[convergence].Undecided++
	}
	if !p.began {
		z.violate(convergence, p.now, "the run ended before every relay held an epoch")
	}
	for i := range z.rules {
		z.rules[i].close()
	}
	z.closeMode()
	for _, c := range z.couplings {
		if m := c.undercut(); m.MarginS < marginS-roundingS {
			p.figures.Faults.Undercuts = figures.TightestOf(append(p.figures.Faults.Undercuts, m))
		}
	}
	for i := range z.relays {
		z.relays[i].end()
	}
	z.sweepDeliveries()
	for _, f := range p.failures {
		z.markFailure(f)
	}
}
