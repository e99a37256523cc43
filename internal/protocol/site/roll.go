package site

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Other switchgear may open the same line, and a permit says only what its zone last heard of that. So before each move
// the node calls the roll: its zones have all such switchgear read again, and answer with the permits that follow.

// An answer is good for answerLasts, besides the time that the links take. So is a call, unless the last took longer to answer.
const answerLasts, longestCall = time.Second, 16 * time.Second

// roll is a switch's last call. It is over if it lasts no time.
type roll struct {
	number         uint64
	at, answeredAt node.Time
	lasts          time.Duration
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
	switch r, lasts := &g.roll, min(longestCall, answerLasts+4*(trip+g.usual)); {
	case !shared || to == plan.Open && s.islanded():
		return true
	case r.lasts == 0:
		*r = roll{number: r.number + 1, at: now, lasts: lasts}
	case answered && now > min(r.at+r.lasts, r.answeredAt+lasts):
		*r = roll{number: r.number + 1, at: now, lasts: min(longestCall, max(lasts, 2*(r.answeredAt-r.at)))}
	default:
		return answered
	}
	return false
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
