package site

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A transfer or an island with no device is closed by its operator, on whichever answer reaches them. Nothing shows which one that is.
// So every answer to a user, even to a reading, is a move, and needs the present permits and as fresh a roll.

// leave is the last that such a node has taken to close.
type leave struct {
	// ends is when the answer to the roll on which it was taken does.
	ends node.Time
	// needless is set while its operator's last word is that it is closed already.
	needless bool
}

// newLeave is for a move that has just been cleared.
func (s *Site) newLeave(now node.Time) leave {
	return leave{ends: min(s.answerEnds(), now+s.answerLife())}
}

// checkLeave takes a leave that does not stand out of an answer, and calls the roll if that can help.
func (s *Site) checkLeave(now node.Time, told *wire.Told) {
	to, allows := plan.Away, func(p permits) bool { return p.Declined == 0 }
	switch g := s.gear; {
	case s.plain() && s.limit > 0:
	case g == nil || g.equipment != nil || g.Position == plan.Open || !g.known || s.leave.needless:
		return
	case g.Position == plan.Away:
		allows = func(p permits) bool { return p.Away }
	default:
		to, allows = plan.Home, func(p permits) bool { return (p.Home || !p.isolates) && !s.barred() }
	}
	if told.Calling = now > s.leave.ends && !s.cleared(now, to); told.Calling || !s.all(allows) {
		told.Position, told.Limit, told.Lapsed = plan.Open, 0, true
	}
}
