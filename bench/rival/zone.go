package rival

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// pollInterval is how often a relay that needs no lease is called, which makes up for a lost notice.
const pollInterval = 2 * time.Second

// zone is the controller's part for one feeder.
type zone struct {
	*Controller
	*Feeder
	*link.Link
	outside node.Outside
	index   int
	own     []*siteState
	calls   []call

	// epoch is the last that changed anything here, and named has its groups: the lowest for the sites' wishes, or its mode's.
	epoch uint64
	named []plan.Group
	// safe is the assignment for all that the sites may give or have asked to, and covered says that the relays allow for that.
	wished, safe               Assignment
	caps                       plan.Envelope
	covered, entering, stirred bool
	// noticed is the last epoch that notices went out for.
	noticed uint64
	pace    node.Pace

	// asker waits for a view.
	asker node.ID
	ask   wire.Ask
}

// call is the controller's talk with one relay.
type call struct {
	// number is that of the newest order, which is repeated while it is awaited.
	number, told uint64
	awaited      bool
	retry        retry
	pollAt       node.Time
}

func (z *zone) lead() {
	clear(z.Relays)
	z.calls, z.epoch, z.covered = make([]call, len(z.Relays)), 0, false
	for r := range z.calls {
		z.ring(r)
	}
	z.outside.Emit(node.Elected{Term: z.term})
}

// ring has a relay sent a new order.
func (z *zone) ring(r int) {
	z.numbers++
	z.calls[r] = call{number: z.numbers, told: z.calls[r].told, awaited: true}
}

func (z *zone) hear(r int, answer *order) {
	if c := &z.calls[r]; answer.Number == c.number {
		c.awaited, c.told = false, answer.Epoch
		z.stirred = z.stirred || !z.Relays[r].Settled() || z.Relays[r].On != answer.Group
		z.Relays[r].Confirm(answer.Group)
	}
}

// obey takes in an operator's order. The test bed's operator gives it to every agent.
func (z *zone) obey(from node.ID, ask *wire.Ask) {
	z.asker, z.ask = from, *ask
	if m := &z.newest.zones[z.index]; ask.Number > m.number {
		if m.number, z.unwritten = ask.Number, true; ask.Mode != nil {
			m.ordered = *ask.Mode
		}
	}
}

// away reports whether a switch asks to be Away in a state, or is there.
func (z *zone) away(in *state, s *siteState) bool {
	return in.sites[s.index].Status.Connected || s.report.Position == plan.Away
}

// goal is the mode that a state asks for. A switch's comes before an operator's.
func (z *zone) goal(in *state) int {
	for _, s := range z.own {
		if s.plan.Control == plan.Switched && z.away(in, s) {
			return z.Zone.ModeOf(s.plan.Index)
		}
	}
	return in.zones[z.index].ordered
}

// enter has a mode written with the order or request that asks for it, unless the relays must first come back from another.
func (z *zone) enter() {
	m := &z.newest.zones[z.index]
	if goal := z.goal(&z.newest); goal != m.in && (m.in == 0 || z.Unmoved()) {
		m.in, z.unwritten = goal, true
	}
}

// envelope gives each site a level. A switch with a mode here leaves the ladders alone.
func (z *zone) envelope(level func(*siteState) plan.Level) plan.Envelope {
	z.caps = z.caps[:0]
	for _, s := range z.own {
		switch {
		case s.plan.Control != plan.Switched:
			z.caps = append(z.caps, level(s))
		case z.away(&z.saved, s) && z.Zone.ModeOf(s.plan.Index) == 0:
			z.caps = append(z.caps, 1)
		default:
			z.caps = append(z.caps, 0)
		}
	}
	return z.caps
}

// commit makes an epoch of a write that changed anything here.
func (z *zone) commit(before *state) {
	event := node.Certified{Whole: before.epoch == 0}
	for _, s := range z.own {
		if change := z.saved.sites[s.index]; change.Seq > 0 && (event.Whole || change != before.sites[s.index]) {
			event.Changes = append(event.Changes, change)
		}
	}
	if !event.Whole && event.Changes == nil && z.saved.zones[z.index] == before.zones[z.index] {
		return
	}
	z.epoch, z.stirred = z.saved.epoch, true
	z.name()
	event.Certificate = node.Certificate{Epoch: z.epoch, Term: z.term, Groups: z.named}
	z.outside.Emit(event)
}

