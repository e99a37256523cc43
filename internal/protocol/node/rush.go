package node

import "time"

const (
	// rushEach is about how long one zone's change of mode takes of a busy loop, with the followers' part in other zones' changes.
	rushEach = 10 * time.Millisecond
	// longestRush keeps orders that follow one another from adding up.
	longestRush = 150 * time.Millisecond
)

// Rush is the time for which the zones of one loop have work that their feeders wait for. Only the goroutine that steps
// them may use it. It bears on timing alone, and a nil Rush never has any time left.
type Rush struct {
	clock func() Time
	ends  Time
}

// NewRush returns one that keeps time by the loop's clock, since each node may have its own.
func NewRush(clock func() Time) *Rush { return &Rush{clock: clock} }

// Add takes in a zone that has begun to change its mode.
func (r *Rush) Add() {
	if r != nil {
		now := r.clock()
		r.ends = min(max(r.ends, now)+rushEach, now+longestRush)
	}
}

// Left is how long it has yet to last.
func (r *Rush) Left() time.Duration {
	if r == nil {
		return 0
	}
	return max(0, r.ends-r.clock())
}
