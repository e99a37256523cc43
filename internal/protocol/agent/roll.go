package agent

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Switchgear opens by itself, so silence says nothing of it. A switch calls the roll before each move, and is
// cleared once all other switchgear that may share its line has been read since. site/roll.go is the other half.

// rollCall is a switch's part in that.
type rollCall struct {
	// call is its last that the leader has passed on, from the boot caller.
	call, caller uint64
	// roll counts the others' calls, and rolledAt is the number of its first grant since the last.
	roll, rolledAt uint64
	// attended is the boot of its node that has said it has no switchgear, and so knows no more than the log.
	attended uint64
}

// geared reports whether a switch may have switchgear, and so must be heard before another moves.
func (s *siteState) geared() bool { return s.boot == 0 || s.attended != s.boot }

// callRolls passes on each new call.
func (l *leader) callRolls() {
	for i := range l.sites {
		s := &l.sites[i]
		if !s.answered || s.standing.Call == 0 || s.standing.Call == s.call && s.boot == s.caller {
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
