package agent

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Switchgear opens by itself, so silence says nothing of it. A switch calls the roll before each move, and is
// cleared once all other switchgear that may share its line has been read since. site/roll.go is the other half.

const (
	// followsWithin is how soon after a switch opens another may show the same line.
	followsWithin = 3 * time.Second
	// longestAnswer is how long switchgear may take over a move or a reading, before others are said to wait for it.
	longestAnswer = 5 * time.Second
)

// rollCall is a switch's part in that.
type rollCall struct {
	// call is its last that the leader has passed on, from the boot caller.
	call, caller uint64
	// roll counts the others' calls, and rolledAt is the number of its first grant since the last.
	roll, rolledAt uint64
	// attended says that it has no switchgear, so that its node knows no more than the log.
	attended bool
	// opensUntil is when another switch's controller will have shown the line that this one opens.
	opensUntil node.Time
}

// geared reports whether a switch may have switchgear, and so must be heard before another moves.
func (s *siteState) geared() bool { return !s.attended }

// callRolls passes on each new call.
func (l *leader) callRolls(now node.Time) {
	for i := range l.sites {
		s := &l.sites[i]
		calls := s.answered && s.standing.Call != 0 && (s.standing.Call != s.call || s.boot != s.caller)
		if (calls || now < s.opensUntil) && s.standing.State.Ordered() && s.standing.Position == plan.Home {
			s.opensUntil = node.Never
		} else {
			s.opensUntil = min(s.opensUntil, now+followsWithin)
		}
		if !calls {
			continue
		}
		s.call, s.caller = s.standing.Call, s.boot
		for j := range l.sites {
			if j != i && l.sites[j].plan.Control == plan.Switched && l.cutsOff(&l.sites[j]) {
				l.sites[j].roll++
			}
		}
	}
}

// cleared is a switch's last call, if every other has answered it.
func (l *leader) cleared(s *siteState) uint64 {
	if s.caller != s.boot || l.anyOther(s, func(other *siteState) bool {
		owes := other.sent.Roll != other.roll || other.standing.Answered < max(1, other.rolledAt)
		return other.geared() && (owes || other.standing.State == node.Unrecalled)
	}) {
		return 0
	}
	return s.call
}

// lead tells a switch whether another may have opened its line.
func (l *leader) lead(now node.Time, s *siteState) wire.Lead {
	switch {
	case l.anyOther(s, func(other *siteState) bool { return !l.reached(now, other.opensUntil) }):
		return wire.Opening
	case l.anyOther(s, func(other *siteState) bool { return other.standing.Position != plan.Home }):
		return wire.StillOpen
	}
	return 0
}