func (z *zone) name() {
	z.wished.Set(z.Zone, z.envelope(func(s *siteState) plan.Level { return z.saved.sites[s.index].Wish }))
	if z.named = z.wished.Groups; z.goal(&z.saved) > 0 {
		z.named = z.Ends(z.goal(&z.saved))
	}
}

// steer releases the moves whose turn has come.
func (z *zone) steer(now node.Time) {
	defer z.enter()
	unheard := func(s *siteState) bool { return s.report.Term != z.term }
	if !z.stirred || now < z.elected+patience && slices.ContainsFunc(z.own, unheard) {
		return
	}
	z.stirred = false
	z.name()
	z.safe.Set(z.Zone, z.envelope(func(s *siteState) plan.Level {
		if unheard(s) {
			return s.plan.Top()
		}
		return max(z.saved.sites[s.index].Wish, s.report.Cap, s.permit)
	}))
	in := z.saved.zones[z.index].in
	z.entering = in > 0 && in == z.goal(&z.saved) && in == z.newest.zones[z.index].in && z.isolated(in)
	z.Release(in, z.entering, z.safe.Table, z.safe.Groups, z.ring)
	z.covered = z.Covers(z.safe.Table)
}

// isolated reports whether a mode's switch has left Home, if the mode needs that.
func (z *zone) isolated(mode int) bool {
	m := &z.Zone.Modes[mode-1]
	return !m.Isolated || z.siteAt[node.Site(m.Switch)].report.Position != plan.Home
}

// mayClose reports whether the zone is ready for a switch to close where it asks to.
func (z *zone) mayClose(s *siteState) bool {
	switch mode := z.Zone.ModeOf(s.plan.Index); {
	case z.stirred:
		return false
	case !s.report.Status.Connected:
		return mode == 0 || !z.Zone.Modes[mode-1].Isolated || !z.entering && z.Unmoved()
	case mode == 0:
		return z.covered && z.Unmoved()
	default:
		return z.entering && z.saved.zones[z.index].in == mode && z.At(z.Ends(mode))
	}
}

// call sends the orders that are due, first tries and repeats alike, and answers the operator.
func (z *zone) call(now node.Time) node.Time {
	next := node.Never
	for r := range z.calls {
		c, id, relay := &z.calls[r], node.Relay(z.Zone.Index, r), &z.Relays[r]
		if !c.awaited && now >= c.pollAt {
			z.ring(r)
		}
		if c.awaited && now >= c.retry.at {
			o := order{Term: z.term, Number: c.number}
			if z.epoch > 0 && relay.Released == z.named[r] {
				o.Epoch, c.told = z.epoch, z.epoch
			}
			if !relay.Settled() {
				o.Group = relay.Released
				z.Insist(now, id, &o)
			} else {
				z.Send(now, id, &o)
			}
			c.retry.sent(now, 1, z.RoundTrip(id))
			c.pollAt = now + z.pollPeriod(r)
		}
		if c.awaited {
			next = min(next, c.retry.at)
		} else {
			next = min(next, c.pollAt)
		}
	}
	if z.asker != 0 && z.epoch > 0 && z.saved.zones[z.index].number >= z.ask.Number {
		z.Send(now, z.asker, &wire.View{Certificate: new(node.Certificate), Read: z.ask.Read, Ordered: z.saved.zones[z.index].number})
		z.asker = 0
	}
	return next
}

// pollPeriod lets a leased relay miss a call and keep its group. Others are called at times that drift apart.
func (z *zone) pollPeriod(r int) time.Duration {
	if planned := &z.Zone.Relays[r]; z.Relays[r].Released < planned.Default() && z.Relays[r].Released != plan.Inactive {
		return (planned.Lease - planned.Timeout) / 2
	}
	return pollInterval + pollInterval*time.Duration(r)/time.Duration(4*len(z.calls))
}

// notify tells each relay that is on its group of the newest epoch.
func (z *zone) notify(now node.Time) node.Time {
	if z.noticed < z.epoch {
		if ready := z.pace.Ready(z.spacing.interval); now < ready {
			return ready
		}
		z.noticed = z.epoch
		z.pace.Spend(now, z.spacing.interval)
	}
	for r := range z.calls {
		if c := &z.calls[r]; c.told < z.epoch && z.Relays[r].Settled() && z.Relays[r].On == z.named[r] {
			c.told = z.epoch
			z.Send(now, node.Relay(z.Zone.Index, r), &order{Term: z.term, Epoch: z.epoch})
		}
	}
	return node.Never
}
