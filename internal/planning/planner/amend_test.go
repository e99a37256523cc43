package planner_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// amended checks all that an amendment claims, and returns how many relays it loads.
func amended(t *testing.T, before, after *grid.Grid) int {
	from, err := planner.Plan(before, planner.Options{})
	require.NoError(t, err)
	var mu sync.Mutex
	var studied []int
	to, route, err := planner.Amend(planner.Running{Grid: before, Plan: from}, after, planner.Options{Inspect: func(s *study.Study, _ []study.Ladder) {
		mu.Lock()
		defer mu.Unlock()
		studied = append(studied, s.Part.Feeders...)
	}})
	require.NoError(t, err)
	require.NoError(t, to.Fits(after))
	require.Equal(t, []int{0, 1}, route.Zones)
	require.Equal(t, route.Zones, studied)

	roster := new(plan.Roster).With(from).With(to)
	old, next := roster.Number(from), roster.Number(to)
	require.NoError(t, next.Validate())
	require.Equal(t, old.Zones[2:], next.Zones[2:], "in the roster's numbers, nothing differs elsewhere")

	// The grid is the old one meanwhile, so a relay that goes keeps its settings, and one that comes is not there.
	order := slices.Concat(route.Waves...)
	for _, z := range route.Zones {
		next.Zones[z].Relays = next.Zones[z].Relays[:len(from.Zones[z].Relays)]
		for r := range next.Zones[z].Relays {
			if next.Zones[z].Relays[r].Vacant() {
				next.Zones[z].Relays[r] = from.Zones[z].Relays[r]
			}
			require.NotEqual(t, slices.Contains(order, planner.Place{Zone: z, Relay: r}), planner.SameSettings(&from.Zones[z].Relays[r], &next.Zones[z].Relays[r]))
		}
	}
	withheld := route.Withheld
	for transfer := range before.Transfers {
		if site := len(before.Sites) + transfer; from.Sites[site].Control == plan.Switched {
			withheld = append(withheld, site)
		}
	}
	require.True(t, provenThroughout(before, from, next, append(order, planner.Place{}), withheld...))
	return len(order)
}

func TestAnAmendmentIsProvenAtEveryStepAndTouchesOneSubstation(t *testing.T) {
	var adding, removing int
	for seed := range sweeptest.Size[uint64](3, 1) {
		g, err := generate.Utility(generate.Shape{Feeders: 5, Relays: 30, Sites: 10, Seed: seed})
		require.NoError(t, err)
		noSite, noRelay, noRelays := *g, *g, *g
		noSite.Sites = slices.Delete(slices.Clone(g.Sites), 1, 2)
		noRelay.Relays, noRelays.Relays = slices.Delete(slices.Clone(g.Relays), 3, 4), slices.Delete(slices.Clone(g.Relays), 3, 5)
		adding += amended(t, &noSite, g) + amended(t, &noRelay, g)
		removing += amended(t, g, &noSite)
		amended(t, g, &noRelay)

		p, err := planner.Plan(g, planner.Options{})
		require.NoError(t, err)
		_, _, err = planner.Amend(planner.Running{Grid: g, Plan: p}, &noRelays, planner.Options{})
		require.ErrorContains(t, err, "one at a time")
		_, _, err = planner.Amend(planner.Running{Grid: g, Plan: p}, g, planner.Options{})
		require.ErrorContains(t, err, "on no feeder")
	}
	require.Positive(t, adding)
	require.Less(t, removing, sweeptest.Size(6, 2), "settings that suit a site mostly suit its absence")
}

