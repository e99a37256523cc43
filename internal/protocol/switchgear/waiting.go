package switchgear

import (
	"strconv"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// What a switch does when its order, which has waited, meets a later one or a log that knows better. zone/waiting.go is the other half.

// stops are the holds and the fast trips that its zones have told of.
type stops struct {
	// heldAt is the latest that the newest hold was placed. unheeded is set from word of it until the switchgear has been read.
	heldAt   node.Time
	unheeded bool
	// firedIn is a zone, plus one, in which fast trip has been ordered since the switchgear was last known to stand still.
	firedIn int
	// overruledAt is the latest that a hold or a fast trip has come, or has stopped a request, and overruledIn its zone.
	overruledAt node.Time
	overruledIn int
}

func (s *stops) overrule(at node.Time, zone int) {
	if at > s.overruledAt {
		s.overruledAt, s.overruledIn = at, zone
	}
}

// declinedBy reports whether a zone turns the present request down. A fast trip stops only switchgear that is read at home,
// since any other would leave its load dead.
func (s *Switch) declinedBy(p permit) bool {
	return p.Declined != 0 && s.isForThisWish(p) && (p.Declined != node.FireOrdered || s.unmoved())
}

func (s *Switch) unmoved() bool { return s.Driven() && s.settled() && s.reading.Position == plan.Home }

// hearOrders takes in a zone's word of a new fast trip or hold, even one that has come and gone unheard.
func (s *Switch) hearOrders(now node.Time, place int, next *wire.SwitchGrant) {
	p, zone := &s.permits.zones[place], s.plan.Zones[place]
	first := p.Number == 0
	// What a first grant has as ended may be years old, so it stops only an order that is known to be older still.
	// If it came since an earlier life last heard, it stops any that may be.
	holdCounts, fireCounts := next.HoldDated, next.FireDated
	if first || next.Hold > p.newestHold || next.Fired > p.newestFire {
		newHold, newFire := s.noteStops(zone, next)
		holdCounts, fireCounts = holdCounts || newHold, fireCounts || newFire
	}
	if at := now - next.HeldFor; next.Hold > p.newestHold {
		p.newestHold = next.Hold
		isNew := next.Held || !first
		if isNew || holdCounts {
			s.stops.overrule(at, zone)
		}
		if isNew || (holdCounts && s.orderedBefore(at)) {
			s.meetHold(now, at, place)
		}
	}
	fired := (next.Fire && !p.Fire) || next.Fired > p.newestFire
	p.newestFire = max(p.newestFire, next.Fired)
	// A hand-operated switch counts as moved.
	at := now - next.FiredFor
	if stops := !first || (fireCounts && s.orderedBefore(at)); fired && s.Driven() && stops {
		s.stops.firedIn = zone + 1
		s.stops.overrule(at, zone)
	}
}

func (s *Switch) meetHold(now, placed node.Time, place int) {
	if s.course.State.Ordered() && !s.toldSince(s.stops.overruledAt, true) {
		s.enterFor(now, node.Course{State: node.Void, Reason: node.Held}, s.plan.Zones[place])
	}
	if s.permits.hasSection(s.permits.zones[place]) {
		s.stops.heldAt, s.stops.unheeded = placed, true
		s.reading.callFor(now)
	}
}

// orderedBefore reports whether the present order is known to be from before a time.
func (s *Switch) orderedBefore(at node.Time) bool {
	c, toldBefore := &s.course, s.order.toldAt != 0 && s.order.toldAt < at
	return (c.State.Ordered() || c.State.Homing()) && (c.obeyedAt < at || toldBefore)
}

// noteStops remembers the last hold or fast trip that a zone has told of, and says which of a grant's no life of the node had heard.
// A node with no memory has heard none. It leaves a fast trip that still stands to the permits.
func (s *Switch) noteStops(zone int, next *wire.SwitchGrant) (newHold, newFire bool) {
	fact := node.Fact("switch.unheard_in_zone_" + strconv.Itoa(zone))
	unheard := s.cfg.Memory.Get(fact)
	s.cfg.Memory.Set(fact, max(next.Hold, next.Fired)+1)
	return next.Hold >= max(1, unheard), next.Fired >= max(1, unheard) && (unheard != 0 || !next.Fire)
}

// heldSinceTold reports whether a hold has come since its operator's last word.
func (s *Switch) heldSinceTold() bool { return s.stops.heldAt != 0 && s.order.toldAt < s.stops.heldAt }

// heldSinceItsWithdrawal reports whether a hand-operated switch has leave to close at home only from before a hold.
func (s *Switch) heldSinceItsWithdrawal() bool {
	return !s.Driven() && s.reading.Position == plan.Home && s.heldSinceTold()
}

// heedFire stops a request from before a fast trip, which its zone may not have heard until after that.
func (s *Switch) heedFire(now node.Time) {
	if s.stops.firedIn != 0 && s.unmoved() && s.course.State.Ordered() && !s.toldSince(s.stops.overruledAt, true) {
		s.enterFor(now, node.Course{State: node.Void, Reason: node.FireOrdered}, s.stops.firedIn-1)
	}
	if s.settled() {
		s.stops.firedIn = 0
	}
}

// toldSince reports whether an operator has asked for a switch, or withdrawn it, after a time. A controller dates nothing.
func (s *Switch) toldSince(at node.Time, asks bool) bool {
	o := &s.order
	stands := o.asks == asks && !o.wasDropped()
	return (!s.Driven() || stands) && o.toldAt > max(0, at)
}

// heedRequest starts a hand-operated switch's request afresh, unless it is known to be from before a hold.
func (s *Switch) heedRequest(now node.Time) {
	switch overruled := s.stops.overruledAt != 0 && s.order.toldAt < s.stops.overruledAt; {
	case s.reading.Position != plan.Open:
	case overruled && s.course.State.Ordered():
		s.enterFor(now, node.Course{State: node.Void, Reason: node.Held}, s.stops.overruledIn)
	case !overruled && s.course.State == node.Void:
		s.enter(now, node.Course{State: node.Requested})
	}
}

// dateOrder notes when an operator's order was given, give or take an answer's way to its client.
// One with no date may be a repeat of the withdrawal that a hold has stopped.
func (s *Switch) dateOrder(m *link.Message, tell *wire.Tell) {
	if s.Driven() && (tell.Undated || tell.Given == 0) {
		s.order.toldAt = 0
	} else if !tell.Undated || s.course.Course != (node.Course{State: node.Halted, Reason: node.Held}) {
		s.order.toldAt = s.givenBy(m, tell)
	}
}

func (s *Switch) givenBy(m *link.Message, tell *wire.Tell) node.Time {
	return min(s.requests.FirstAt(), m.Arrived-waited(m, tell)+freshFor)
}

// outdone reports whether an order by hand is from before a hold, since which the same has been ordered anew.
func (s *Switch) outdone(m *link.Message, tell *wire.Tell) bool {
	same, overruled := !tell.Formed && s.reading.Asks == tell.Status.Connected, s.stops.overruledAt
	return same && overruled != 0 && s.givenBy(m, tell) < overruled && overruled < s.order.toldAt
}

// heedHold ends a withdrawal from before a hold. The controller's may show only in the first reading since.
func (s *Switch) heedHold(now node.Time) {
	if !s.Driven() {
		s.stops.unheeded = s.heldSinceTold()
	}
	if s.stops.unheeded && s.course.State.Homing() && !s.toldSince(s.stops.heldAt, false) {
		s.enter(now, node.Course{State: node.Halted, Reason: node.Held})
	}
	s.stops.unheeded = s.stops.unheeded && !s.Speaks()
}
