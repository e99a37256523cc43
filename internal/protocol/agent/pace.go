package agent

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// burst is how many things a pace lets through at once.
const burst = 12

// pace is a token bucket, kept as the time at which it will be full again.
type pace struct{ full, spent node.Time }

func (p *pace) spend(now node.Time, interval time.Duration) {
	p.full = min(max(p.full, now), now+burst*interval) + interval
	p.spent = now
}

// ready is when there is next a token: at most one interval after the last was spent, even if
// the bucket was emptied while the interval was longer.
func (p *pace) ready(interval time.Duration) node.Time {
	return min(p.full-burst*interval, p.spent+interval)
}
