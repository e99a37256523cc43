package switchgear

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A transfer or an island with no device is closed by its operator, on whichever answer reaches them. Nothing shows which one that is.
// So every answer to a user, even to a reading, is a move, and needs the present permits and as fresh a roll.

// TakeLeave is for a move that has just been cleared.
func (z *Permits) TakeLeave(now node.Time) { z.leaveEnds = min(z.answerEnds(), now+z.answerLife()) }

// CheckLeave takes a leave that does not stand out of an answer, for a transfer that is no Switch and has had one.
func (z *Permits) CheckLeave(now node.Time, told *wire.Told) {
	z.checkLeave(now, told, func(p permit) bool { return p.Declined == 0 })
}

// CheckLeave takes a leave that does not stand out of an answer.
func (s *Switch) CheckLeave(now node.Time, told *wire.Told) {
	switch r, z := &s.reading, s.permits; {
	case s.Driven() || r.Position == plan.Open || !r.known || s.course.needsNoLeave:
	case r.Position == plan.Away:
		z.checkLeave(now, told, func(p permit) bool { return p.Away })
	default:
		z.checkLeave(now, told, func(p permit) bool { return (p.Home || !p.isolates) && !z.barred() })
	}
}

// checkLeave calls the roll if that can help.
func (z *Permits) checkLeave(now node.Time, told *wire.Told, allows func(permit) bool) {
	told.Calling = now > z.leaveEnds && !z.Clear(now)
	if told.Calling || !z.all(allows) {
		told.Position, told.Limit, told.Lapsed = plan.Open, 0, true
	}
}
