package check

import (
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check/figures"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// sweepEvery is how often things that have stood still are looked at.
const sweepEvery = time.Second

// part follows one stream.
type part struct {
	wallClocks
	// convertersHold is set once a write may have been held beyond its bound.
	convertersHold bool
	*Checker
	ownZones []*zone
	ownSites []*site

	now, zero    time.Duration
	began, ended bool
	nextSweep    time.Duration
	malformed    error
	// replanned is set once every relay has the next plan.
	replanned bool
	mixtures  []mixture
	passages  map[couple][]keptPassage

	standbys
	// transit is the longest that a datagram can have taken so far.
	transit  time.Duration
	failures []failure
	// otherFailures counts those that are not wrong stamps.
	otherFailures int
	faults        []*fault
	burning       spell
	retries       []retry

	verdicts verdicts
	figures  figures.Set
	// promptness is of moves, and learning of epochs.
	promptness, learning promptness
}

// retry is a check that failed, but may yet pass on a record from a machine with a slower clock.
type retry struct {
	due   time.Duration
	check func() string
	zone  *zone
	of    promise
}

// Add takes the stream's next record.
func (p *part) Add(r *history.Record) {
	switch {
	case p.malformed != nil || p.err != nil:
		return
	case r.Kind == history.Spent && r.Cost != nil:
		p.figures.Costs = append(p.figures.Costs, *r.Cost)
		return
	case p.ended && (len(p.retries) == 0 || r.Kind != history.Stored && r.Kind != history.Certified):
		return
	case r.At < p.now && p.nextSweep != 0:
		p.reject("time runs backwards, from %v to %v", p.now, r.At)
		return
	case r.Machine < 0 || r.Machine >= max(1, len(p.header.Machines)):
		p.reject("machine %d has no measured clock error", r.Machine)
		return
	}
	p.sweepUntil(r.At)
	p.runRetries(r.At)
	if !p.ended {
		p.now = r.At
		if p.now >= p.nextSweep || p.nextSweep == 0 {
			p.nextSweep = (p.now + sweepEvery) | 1 // Never 0 again.
			p.sweep()
		}
	}
	if p.passByStandbys(r) {
		return
	}
	switch r.Kind {
	case history.Declined:
		p.decline(r)
	case history.Late:
		p.noteLate(r)
	case history.Hold, history.Lift:
		if z := p.zone(r.Zone); z != nil {
			z.orderHold(r)
		}
	case history.Stands, history.Waives, history.Cancel, history.Cancelled:
		if z := p.zone(r.Zone); z != nil {
			z.takeStanding(r)
		}
	case history.Answered:
		if z := p.zone(r.Zone); z != nil {
			z.answerHold(r)
		}
	default:
		p.pass(r)
	}
}

// pass gives a record to the node that it is about.
func (p *part) pass(r *history.Record) {
	switch r.Node.Role() {
	case node.RoleRelay:
		if relay := p.relay(r.Node); relay != nil {
			relay.take(r)
		}
	case node.RoleAgent:
		if agent := p.agent(r.Node); agent != nil {
			agent.take(r)
		}
	case node.RoleSite:
		if site := p.site(r.Node); site != nil {
			site.take(r)
		}
	case node.RoleOperator:
	default:
		p.take(r)
	}
}

func (p *part) take(r *history.Record) {
	switch r.Kind {
	case history.Begin:
		p.sweep()
		p.began, p.zero = true, p.now
	case history.End:
		p.end()
	case history.Inject:
		p.inject(r)
		p.followClocks(r)
	case history.Heal:
		p.heal(r.ID)
		p.followClocks(r)
	case history.Fault:
		p.incept(r)
	case history.Currents:
		p.changeCurrents(r)
	case history.Cleared:
		p.clear(r.ID)
	case history.Begun:
		if z := p.zone(r.Zone); z != nil {
			z.begin(r.Text)
		}
	case history.Ordered:
		if z := p.zone(r.Zone); z != nil {
			z.order(r.Text)
		}
	case history.Load:
	default:
		p.unexpected(r)
	}
}

// sweepUntil makes the sweeps that fall in a long time with no record, as on quiet metered links.
func (p *part) sweepUntil(at time.Duration) {
	for ; !p.ended && p.nextSweep != 0 && p.nextSweep+sweepEvery < at; p.nextSweep += sweepEvery {
		p.runRetries(p.nextSweep)
		p.now = p.nextSweep
		p.sweep()
	}
}

func (p *part) sweep() {
	for _, z := range p.ownZones {
		z.sweep()
	}
	for _, pr := range p.pairList {
		pr.sweep()
	}
	for _, s := range p.ownSites {
		s.sweep()
	}
}

func (p *part) end() {
	p.sweep()
	for len(p.faults) > 0 {
		p.clear(p.faults[0].id)
	}
	p.judgeMixtures()
	p.ended = true
	for _, z := range p.ownZones {
		z.end()
		z.explainFallbacks()
	}
	for _, s := range p.ownSites {
		s.expire()
	}
	if len(p.retries) == 0 {
		// Other parts may have long to go.
		for _, z := range p.ownZones {
			z.epochs, z.spreading = nil, nil
		}
	}
}

func (p *part) reject(format string, args ...any) {
	if p.malformed == nil {
		p.malformed = fmt.Errorf(format, args...)
	}
}

func (p *part) unexpected(r *history.Record) {
	if r.Kind == history.Refused {
		p.figures.Activity.Refusals++
		return
	}
	p.reject("a %q record is unknown, incomplete, or about the wrong kind of node", r.Kind)
}

func (p *part) zone(index int) *zone {
	if index < 0 || index >= len(p.zones) || p.zones[index].part != p {
		p.reject("zone %d is not in this stream", index)
		return nil
	}
	return p.zones[index]
}

func (p *part) relay(id node.ID) *relay {
	if z := p.zone(id.Zone()); z != nil && id.Role() == node.RoleRelay && id.Index() < len(z.relays) {
		return &z.relays[id.Index()]
	}
	p.reject("the plan has no relay %s", id)
	return nil
}

func (p *part) agent(id node.ID) *agent {
	if z := p.zone(id.Zone()); z != nil && id.Index() < len(z.agents) {
		return &z.agents[id.Index()]
	}
	p.reject("the plan has no agent %s", id)
	return nil
}

func (p *part) site(id node.ID) *site {
	if id.Index() < len(p.sites) && p.sites[id.Index()].part == p {
		return p.sites[id.Index()]
	}
	p.reject("site %s is not in this stream", id)
	return nil
}

// require checks that something has already happened, perhaps on another machine.
// The check returns what is missing.
func (p *part) require(of promise, z *zone, check func() string) {
	p.verdicts[of].Checked++
	missing := check()
	switch {
	case missing == "":
	case p.slack == 0:
		z.violate(of, p.now, "%s", missing)
	default:
		p.retries = append(p.retries, retry{p.now + p.slack, check, z, of})
	}
}

func (p *part) runRetries(until time.Duration) {
	for len(p.retries) > 0 && p.retries[0].due < until {
		r := p.retries[0]
		p.retries = p.retries[1:]
		if missing := r.check(); missing != "" {
			r.zone.violateFor(r.of, r.due-p.slack, 0, "%s", missing)
		} else {
			p.verdicts[r.of].Undecided++
		}
	}
}

// seconds turns a stamp into the scenario's time.
func (p *part) seconds(at time.Duration) float64 { return (at - p.zero).Seconds() }

// covers reports whether the figures cover a moment.
func (p *part) covers(at time.Duration) bool {
	return p.began && at >= p.zero+p.options.From && (p.options.To == 0 || at <= p.zero+p.options.To)
}

// covered is how much of the time since a moment the figures cover.
func (p *part) covered(since time.Duration) time.Duration {
	until := p.now
	if p.options.To > 0 {
		until = min(until, p.zero+p.options.To)
	}
	if !p.began {
		return 0
	}
	return max(0, until-max(since, p.zero+p.options.From))
}
