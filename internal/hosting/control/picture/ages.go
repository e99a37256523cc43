package picture

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// unheardFor is how long a relay may go unheard by any leader. Each counts silence afresh, so the client counts it across them.
const unheardFor = 3 * time.Second

// age takes in whether a view's leader has heard the relay, and reports whether leaders have long failed to.
func (w *lastWord) age(now time.Time, unheard bool) (long bool) {
	if !unheard {
		w.missed = time.Time{}
		return false
	}
	if w.missed.IsZero() {
		w.missed = now
	}
	limit := unheardFor
	if w.Metered {
		limit = node.MeteredSilence
	}
	w.Outdated = w.Outdated || now.Sub(w.heard) > limit
	return now.Sub(w.missed) > unheardFor
}

// A leader finds silence by when answers arrive, which is late on a slow link, and never while old ones leave a queue.
// So a reading also goes by its own age. It is too old once that is overdueBy more than is usual for its link and its device.
// An idle relay can go 4 s between two polls, even on a fast link, so the usual age counts as at least half of that.
const overdueBy, leastUsualAge, mostUsualAge = 2500 * time.Millisecond, 2 * time.Second, 6 * time.Second

// recentAges has the age of a relay's reading in each of the last seconds.
type recentAges struct {
	ages  [9]time.Duration
	count int
	noted time.Time
	// median is theirs, as of when they last had stopped growing.
	median time.Duration
}

// Seconds that have not been seen count as 0, or a new API would take a dead server's first age for usual.
func (a *recentAges) note(now time.Time, age time.Duration) {
	if now.Sub(a.noted) < time.Second {
		return
	}
	a.ages[a.count%len(a.ages)], a.noted = age, now
	a.count++
	sorted := a.ages
	slices.Sort(sorted[:])
	median := sorted[len(sorted)/2]
	if median < a.median || a.leastOfLate() <= median { // otherwise a queue is growing, and would carry it along
		a.median = median
	}
}

// leastOfLate is the least of the last three.
func (a *recentAges) leastOfLate() time.Duration {
	ago := func(seconds int) time.Duration { return a.ages[(a.count+len(a.ages)-seconds)%len(a.ages)] }
	return min(ago(1), ago(2), ago(3))
}

func (a *recentAges) usual() time.Duration { return min(max(a.median, leastUsualAge), mostUsualAge) }

// takeAge notes how old the relay's reading was in a view that has just come, after a delay.
func (w *lastWord) takeAge(now time.Time, delay time.Duration, is *wire.RelayView) {
	age := time.Duration(is.AgeMS) * time.Millisecond
	if age > 0 {
		w.Read = now.Add(-delay - age)
	}
	if is.Unheard {
		return
	}
	w.Metered, w.Outdated = is.Metered, false
	if age > 0 && !w.Metered && !w.Silent && !is.Unvouched {
		w.ages.note(now, age)
		w.Outdated = age > w.ages.usual()+overdueBy
	}
}

// AgeS is the age of a reading that is metered or outdated, or else nil.
func (w *lastWord) AgeS(now time.Time) *float64 {
	if current := !w.Metered && !w.Outdated; current || w.Read.IsZero() {
		return nil
	}
	return new(reply.Seconds(now.Sub(w.Read)))
}

// answering notes that a leader does not have the relay as silent. On a metered link that shows nothing past its last reading.
func (w *lastWord) answering(now time.Time) {
	w.heard = now
	if w.Metered && !w.Read.IsZero() {
		w.heard = w.Read
	}
}

// MeteredAgeS is the age of the oldest reading that has come over a metered link, or 0.
func (z *Zone) MeteredAgeS(now time.Time) (oldest float64) {
	for r := range z.Words {
		if age := z.Words[r].AgeS(now); age != nil && z.Words[r].Metered {
			oldest = max(oldest, *age)
		}
	}
	return oldest
}
