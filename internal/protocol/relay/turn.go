package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Fast trip may be ordered just as a relay is sent its step back to normal. No selection may leave while that one can land, so a slow
// relay has time for nothing else. Its reading and the arming of its next selection therefore both fall within the wait.

// turn is what a state does about that.
type turn struct{ state *state }

// callOffStepBack follows each grant.
//
// A move that restores reclosing is called off by a hold, a tag or an order for fire that reaches the node before its operate has left.
//
//reference:devices Moving a relay
func (t turn) callOffStepBack() {
	s := t.state
	underWay := s.pending && s.command.Op == device.Select && s.selecting() && s.write.cause == node.CauseGrant
	if !underWay || !s.calledOff() || s.write.Group == s.write.from {
		return
	}
	if driver, arms := s.relay.(sharedRelay).Relay.(device.Armer); arms {
		s.write.unwanted = true
		driver.CallOff()
	}
}

// pauseAfterStepBack puts off the reading that follows such a move, if the wait has room for only one and an arming. Made at once, it
// would most likely be too early to show the move, or to serve for the next.
func (t turn) pauseAfterStepBack() time.Duration {
	s := t.state
	spare := s.spec.WriteBound - 2*s.usualReading()
	if !s.movedToRestore || s.spec.Leased() || spare >= s.usualReading() {
		return 0
	}
	return max(0, spare)
}

// armsAt is the soonest for giving the driver a selection.
//
// Under an order for fire, a slow relay's selection is armed while the last can still land, and leaves as that wait ends.
//
//reference:devices Moving a relay
func (t turn) armsAt(fire bool) node.Time {
	f := &t.state.freshness
	if fire && f.usualReading() > quickReading {
		return f.selectable - min(f.arming, f.usualReading())
	}
	return f.selectable
}

// leavesAt is device.Command.NotBefore for a selection that is given now.
func (t turn) leavesAt(now node.Time) node.Time {
	f := &t.state.freshness
	if now < f.selectable && f.arming > 0 {
		return f.selectable
	}
	return 0
}
