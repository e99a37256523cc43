package host

import (
	"sync/atomic"
	"time"
)

// A loop is strained once it has had work for longestStint on end, and for recovery afterwards.
const longestStint, recovery = 5 * time.Millisecond, 200 * time.Millisecond

// strain is the time until which a loop is strained.
type strain struct{ until atomic.Int64 }

// note takes in that the loop has had work from one time until now.
func (s *strain) note(since, now time.Duration) {
	if now-since > longestStint {
		s.until.Store(int64(now + recovery))
	}
}

// Strained reports whether work that can wait had better do so. Any goroutine may call it.
func (l *Loop) Strained() bool { return l.Now() < time.Duration(l.strain.until.Load()) }
