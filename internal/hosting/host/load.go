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
