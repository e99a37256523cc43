package trial_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// A rural feeder of one of the benchmark's grids has a grounded machine of 4.9 MVA beyond its second relay.
func TestAMachineThatReturnsLittleOnHealthyPhasesCostsItsFeederNoPlan(t *testing.T) {
	sweeptest.Long(t)
	const feeder = 108
	parts := utility(t, generate.Shape{Mixed: true, Feeders: 120, Relays: 4800, Sites: 1300, Seed: 4177}).Parts()
	g := parts[slices.IndexFunc(parts, func(part *grid.Part) bool { return slices.Contains(part.Feeders, feeder) })].Excerpt()
	require.Equal(t, "F109.machine1", g.Sites[0].Name)
	p := planned(t, g, planner.Independent)
	require.Empty(t, search(t, g, p, 2000).Findings)
	requireTheseTrail(t, g, proven{relays: p.Zones[0].Relays}, 0, g.Sites[0].Bus)
}
