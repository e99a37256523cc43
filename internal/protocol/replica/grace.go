package replica

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Any machine stalls now and then, too seldom for that to be learned. So a silent leader gets a grace from the start.
// Where leaders keep stalling for longer than anyone would wait, a grace only adds to each outage, and none is given.

const (
	// usualGrace covers the stalls of a busy virtual machine.
	usualGrace = 100 * time.Millisecond
	// longestWait is the most that lateness adds to the probes.
	longestWait = longestLag * 8 / 5
	// Longer stalls keep coming if they are less than recurWithin apart.
	recurWithin = 10 * time.Second
)

// grace is how long a leader that has never been late is waited for.
type grace struct {
	// The last long stall ended at stalled. There is no grace before from.
	stalled, from node.Time
}

// outlasted notes a stall of over longestWait. One stall may be noted several times.
func (g *grace) outlasted(now node.Time) {
	if since := now - g.stalled; g.stalled != 0 && calmAfter < since && since < recurWithin {
		g.from = now + recurWithin
	}
	g.stalled = now
}

func (g *grace) at(now node.Time) time.Duration {
	if now < g.from {
		return 0
	}
	return usualGrace
}
