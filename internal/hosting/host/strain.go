package host

import (
	"sync/atomic"
	"time"
)

// A loop is strained once it has had no rest for longestStint, and until it has had none so long for recovery.
const longestStint, recovery = 10 * time.Millisecond, 200 * time.Millisecond

// strain is the time until which a loop is strained.
type strain struct{ until atomic.Int64 }

// note takes in that the loop has worked for so long since it last slept.
func (s *strain) note(stint time.Duration) {
	if stint > longestStint {
		s.until.Store(int64(Now() + recovery))
	}
}

// Strained reports whether work that can wait had better do so. Any goroutine may call it.
func (l *Loop) Strained() bool { return l.Now() < time.Duration(l.strain.until.Load()) }
