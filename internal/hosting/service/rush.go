package service

import (
	"sync"
	"time"
)

// A process is in a rush while its zones' changes of mode have more than one epoch in each rushGap, and for up to rushLasts afterwards.
// It takes rushAfter's worth of them at once to begin one, so an order for a few feeders is none.
const rushGap, rushAfter, rushLasts = 25 * time.Millisecond, time.Second, 3 * time.Second

// rush is shared by a process's loops, whose clocks are the same. Any goroutine may use it.
type rush struct {
	mu sync.Mutex
	// drainedAt is when the epochs so far will have been forgotten.
	drainedAt time.Duration
}

// noteEpoch takes in one of a change of mode.
func (r *rush) noteEpoch(now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drainedAt = min(max(r.drainedAt, now)+rushGap, now+rushAfter+rushLasts)
}

func (r *rush) lasts(now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.drainedAt > now+rushAfter
}
