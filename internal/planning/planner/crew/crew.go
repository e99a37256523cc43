// Package crew shares the cores between the pieces of one plan. A plan takes as long as its slowest
// substation, so that one's pieces must not wait behind the others'.
package crew

import (
	"math"
	"slices"
	"sync"
)

// The most and the least urgent that a piece can be.
const (
	First = math.MaxInt32
	Last  = -1
)

// Crew runs a limited number of pieces at once, the most urgent first.
type Crew struct {
	mu   sync.Mutex
	free int
	// waiting is in rising order of urgency.
	waiting []turn
}

type turn struct {
	urgency int
	start   chan struct{}
}

// New returns a crew of some size.
func New(size int) *Crew { return &Crew{free: size} }

// Do waits for a turn, and then does the work. That must not itself wait for a turn.
func (c *Crew) Do(urgency int, work func()) {
	start := make(chan struct{})
	c.mu.Lock()
	at, _ := slices.BinarySearchFunc(c.waiting, urgency, func(t turn, urgency int) int { return t.urgency - urgency })
	c.waiting = slices.Insert(c.waiting, at, turn{urgency, start})
	c.startNext()
	c.mu.Unlock()

	<-start
	work()

	c.mu.Lock()
	c.free++
	c.startNext()
	c.mu.Unlock()
}

func (c *Crew) startNext() {
	if last := len(c.waiting) - 1; last >= 0 && c.free > 0 {
		close(c.waiting[last].start)
		c.waiting, c.free = c.waiting[:last], c.free-1
	}
}
