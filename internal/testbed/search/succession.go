package search

import (
	"github.com/epochrelay/epochrelay/internal/testbed/sim"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// In half of the seeds each zone has an order in which its agents should lead, so leaders hand over amid the failures and after
// them. In a third of those, each agent draws its own order whenever it starts.
//
//reference:testbed What a seed draws
func shuffleOf(seed uint64) sim.Shuffle {
	return oneOf(timeline.Dice(seed).For(10).Rand(), sim.Unshuffled, sim.Unshuffled, sim.Unshuffled, sim.ByZone, sim.ByZone, sim.ByLife)
}
