package picture

import (
	"math"
	"time"
)

// A reading takes two round trips, which a slow link stretches beyond a watcher's wait. Views still come all the time there, each in answer
// to an earlier reading. A watcher may go by the last, unless it has been held up for longer than its link explains.

const (
	// queuedAtMost is how much longer than the quickest of late such a view may have been on its way, and delayedAtMost how long in all.
	queuedAtMost, delayedAtMost = 500 * time.Millisecond, 5 * time.Second
	// A link that has slowed down takes so many times the added delay to count as slow. A queue has mostly drained by then.
	slowingTakes = 10
)

// leastDelay is the shortest that a zone's views have lately taken.
type leastDelay time.Duration

// note takes in a view's, which has come some time after the last.
func (least *leastDelay) note(delay, after time.Duration) {
	*least = leastDelay(min(delay, time.Duration(*least)+min(after, StaleAfter)/slowingTakes))
}

// Judged is the number of the reading by which to judge the zone. For a watcher, that is 0 if the zone has a recent view.
func (z *Zone) Judged(now time.Time, read uint64, watching bool) uint64 {
	prompt := z.Delay <= min(time.Duration(z.leastDelay)+queuedAtMost, delayedAtMost)
	if watching && prompt && z.State(now, read) != Live && z.State(now, 0) == Live {
		return 0
	}
	return read
}

// Survey is a reading of several zones. Recent is set for a watcher's.
type Survey struct {
	Read   uint64
	Recent bool
}

// Lately is a survey that asks nothing, and so goes only by recent views.
var Lately = Survey{Read: math.MaxUint64, Recent: true}

// Shows reports whether the zone's view is current enough for it.
func (s Survey) Shows(z *Zone, now time.Time) bool {
	return z.State(now, z.Judged(now, s.Read, s.Recent)) == Live
}

// AnswersLate reports whether the zone's leader has been heard since a reading began, though only in answer to earlier ones.
func (z *Zone) AnswersLate(now time.Time, read uint64) bool {
	return z.nextRead > read && z.Read < read && z.State(now, 0) == Live
}
