package switchgear

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A permit says only what its zone last heard, and outlives its leader. So before each move the node calls the roll: its zones
// hear again from all that the move rests on, and answer with the permits that follow. Only a switch that isolates nothing,
// and shares its line with no other switch, has nothing to ask.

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

// EndRoll is for a new status, which no answer so far has allowed for.
func (z *Permits) EndRoll() { z.roll.lasts = 0 }

// HasCalled reports whether this life has ever called the roll.
func (z *Permits) HasCalled() bool { return z.roll.number != 0 }

// NeedsRoll reports whether the next move needs any zone's answer.
func (z *Permits) NeedsRoll() bool { return z.any(z.mover.calls) }

// answerLife is how long an answer is good for.
func (z *Permits) answerLife() time.Duration {
	var trip time.Duration
	for _, p := range z.zones {
		if z.mover.calls(p) {
			trip = max(trip, z.site.RoundTrip(p.place))
		}
	}
	return min(longestCall, answerLasts+4*(trip+z.mover.readingTime()))
}

// Owed reports whether a zone has yet to answer the last call.
func (z *Permits) Owed(place int) bool { return z.owed(z.zones[place]) }

func (z *Permits) owed(p permit) bool {
	return z.roll.lasts != 0 && z.mover.calls(p) && p.Cleared != z.roll.number
}

// answerEnds is the last time at which a move may rest on the answer to the last call.
func (z *Permits) answerEnds() node.Time {
	if r := z.roll; z.NeedsRoll() {
		return min(r.at+r.lasts, r.answeredAt+z.answerLife())
	}
	return node.Never
}

// Clear reports whether the roll has just been called for a move, and otherwise sees to that.
func (z *Permits) Clear(now node.Time) bool {
	r, answered := &z.roll, !z.any(z.owed)
	switch {
	case !z.NeedsRoll():
		return true
	case r.lasts == 0:
		r.call(now, z.answerLife())
	case answered && now > z.answerEnds():
		r.call(now, min(longestCall, max(z.answerLife(), 2*(r.answeredAt-r.at))))
	default:
		return answered
	}
	return false
}

func (s *Switch) calls(p permit) bool {
	cutsOff := s.permits.isolated()
	return (p.Shared || cutsOff) && (s.course.outward() || s.permits.hasSection(p))
}

func (s *Switch) readingTime() time.Duration { return s.reading.usual }

// callEarly calls the roll for a closing while the relays move. If they outlast the answer, the closing calls it again.
func (s *Switch) callEarly(now node.Time) {
	z := s.permits
	accepted := z.all(func(p permit) bool { return p.Accepted })
	if z.roll.lasts == 0 && s.waitsOpen() && accepted && z.NeedsRoll() {
		z.roll.call(now, z.answerLife())
	}
}

// next is where the switch may move to now, or else where it is.
func (s *Switch) next(now node.Time) plan.Position {
	at, to := s.reading.Position, s.destination(now)
	if to == at || !s.mayMove(to) {
		return at
	}
	if makesWay := to == plan.Open && s.islanded(); makesWay || s.permits.Clear(now) {
		return to
	}
	return at
}

// Speaks reports whether a switch's zones may be told how it stands. One that has called its roll is owed a later reading.
func (s *Switch) Speaks() bool {
	return s.settled() && (!s.Driven() || s.reading.at >= s.reading.rolledAt)
}

// rolledInterval is the time between readings while another switch may move on this one's answer.
const rolledInterval = 20 * time.Millisecond

// answerStands reports whether another switch may still move on this one's answer to its roll. One that called
// early asks nothing more, so a lockout meanwhile must not wait for a poll, or depend on a report that can be lost.
func (s *Switch) answerStands(now node.Time) bool {
	return s.reading.rolledAt != 0 && now < s.reading.rolledAt+s.permits.answerLife()
}
