package relay

import (
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// visitors is how long a node can rule a person at its device out. zone/visits.go is the other half.
type visitors struct {
	// noneSince is when a reading last showed one, or ended a time in which one could have gone unseen.
	noneSince node.Time
}

// hear takes in a reading.
func (v *visitors) hear(now node.Time, ruledOut bool) {
	if !ruledOut {
		v.noneSince = now
	}
}

// leavesNoRoom reports whether it is too short for a person's work, or a quiet relay's events cover it.
func (g gap) leavesNoRoom(now node.Time, continuous bool) bool {
	s := g.state
	if s.spec.Quiet() && continuous {
		return now-s.readAt <= node.MeteredSilence
	}
	return now-s.readAt <= longestUnwatched+s.allowance()
}

// ruledOutSince is wire.RelayReport.UnvisitedSince. An answer that may be an old or a stored one rules nobody out.
func (v *visitors) ruledOutSince(now node.Time, s *state) node.Time {
	if !s.started || !s.readable || s.local() || s.unvouched || s.spec.Lag > 0 {
		return now
	}
	return max(1, v.noneSince)
}
