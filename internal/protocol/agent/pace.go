package agent

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// burst is how many things a pace lets through at once.
const burst = 12

// pace is a token bucket, kept as the time at which it will be full again.
type pace struct{ full node.Time }

func (p *pace) spend(now node.Time, interval time.Duration) {
	p.full = min(max(p.full, now), now+burst*interval) + interval
}

// ready is when there is next a token.
func (p *pace) ready(interval time.Duration) node.Time { return p.full - burst*interval }
