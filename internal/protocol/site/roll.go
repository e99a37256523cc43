package site

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Other switchgear may open the same line, and a permit says only what its zone last heard of that. So before each move
// the node calls the roll: its zones have all such switchgear read again, and answer with the permits that follow.

// A call is good for callLasts, besides the time that the links take. That doubles while the move is not made, up to longestCall.
const callLasts, longestCall = time.Second, 16 * time.Second

// roll is a switch's last call. It is over if it lasts no time.
type roll struct {
	number uint64
	at     node.Time
	lasts  time.Duration
}

// cleared reports whether the roll has just been called for a move, and otherwise sees to that.
func (s *Site) cleared(now node.Time, to plan.Position) bool {
	g, shared, answered, trip := s.gear, false, true, time.Duration(0)
	for _, p := range s.zones {
		if p.permits.Shared && (g.State.Ordered() || s.hasSection(p.permits)) {
			shared, answered = true, answered && p.permits.Cleared == g.roll.number
			trip = max(trip, s.link.RoundTrip(p.leader.Leader))
		}
	}
	switch r := &g.roll; {
	case !shared || to == plan.Open && s.islanded():
		return true
	case r.lasts == 0 || answered && now > r.at+r.lasts:
		*r = roll{r.number + 1, now, min(longestCall, max(2*r.lasts, callLasts+4*(trip+g.usual)))}
		return false
	}
	return answered
}

// next is where the switch may move to now, or else where it is.
func (s *Site) next(now node.Time) plan.Position {
	if to := s.destination(now); to != s.gear.Position && s.cleared(now, to) {
		return to
	}
	return s.gear.Position
}

// speaks reports whether a switch's zones may be told how it stands. One that has called its roll is owed a later reading.
func (g *gear) speaks() bool { return g.known && (g.equipment == nil || g.readAt >= g.rolledAt) }
