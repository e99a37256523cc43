package api

import (
	"sync"
	"time"
)

const mostStrangers, strangersEvery = 100, 10 * time.Second

// strangers keeps callers with no valid token from filling the log.
//
// At most 100 requests with no valid token are logged in 10 s. The next line has the number of the others as `unlogged`.
//
//reference:deployment Logs
type strangers struct {
	mu              sync.Mutex
	since           time.Time
	logged, omitted int
}

// admit reports whether one more may be logged, and then how many have been left out since the last.
func (s *strangers) admit(now time.Time) (omitted int, admitted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.since) >= strangersEvery {
		s.since, s.logged = now, 0
	}
	if s.logged == mostStrangers {
		s.omitted++
		return 0, false
	}
	omitted, s.omitted, s.logged = s.omitted, 0, s.logged+1
	return omitted, true
}
