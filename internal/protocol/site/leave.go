package site

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A transfer or an island with no device is closed by its operator, on whichever answer reaches them. So the answer to any order
// is a move, and needs the present permits and as fresh a roll. So does a reading, until an order is known to have been answered.

// leave is the last that such a node has taken to close.
type leave struct {
	// ends is when the answer to the roll on which it was taken does.
	ends node.Time
	// unheard is set until an operator has been given it.
	unheard bool
	// needless is set while its operator's last word is that it is closed already.
	needless bool
}

// newLeave is for a move that has just been cleared.
func (s *Site) newLeave(now node.Time) leave {
	return leave{ends: min(s.answerEnds(), now+s.answerLife()), unheard: true}
}

// leaveStands reports whether an operator may be told how it stands, and otherwise calls the roll if that can help.
func (s *Site) leaveStands(now node.Time) bool {
	to, allows := plan.Away, func(p permits) bool { return p.Declined == 0 }
	switch g := s.gear; {
	case s.plain() && s.limit > 0:
	case g == nil || g.equipment != nil || g.Position == plan.Open || !g.known || s.leave.needless:
		return true
	case g.Position == plan.Away:
		allows = func(p permits) bool { return p.Away }
	default:
		to, allows = plan.Home, func(p permits) bool { return (p.Home || !p.isolates) && !s.barred() }
	}
	return (now <= s.leave.ends || s.cleared(now, to)) && s.all(allows)
}
