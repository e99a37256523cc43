package search

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// In a fifth of the seeds, servers are starved in turn, in spells of 2 to 20 s, so leaders hand over amid orders and failures.
//
//reference:testbed What a seed draws
func (s *script) starving(seed uint64) {
	own := script{Rand: timeline.Dice(seed).For(42).Rand()}
	if own.IntN(5) == 0 {
		s.line("starved_spell = %q", own.span(2*time.Second, 20*time.Second))
	}
}
