package beat

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// mostMarks is more than the questions that one node has on their way.
const mostMarks = 8

// Watch is a node's end of a peer's pledge. The node is woken when that ends, and when the peer's process
// falls silent or is heard again. A nil Watch has ended.
type Watch struct {
	route
	pair          *pair
	serial, since uint64
	opened        node.Time
	every         time.Duration
	brisk, warned bool

	// Once it has ended, stood is the pair's time from before that. gone says that the peer is not running.
	ended, gone bool
	// suspected is set from a hint that the peer is gone, until the node has its turn to act on that.
	suspected bool
	stood     node.Time
	// marks are the times that the node awaits, and answered is the last that has come. It was last in a hurry at hurried.
	marks             []mark
	answered, hurried node.Time
}

// mark is a node's time, and a reading of its process's clock that was made no sooner.
type mark struct{ own, process node.Time }

// Open reports whether the pledge is not known to have ended.
func (w *Watch) Open() bool { return w != nil && !w.ended }

// Vouched reports whether it is open, and the peer's process is heard.
func (w *Watch) Vouched() bool { return w.Open() && !w.pair.detector.silent }

// Silent reports whether it is open, and the peer's process is not heard.
func (w *Watch) Silent() bool { return w.Open() && w.pair.detector.silent }

// Gone reports whether the peer is taken not to be running.
func (w *Watch) Gone() bool { return w != nil && (w.gone || w.suspected) }

// Suspect takes in a hint that the peer is gone. Every zone of a dead process gets that at once, so the watch ends only in its turn.
func (w *Watch) Suspect() {
	if w.Open() && !w.suspected {
		w.suspected = true
		w.member.Loop.alarms.add(w)
		w.pair.bounced = true
		w.pair.reconsider()
	}
}

// ring tells the node to look at its watch.
func (w *Watch) ring() {
	if w.suspected {
		w.Drop()
	}
	w.member.wake(Anything)
}

// Stood returns a time on the node's clock, at or after which the pledge still stood. It is 0 if none is known.
func (w *Watch) Stood(now node.Time) node.Time {
	if w == nil {
		return 0
	}
	stood := w.stood
	if !w.ended {
		stood = w.pair.stood
	}
	if stood == 0 {
		return 0
	}
	return max(w.answered, now-node.AtMost(w.member.Loop.driver.Now()-stood))
}

// Unbroken is how long the pledge has been vouched for with no break, until now.
func (w *Watch) Unbroken() time.Duration {
	if !w.Open() {
		return 0
	}
	now := w.member.Loop.driver.Now()
	if now-w.pair.stood > longestLull {
		return 0
	}
	return node.AtLeast(now - max(w.opened, w.pair.mended))
}

// Await has the node woken when Stood has reached now. With hurry, the peer's process is asked at once.
func (w *Watch) Await(now node.Time, hurry bool) {
	if !w.Open() {
		return
	}
	if len(w.marks) == 0 {
		w.pair.awaiting = append(w.pair.awaiting, w)
	}
	at := w.member.Loop.driver.Now()
	w.marks = append(w.marks[:min(len(w.marks), mostMarks-1)], mark{now, at})
	if hurry {
		w.hurried = at
		w.pair.hurry(at, w.route)
	}
}

// answer takes in the pair's time, and wakes the node if it has been waiting for that.
func (w *Watch) answer(stood node.Time) {
	for len(w.marks) > 0 && w.marks[0].process <= stood {
		w.answered, w.marks = w.marks[0].own, w.marks[1:]
		w.member.wake(Confirmation)
	}
}

// Expect says whether the peer has work in hand, so that its death is to be found at once, and whether something long
// is being sent, behind which beats may wait.
func (w *Watch) Expect(brisk, warned bool) {
	if !w.Open() {
		return
	}
	p := w.pair
	p.brisks += count(brisk) - count(w.brisk)
	p.warnings += count(warned) - count(w.warned)
	w.brisk, w.warned = brisk, warned
	p.detector.warned = p.detector.warned || warned
	if brisk && !p.brisk {
		p.brisk = true
		p.reconsider()
	}
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

// urgent reports whether work waits for the peer.
func (w *Watch) urgent() bool { return w.brisk || w.hurried > w.pair.stood }

// RoundTrip is the typical one between the two processes lately, or 0 if none is known.
func (w *Watch) RoundTrip() time.Duration {
	if w == nil {
		return 0
	}
	return w.pair.detector.trip()
}

// Queued is how much longer than the shortest the last one took. The watch must be open.
func (w *Watch) Queued() time.Duration { return w.pair.detector.queued }

// Stretch is how much longer than usual an answer may take, for the load of the busier of the two processes.
func (w *Watch) Stretch() time.Duration {
	if !w.Vouched() {
		return 0
	}
	return w.pair.stretch()
}

// Grace is how long the peer may stall, and yet be taken to be alive.
func (w *Watch) Grace() time.Duration {
	if w == nil {
		return usualGrace
	}
	return w.pair.detector.allowed(w.member.Loop.driver.Now())
}

// Drop ends the watch.
func (w *Watch) Drop() {
	if w.Open() {
		w.ended, w.stood, w.pair.untidy = true, w.pair.stood, true
		w.pair.brisks -= count(w.brisk)
		w.pair.warnings -= count(w.warned)
	}
}

// end does that for the process, which then has to tell the node.
func (w *Watch) end(gone bool) {
	if w.Open() {
		w.Drop()
		w.gone = gone
		w.member.Loop.alarms.add(w)
	}
}
