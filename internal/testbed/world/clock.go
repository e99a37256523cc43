package world

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Clock is a node's monotonic clock, as a function of true time. The zero Clock is exact.
type Clock struct {
	// It read reading at true time since, and has run at 1+drift from then.
	since   time.Duration
	reading node.Time
	drift   float64
}

// NewClock returns a clock that shows reading at true time now.
func NewClock(now time.Duration, reading node.Time) Clock { return Clock{since: now, reading: reading} }

// SetDrift changes the clock's rate from true time now, without a jump.
func (c *Clock) SetDrift(now time.Duration, drift float64) { *c = Clock{now, c.Read(now), drift} }

// Read returns what the clock shows at a true time.
func (c *Clock) Read(now time.Duration) node.Time {
	elapsed := now - c.since
	return c.reading + elapsed + time.Duration(float64(elapsed)*c.drift)
}

// When returns a true time, within nanoseconds of the first, at which the clock shows at
// least reading. It holds until the next SetDrift.
func (c *Clock) When(reading node.Time) time.Duration {
	if reading == node.Never {
		return node.Never
	}
	when := c.since + time.Duration(float64(reading-c.reading)/(1+c.drift))
	for c.Read(when) < reading {
		when++
	}
	return when
}
