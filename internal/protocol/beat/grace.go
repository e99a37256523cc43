package beat

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Any machine stalls now and then, too seldom for that to be learned. So a silent process gets a grace from the start.
// Where processes keep stalling for longer than anyone would wait, a grace only adds to each outage, and none is given.
// That is only for a peer that leads one zone. Hundreds of needless elections would cost more than the grace.

const (
	// usualGrace covers the stalls of a busy virtual machine.
	usualGrace = 100 * time.Millisecond
	// LongestGrace is the most that lateness adds to the probes.
	LongestGrace = longestLag * 8 / 5
	// Longer stalls keep coming if they are less than recurWithin apart.
	recurWithin = 10 * time.Second
)

// stalls are those of over LongestGrace.
type stalls struct {
	// The last ended at ended. There is no grace before from.
	ended, from node.Time
}

// note may be called several times for one.
func (s *stalls) note(now node.Time) {
	if s == nil {
		return
	}
	if since := now - s.ended; s.ended != 0 && calmAfter < since && since < recurWithin {
		s.from = now + recurWithin
	}
	s.ended = now
}

// grace is how long a process that has never been late is waited for.
func (s *stalls) grace(now node.Time) time.Duration {
	if s != nil && now < s.from {
		return 0
	}
	return usualGrace
}
