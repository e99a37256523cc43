package host

import (
	"math"
	"time"
)

// loadMemory is long enough that one order for all of a loop's zones does not pass for a lasting load.
const loadMemory = 500 * time.Millisecond

// load is the share of its recent time that a loop has been at work, as of a time.
type load struct {
	share float64
	at    time.Time
}

// slept and worked take in how the time until now was spent.
func (l *load) slept(now time.Time)  { l.tend(now, 0) }
func (l *load) worked(now time.Time) { l.tend(now, 1) }

func (l *load) tend(now time.Time, towards float64) {
	kept := math.Exp(-float64(now.Sub(l.at)) / float64(loadMemory))
	l.share, l.at = towards+kept*(l.share-towards), now
}

// Load is the share of its time, from 0 to 1, that the loop has lately been at work.
func (l *Loop) Load() float64 { return l.load.share }

// usualWake is how late a timer may wake a loop that has a core to itself.
const usualWake = time.Millisecond

// woke takes in that a loop has woken so late. For the share of its time spent waiting, only that counts as work.
func (l *load) woke(now time.Time, late time.Duration) {
	if late -= usualWake; late > 0 {
		l.slept(now.Add(-min(late, now.Sub(l.at))))
		l.worked(now)
	}
}

// asOf is the share at a time, if the loop has done no more since.
func (l *load) asOf(now time.Time) float64 {
	later := *l
	later.slept(now)
	return later.share
}

// Waiting is the share of its time that the loop has lately waited for a core as it woke. Load counts that as sleep.
func (l *Loop) Waiting() float64 { return l.waiting.asOf(l.load.at) }
