package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// fireSeason has F1 to F5 at one substation, and F6 at another.
func fireSeason(t *testing.T) planner.Running {
	g, err := scenario.ReadGrid("../../systemtest/testdata/season.toml")
	require.NoError(t, err)
	p, err := planner.Plan(g, planner.Options{})
	require.NoError(t, err)
	return planner.Running{Grid: g, Plan: p}
}

func TestAModeIsKeptOnlyWhereItIsProvenMeanwhile(t *testing.T) {
	t.Parallel()
	running := fireSeason(t)
	keptOn := func(meanwhile *grid.Grid) []string {
		return running.Narrow(planner.Route{}, meanwhile, &running, nil).Kept["F3"]
	}
	require.Contains(t, keptOn(running.Grid), plan.FastTrip)
	loaded := *running.Grid
	loaded.Limits.MaxLoad *= 3
	require.Empty(t, keptOn(&loaded))
}

func TestNoModeIsKeptThatTheNextPlanNumbersOtherwise(t *testing.T) {
	t.Parallel()
	running := fireSeason(t)
	next, zone := *running.Plan, *running.Plan.Zones[2]
	next.Zones, zone.Modes = slices.Clone(next.Zones), slices.Clone(zone.Modes)
	slices.Reverse(zone.Modes)
	next.Zones[2] = &zone
	route := running.Narrow(planner.Route{}, running.Grid, &planner.Running{Grid: running.Grid, Plan: &next}, nil)
	require.Equal(t, []int{0, 1, 2, 3, 4}, route.Zones)
	require.Empty(t, route.Kept["F3"])
	require.NotEmpty(t, route.Kept["F4"])
}
