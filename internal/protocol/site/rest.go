package site

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// freedWithin is how long after a leader's last word a limit may last. With 1% of drift, that is within the 15 s of P6.
	freedWithin = 14750 * time.Millisecond
	// longestPromise leaves a second each for rounding a revert time up, for its write's wait, and for device.UsualRevert's.
	longestPromise = freedWithin - 3*time.Second
	// talkFor is how long after a leader's word the longest timer may still be restarted.
	talkFor = freedWithin - plan.Promise
	// askAhead is how long before a rest, a round trip apart, the site asks for a word that would put it off.
	askAhead = 400 * time.Millisecond
	// liftWithin allows for a reading and a write at a request a second.
	liftWithin = 10 * time.Second
)

// rest leaves equipment alone whose revert timer restarts at any request. Under a limit, it is sent one
// only within talkFor of a leader's word. So P6 needs no write to work, at any speed. Another reader's requests
// can keep the limit up through a whole rest, so one that is then found gets one try at a lift.
type rest struct {
	applies bool
	// limited is set while it may have a limit of a node's, and wanted while one waits for a leader's word.
	limited, wanted bool
	// from is when requests must stop, and until is when its timer has then run out.
	from, until node.Time
	// leftUntil, unless it is 0, ends a rest that began at leftAt, and that no leader's word puts off.
	leftAt, leftUntil node.Time
	// ranOut is set from the end of a rest until the next reading. liftBy, unless it is 0, puts off the next for that try.
	ranOut bool
	liftBy node.Time
}

// newRest assumes that the node's previous life made a request in its last instant, with no time to spare.
func newRest(now node.Time, applies bool) rest {
	r := rest{applies: applies, from: now}
	r.limit(now)
	return r
}

// hear takes in a leader's word, which answers what the site sent at a time.
func (r *rest) hear(now, asked node.Time) {
	r.from, r.wanted = max(r.from, asked+talkFor), false
	if now < r.from {
		r.liftBy, r.until = 0, r.from+node.AtMost(plan.Promise)
	}
}

// see takes in a reading. A limit may be one that this life did not write.
func (r *rest) see(now node.Time, limited bool) {
	if limited && r.ranOut && now >= r.from {
		r.liftBy = now + liftWithin
	}
	if r.ranOut = false; limited {
		r.limit(now)
	}
}

// tried follows the answer to a write.
func (r *rest) tried(now node.Time) {
	if r.liftBy != 0 {
		r.liftBy, r.until = 0, now+node.AtMost(plan.Promise)
	}
}

// limit counts on a limit being in force, whose timer may have restarted just now.
func (r *rest) limit(now node.Time) {
	if r.applies && !r.limited {
		r.limited, r.until = true, max(now, r.from, r.liftBy)+node.AtMost(plan.Promise)
	}
}

// mayLimit reports whether a limit may be written now, and if so counts on it.
func (r *rest) mayLimit(now node.Time) bool {
	r.wanted = r.applies && now >= r.from
	if !r.wanted {
		r.limit(now)
	}
	return !r.wanted
}

// leave begins a rest now, so that a restriction which the node cannot lift ends by itself. A request may be on its way.
func (r *rest) leave(now node.Time, lasts time.Duration) {
	if r.leftUntil == 0 {
		r.leftAt, r.leftUntil = now, now+node.AtMost(lasts+time.Second)
	}
}

// end reports whether a rest has just run its time. A short one may have left a limit of the node's in force.
func (r *rest) end(now node.Time) bool {
	_, until := r.quiet()
	if now >= until {
		r.limited, r.leftUntil = r.limited && r.leftUntil != 0 && r.leftUntil-r.leftAt < node.AtMost(plan.Promise+time.Second) && now < r.until, 0
		r.ranOut, r.liftBy = !r.limited, 0
	}
	return now >= until
}

// quiet is the time for which the equipment must be sent nothing.
func (r *rest) quiet() (from, until node.Time) {
	if r.leftUntil != 0 {
		return r.leftAt, r.leftUntil
	}
	return r.span()
}

// span is that time for want of a leader's word.
func (r *rest) span() (from, until node.Time) {
	if !r.limited {
		return node.Never, node.Never
	}
	return max(r.from, r.liftBy), r.until
}

// askAt is when the site must ask for a leader's word.
func (r *rest) askAt(roundTrip time.Duration) node.Time {
	if !r.limited && !r.wanted || r.leftUntil != 0 {
		return node.Never
	}
	return r.from - askAhead - roundTrip
}
