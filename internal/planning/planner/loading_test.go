package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// changing gives a running grid with its plan, and the grid after a change.
func changing(t *testing.T, name string, change func(*grid.Grid)) (planner.Running, *grid.Grid) {
	var grids [2]*grid.Grid
	for i := range grids {
		var err error
		grids[i], err = grid.ReadFile("testdata/loading/" + name + ".toml")
		require.NoError(t, err)
	}
	p, err := planner.Plan(grids[0], planner.Options{})
	require.NoError(t, err)
	change(grids[1])
	return planner.Running{Grid: grids[0], Plan: p}, grids[1]
}

func TestAnAmendmentProvesARelayAsItWillBehave(t *testing.T) {
	amendedBy := func(change func(*grid.Grid)) *plan.Relay {
		running, after := changing(t, "flat", change)
		p, route, err := planner.Amend(running, after, planner.Options{})
		require.NoError(t, err)
		require.Contains(t, slices.Concat(route.Waves...), planner.Place{Relay: 1})
		return &p.Zones[0].Relays[1]
	}
	swapped := amendedBy(func(g *grid.Grid) { g.Relays[1].Type = g.TypeNamed("new") })
	require.InDelta(t, 40, swapped.Ladder[0].Phase.FlatAt, 0)
	for _, openS := range [][]float64{{2}, {2, 5, 10}} {
		require.Equal(t, len(openS)+1, amendedBy(func(g *grid.Grid) { g.Relays[1].OpenS = openS }).Ladder[0].Shots())
	}
}

func TestADiskIsLoadedBeforeARelayThatGainsShots(t *testing.T) {
	running, after := changing(t, "disk", func(g *grid.Grid) { g.Relays[2].OpenS = []float64{1, 2, 5} })
	p, amendment, err := planner.Amend(running, after, planner.Options{})
	require.NoError(t, err)
	rollout, err := planner.Changeover(running.Grid, running.Plan, p)
	require.NoError(t, err)
	for _, route := range []planner.Route{amendment, rollout} {
		wave := func(relay int) int {
			return slices.IndexFunc(route.Waves, func(wave []planner.Place) bool { return slices.Contains(wave, planner.Place{Relay: relay}) })
		}
		require.GreaterOrEqual(t, wave(0), 0)
		require.Less(t, wave(0), wave(2))
	}
}

func TestABackupIsLoadedBeforeARelayWithASlowerBreaker(t *testing.T) {
	running, after := changing(t, "disk", func(g *grid.Grid) { g.Relays[3].BreakerS, g.Relays[3].CTRatio = 0.17, 120 })
	p, route, err := planner.Amend(running, after, planner.Options{})
	require.NoError(t, err)
	require.Equal(t, []planner.Place{{Relay: 3}}, route.Waves[len(route.Waves)-1])
	route, err = running.ChangeoverTo(&planner.Running{Grid: after, Plan: p})
	require.NoError(t, err)
	require.Equal(t, []planner.Place{{Relay: 3}}, route.Waves[len(route.Waves)-1])
}
