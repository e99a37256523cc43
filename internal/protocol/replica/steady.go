package replica

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// IsSteady reports whether the agent leads, or rests on its leader's pledge, and has nothing to store.
func IsSteady(r *Replica) bool {
	rests := r.role == following && r.detector.resting
	return (r.Leads() || rests) && !r.writer.dirty
}

// Misses reports whether this agent leads, and would act on any word from a fellow, since that one does not rest or has fallen silent.
func Misses(r *Replica, now node.Time, fellow node.ID) bool {
	if !r.Leads() || fellow.Index() >= r.agents {
		return false
	}
	f := &r.leaderState.followers[fellow.Index()]
	return !f.isVouchedFor() || f.unanswering(now, r.link.RoundTrip(fellow))
}

// IsConfirmed reports whether the beat vouches for this leader's majority, and Confirmed has reached every time that Reconfirm was given.
func IsConfirmed(r *Replica) bool {
	g := &r.leaderState
	return g.wanted <= g.confirmed && g.hasMajority((*follower).isVouchedFor)
}
