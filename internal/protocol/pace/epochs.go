package pace

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// epochs judges the agents' queues by how long certificates take. A few zones whose epochs follow one another at once can fill
// their machines' cores and disks while relays and sites are still answered promptly. Every order there then waits behind them.
type epochs struct {
	proposed node.Time
	shortest link.Shortest
	// mean is how much longer than the shortest the last few took.
	mean time.Duration
	pace node.Pace
}

func (e *epochs) certified(now node.Time) {
	// One stall is no queue.
	excess := min(e.shortest.Excess(now-e.proposed), leastGap)
	e.mean += (excess - e.mean) / node.Burst
	e.pace.Spend(now, max(e.gap(), jitter))
}

// gap is the time between epochs that can wait, after a burst. It is short enough to hold only the busiest zones.
// A way between agents has jitter in proportion to its delay.
func (e *epochs) gap() time.Duration {
	queued := e.mean - max(jitter/2, e.shortest.Trip/drain)
	return min(max(0, 2*drain*drain*queued), longestHold/drain)
}

// nextAt is when one may start.
func (e *epochs) nextAt() node.Time { return e.pace.Ready(e.gap()) }
