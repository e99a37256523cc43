package site

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A permit says only what its zone last heard, and outlives its leader. So before each move the node calls the roll: its zones
// hear again from all that the move rests on, and answer with the permits that follow. Only a switch that isolates nothing,
// and shares its line with no other switchgear, has nothing to ask.

// An answer is good for answerLasts, besides the time that the links take. So is a call, unless the last took longer to answer.
const answerLasts, longestCall = time.Second, 16 * time.Second

// roll is a switch's last call. It is over if it lasts no time.
type roll struct {
	number         uint64
	at, answeredAt node.Time
	lasts          time.Duration
}

func (r *roll) call(now node.Time, lasts time.Duration) {
	*r = roll{number: r.number + 1, at: now, lasts: lasts}
}

// calls reports whether the switch's next move needs a zone's answer.
func (s *Site) calls(p promise) bool {
	outward := s.gear == nil || s.gear.State.Ordered() || s.gear.State == node.InForce
	cutsOff := s.gear != nil && s.isolated()
	return (p.permits.Shared || cutsOff) && (outward || s.hasSection(p.permits))
}

// answerLife is how long an answer is good for.
func (s *Site) answerLife() time.Duration {
	var trip time.Duration
	for _, p := range s.zones {
		if s.calls(p) {
			trip = max(trip, s.link.RoundTrip(p.leader.Leader))
		}
	}
	if s.gear != nil {
		trip += s.gear.usual
	}
	return min(longestCall, answerLasts+4*trip)
}

// owed reports whether a zone has yet to answer the last call.
func (s *Site) owed(p promise) bool {
	return s.roll.lasts != 0 && s.calls(p) && p.permits.Cleared != s.roll.number
}

// answerEnds is the last time at which a move may rest on the answer to the last call.
func (s *Site) answerEnds() node.Time {
	if r := s.roll; slices.ContainsFunc(s.zones, s.calls) {
		return min(r.at+r.lasts, r.answeredAt+s.answerLife())
	}
	return node.Never
}

// cleared reports whether the roll has just been called for a move, and otherwise sees to that.
func (s *Site) cleared(now node.Time, to plan.Position) bool {
	r := &s.roll
	answered := !slices.ContainsFunc(s.zones, s.owed)
	switch {
	case !slices.ContainsFunc(s.zones, s.calls) || to == plan.Open && s.islanded():
		return true
	case r.lasts == 0:
		r.call(now, s.answerLife())
	case answered && now > s.answerEnds():
		r.call(now, min(longestCall, max(s.answerLife(), 2*(r.answeredAt-r.at))))
	default:
		return answered
	}
	return false
}

// callEarly calls the roll for a closing while the relays move. If they outlast the answer, the closing calls it again.
func (s *Site) callEarly(now node.Time) {
	accepted := s.all(func(p permits) bool { return p.Accepted })
	if s.roll.lasts == 0 && s.gear.waitsOpen() && accepted && slices.ContainsFunc(s.zones, s.calls) {
		s.roll.call(now, s.answerLife())
	}
}

// next is where the switch may move to now, or else where it is.
func (s *Site) next(now node.Time) plan.Position {
	if to := s.destination(now); to != s.gear.Position && s.gear.mayMove(to) && s.cleared(now, to) {
		return to
	}
	return s.gear.Position
}

// speaks reports whether a switch's zones may be told how it stands. One that has called its roll is owed a later reading.
func (g *gear) speaks() bool { return g.settled() && (g.equipment == nil || g.readAt >= g.rolledAt) }

// rolledInterval is the time between readings while another switch may move on this one's answer.
const rolledInterval = 20 * time.Millisecond

// answerStands reports whether another switch may still move on this one's answer to its roll. One that called
// early asks nothing more, so a lockout meanwhile must not wait for a poll, or depend on a report that can be lost.
func (s *Site) answerStands(now node.Time) bool {
	return s.gear.rolledAt != 0 && now < s.gear.rolledAt+s.answerLife()
}
