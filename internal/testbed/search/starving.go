package search

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// In a fifth of the seeds, servers are starved in turn, in spells of 2 to 20 s, so leaders hand over amid orders and failures.
// A starved server's load is full, and its datagrams wait for 15 ms.
//
//reference:testbed What a seed draws
func starvingSpellOf(seed uint64) time.Duration {
	own := script{Rand: timeline.Dice(seed).For(42).Rand()}
	if own.IntN(5) != 0 {
		return 0
	}
	return own.span(2*time.Second, 20*time.Second)
}
