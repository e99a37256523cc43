package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/grid/gridtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

func TestAFeederGoesAndComesBack(t *testing.T) {
	sweeptest.Long(t)
	t.Parallel()
	whole := fireSeason(t)
	for name, concerned := range map[string][2][]int{"F2": {{0, 1, 2, 3, 4}, {0, 1, 2, 3}}, "F6": {{5}, {}}} {
		less := planner.Running{Grid: gridtest.WithoutFeeder(whole.Grid, name)}
		require.NoError(t, less.Grid.Validate())
		p, route, err := planner.Amend(whole, less.Grid, planner.Options{})
		require.NoError(t, err)
		require.NoError(t, planner.Suits(less.Grid, p))
		require.Equal(t, concerned[0], route.Zones)
		require.Contains(t, route.Kept[name], plan.FastTrip)

		less.Plan = p
		p, route, err = planner.Amend(less, whole.Grid, planner.Options{})
		require.NoError(t, err)
		require.NoError(t, planner.Suits(whole.Grid, p))
		require.Equal(t, concerned[1], route.Zones)
		for _, z := range route.Zones {
			loads := slices.ContainsFunc(slices.Concat(route.Waves...), func(at planner.Place) bool { return at.Zone == z })
			require.Equal(t, !loads, slices.Contains(route.Kept[less.Plan.Zones[z].Name], plan.FastTrip))
		}
		t.Log(route.Waves, route.Kept)
	}
}

func TestFeedersComeAndGoOneAtATimeAndWithTheirOwnRelays(t *testing.T) {
	t.Parallel()
	whole := fireSeason(t)
	_, _, err := planner.Amend(whole, gridtest.WithoutFeeder(gridtest.WithoutFeeder(whole.Grid, "F2"), "F4"), planner.Options{})
	require.ErrorContains(t, err, "both F2 and F4")

	renamed := *whole.Grid
	renamed.Feeders = slices.Clone(renamed.Feeders)
	renamed.Feeders[5].Name = "East"
	_, _, err = planner.Amend(whole, &renamed, planner.Options{})
	require.ErrorContains(t, err, "moves F6.R1 from F6 to East")
}