func TestAnAmendmentDoesNotMoveARelay(t *testing.T) {
	before, err := generate.Utility(generate.Shape{Feeders: 2, Relays: 10, Sites: 2, Seed: 1})
	require.NoError(t, err)
	p, err := planner.Plan(before, planner.Options{})
	require.NoError(t, err)
	amend := func(change func(*grid.Grid, *grid.Relay)) error {
		g := *before
		g.Relays, g.Lines, g.Buses = slices.Clone(g.Relays), slices.Clone(g.Lines), slices.Clone(g.Buses)
		change(&g, &g.Relays[3])
		_, _, err := planner.Amend(planner.Running{Grid: before, Plan: p}, &g, planner.Options{})
		return err
	}
	for _, move := range []func(*grid.Grid, *grid.Relay){
		func(_ *grid.Grid, r *grid.Relay) { r.Line = 8 },
		func(_ *grid.Grid, r *grid.Relay) { r.Line, r.Feeder = 19, 1 },
		func(_ *grid.Grid, r *grid.Relay) { r.AtTo = true },
		func(g *grid.Grid, r *grid.Relay) { // half way along its line, and both halves get new names
			first := &g.Lines[r.Line]
			first.Name, first.LengthKm = first.Name+" near", first.LengthKm/2
			second, pole := *first, g.Buses[first.To]
			second.Name, pole.Name, first.To, second.From = "far", "pole", len(g.Buses), len(g.Buses)
			r.Line, g.Lines, g.Buses = len(g.Lines), append(g.Lines, second), append(g.Buses, pole)
		},
	} {
		require.ErrorContains(t, amend(move), "it moves "+before.Relays[3].Name)
	}
	require.NoError(t, amend(func(g *grid.Grid, r *grid.Relay) { g.Lines[r.Line].Name += " north" }))
	require.NoError(t, amend(func(g *grid.Grid, r *grid.Relay) { g.Buses[g.Lines[r.Line].From].Name += " north" }))

	moved := *before
	moved.Relays = slices.Clone(moved.Relays)
	moved.Relays[3].Line = 8
	_, err = planner.Plan(&moved, planner.Options{After: &planner.Running{Grid: before, Plan: p}})
	require.ErrorContains(t, err, "it moves "+before.Relays[3].Name, "nor does a rollout")
}

func TestNewNamesHideNoMoveOfARelay(t *testing.T) {
	before, err := generate.Utility(generate.Shape{Feeders: 2, Relays: 10, Sites: 2, Seed: 1})
	require.NoError(t, err)
	p, err := planner.Plan(before, planner.Options{})
	require.NoError(t, err)
	for _, suffix := range []string{"", " north"} {
		g := *before
		g.Relays, g.Lines, g.Buses = slices.Clone(g.Relays), slices.Clone(g.Lines), slices.Clone(g.Buses)
		for i := range g.Buses {
			g.Buses[i].Name += " north"
		}
		for i := range g.Lines {
			g.Lines[i].Name += suffix
		}
		_, err = (&planner.Running{Grid: before, Plan: p}).ChangeoverTo(&planner.Running{Grid: &g, Plan: p})
		require.NoError(t, err, "new names alone move nothing")
		g.Relays[3].Line = 8
		_, err = (&planner.Running{Grid: before, Plan: p}).ChangeoverTo(&planner.Running{Grid: &g, Plan: p})
		require.ErrorContains(t, err, "it moves "+before.Relays[3].Name)
		_, _, err = planner.Amend(planner.Running{Grid: before, Plan: p}, &g, planner.Options{})
		require.ErrorContains(t, err, "it moves "+before.Relays[3].Name)
	}
}

func TestARolloutOfAPlainPlanDoesNotMoveARelay(t *testing.T) {
	before, err := generate.Utility(generate.Shape{Feeders: 2, Relays: 10, Sites: 2, Seed: 1})
	require.NoError(t, err)
	moved := *before
	moved.Relays = slices.Clone(moved.Relays)
	moved.Relays[3].Line = 8
	from, to := planner.Running{Grid: before}, planner.Running{Grid: &moved}
	for _, r := range []*planner.Running{&from, &to} {
		r.Plan, err = planner.Plan(r.Grid, planner.Options{})
		require.NoError(t, err)
	}
	_, err = from.ChangeoverTo(&to)
	require.ErrorContains(t, err, "it moves "+before.Relays[3].Name)
}
