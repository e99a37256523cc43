package switchgear

import (
	"cmp"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/requests"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// order is an operator's last. A remote switch takes one at once, so there only toldAt is used.
type order struct {
	state orderState
	// asks says whether it is a request or a withdrawal, and write is its next, if any.
	asks  bool
	write device.SwitchCommand
	// at is when it came, and toldAt the latest that it was given.
	at, toldAt node.Time
}

// orderState is how far an order has got with the switchgear.
type orderState uint8

const (
	// over: the switchgear has been seen to have it, or it was taken back, or there has been none.
	over orderState = iota
	// waiting: the switchgear has yet to be seen to have it.
	waiting
	// dropped: it has met a person or a lockout, or was given too early, and is written no more.
	dropped
	// landed: it was dropped, but its write has shown all the same.
	landed
)

// untaken reports whether the switchgear has yet to be seen to have it.
func (o *order) untaken() bool { return o.state == waiting || o.state == dropped }

func (o *order) wasDropped() bool { return o.state == dropped || o.state == landed }

func (o *order) begin(now node.Time, asks bool) {
	*o = order{state: waiting, asks: asks, at: now, toldAt: o.toldAt}
}

// show takes in that a write of the node's has put the request as the order wants it.
func (o *order) show() {
	if o.wasDropped() {
		o.state = landed
	} else {
		o.state = over
	}
}

// end gives up its write.
func (o *order) end(state orderState) { o.state, o.write = state, device.SwitchCommand{} }

// Used reports whether the switch has the last request that was taken as its order, so that a repeat would be a second.
func (s *Switch) Used() bool { return !s.order.untaken() }

// Take takes in a request that has just been admitted.
func (s *Switch) Take(now node.Time, m *link.Message, tell *wire.Tell) {
	switch {
	case s.Driven():
		s.order.begin(now, tell.Status.Connected)
		s.requests.Doubt(m, tell, s.cfg.SeveralOperators())
		s.dateOrder(m, tell)
		s.reading.stale = true
	case tell.Opened:
		s.standOpen(now)
		s.rememberOpening()
	case !s.outdone(m, tell):
		s.dateOrder(m, tell)
		s.tell(now, tell.Status.Connected, tell.Formed)
	}
}

// Hear takes in any message of an operator's to switchgear. Each repeat of the order that waits earns
// one write at most, so none is made long after its operator has given up.
func (s *Switch) Hear(now node.Time, m *link.Message, tell *wire.Tell) {
	s.age(now)
	if s.order.state == waiting && tell.Status != nil && s.requests.Taken() == requests.Of(m, tell) {
		s.pass(now, m, tell)
	}
}

// waited is how long before its message an order was given.
func waited(m *link.Message, tell *wire.Tell) node.Time { return m.Stamp - cmp.Or(tell.Given, m.Stamp) }

// pass hands an operator's request to the switchgear, which keeps it.
//
// An order from before the gateway's first reading gets `not_taken`, since a lockout may have come between. It counts if the
// switchgear has that order already, or if it only calls off a move that has not begun. A request that the controller does not take
// also gets `not_taken`, and the gateway stops trying.
//
//reference:devices Switchgear
func (s *Switch) pass(now node.Time, m *link.Message, tell *wire.Tell) {
	r, o, c := &s.reading, &s.order, &s.course
	to, state, asks := plan.Home, node.Returning, tell.Status.Connected
	if asks {
		to, state = plan.Away, node.Requested
	}
	// An order counts only if it was given once the switchgear was free, give or take a reading.
	// However slow that is, none counts from before it was last read to be in local.
	halted, free, waited := s.stopped(), s.freeFor(to), waited(m, tell)
	early := func(sent node.Time) bool { return free != 0 && sent-waited < max(free-4*r.usual, r.localAt)-freshFor }
	mayBeOldRepeat := tell.Undated && halted && free > c.obeyedAt
	undecided := halted && r.Position == plan.Open && (r.Local || c.State == node.Unrecalled)
	switch {
	case !r.known || s.stops.unheeded:
	case r.Asks == asks && !halted: // it has this order already
		o.end(over)
		if c.Reason == node.ClosedLate && !early(m.Arrived) { // the order ends that alarm
			s.enter(now, node.Course{State: c.State})
		}
	case early(m.Arrived) || early(s.requests.FirstAt()+waited) || mayBeOldRepeat:
		o.end(dropped)
	case s.requests.Predates() && to != r.Position: // it may only call off a move, or an older one from the log would go on
		o.end(over)
		s.requests.TakeBack()
	case early(m.SentAfter) || undecided: // a repeat, a reading or the log will tell
	case r.Asks != asks:
		o.write = asking(asks)
	case !r.Local: // the bit is as it should be, but was no order
		o.end(over)
		s.enter(now, node.Course{State: state})
	}
}

// freeFor is since when nothing can have barred an order for a position, or 0 if its time does not matter.
func (s *Switch) freeFor(to plan.Position) node.Time {
	r := &s.reading
	free := r.freeAt
	if to == r.Position && r.localAt == 0 {
		free = 0 // it only calls a move off, and no lockout has been seen
	} else if s.stopped() {
		free = max(free, r.watchedAt)
	}
	switch to {
	case r.Position:
		return free
	case plan.Away:
		return max(free, s.stops.overruledAt)
	}
	return max(free, s.stops.heldAt)
}

// Answer says how the switch stands, to an operator whose message gives a status or only asks.
func (s *Switch) Answer(told *wire.Told, from requests.Request, gives *plan.Status) {
	o, c := &s.order, &s.course
	told.Position, told.Declined = s.reading.Position, s.refusal()
	told.State, told.Unpermitted = c.State, c.unpermitted
	if gives != nil && s.heldSinceItsWithdrawal() && !c.needsNoLeave {
		told.State = node.Halted // its operator may have had no answer yet, and would close the section now
	}
	if !s.Driven() {
		return
	}
	told.Driven, told.Unread = true, !s.confirmable()
	told.Untaken, told.Dropped = o.untaken(), o.wasDropped()
	told.Claimed = o.state == waiting && o.asks && s.requests.Taken().From != from.From
	mayBeHeld := !o.wasDropped() && s.write.held.awaits(asking(o.asks))
	told.Passing = s.write.changesRequest() || mayBeHeld
	spent := gives != nil && s.Used() && s.requests.Taken() != from
	if spent && s.reading.Asks == gives.Connected && s.stopped() {
		told.Untaken, told.Dropped = true, true
	}
}
