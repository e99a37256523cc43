package trial_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/testbed/trial"
)

// halfway is a grid in mid-rollout: in normal, each relay on its default, and those that are loaded on the next plan's.
func halfway(from, to *plan.Plan, loaded []planner.Place, withheld []int) *plan.Plan {
	p := &plan.Plan{Sites: slices.Clone(from.Sites)}
	for i := range p.Sites {
		if site := &p.Sites[i]; site.Control == plan.Switched || to.Sites[i].Refused != "" || slices.Contains(withheld, i) {
			site.Refused = "it is at home"
		}
	}
	for i, old := range from.Zones {
		z := *old
		z.Modes, z.Relays, z.LongestS = nil, slices.Clone(z.Relays), max(z.LongestS, to.Zones[i].LongestS)
		for j := range z.Relays {
			r := &z.Relays[j]
			source := r
			if slices.Contains(loaded, planner.Place{Zone: i, Relay: j}) {
				source = &to.Zones[i].Relays[j]
			}
			r.Ladder = slices.Repeat([]protection.Settings{source.Ladder[source.Default()-1]}, len(r.Ladder))
		}
		p.Zones = append(p.Zones, &z)
	}
	return p
}

func holdsThroughout(t *testing.T, g *grid.Grid, from, to *plan.Plan, order []planner.Place, withheld []int) bool {
	for loaded := range order {
		if len(search(t, g, halfway(from, to, order[:loaded], withheld), 1000).Findings) > 0 {
			return false
		}
	}
	return true
}

func TestARolloutHoldsOnTheTrueGridAfterEachRelayAndItsReverseDoesNot(t *testing.T) {
	sweeptest.Long(t)
	t.Parallel()
	ordered, caught := 0, 0
	for seed := range uint64(20) {
		g := utility(t, generate.Shape{Feeders: 2, Relays: 14, Sites: 4, Seed: seed})
		grown := *g
		grown.Limits.MaxLoad *= 1.3
		from := planned(t, g, planner.Leases)
		to, err := planner.Plan(&grown, planner.Options{After: &planner.Running{Grid: g, Plan: from}})
		require.NoError(t, err)
		route, err := planner.Changeover(g, from, to)
		require.NoError(t, err)
		random := rand.New(rand.NewPCG(seed, 0))
		for _, wave := range route.Waves {
			random.Shuffle(len(wave), func(i, j int) { wave[i], wave[j] = wave[j], wave[i] })
		}
		order := slices.Concat(route.Waves...)
		require.True(t, holdsThroughout(t, g, from, to, order, route.Withheld), seed)
		if slices.Reverse(order); len(route.Waves) > 1 {
			if ordered++; !holdsThroughout(t, g, from, to, order, route.Withheld) {
				caught++
			}
		}
	}
	require.Greater(t, 2*caught, ordered)
}

// formedFindings tries a grid's one island after each relay of an order is loaded.
func formedFindings(t *testing.T, g *grid.Grid, from, to *plan.Plan, order []planner.Place) (findings []string) {
	for loaded := range len(order) + 1 {
		v, err := trial.New(g.Parts()[0], halfway(from, to, order[:loaded], nil), 1).SearchFormed(0, 100)
		require.NoError(t, err)
		findings = append(findings, v.Findings...)
	}
	return findings
}

func TestAnIslandThatARolloutBearsKeepsItsMarginsAfterEachRelayAndNotInReverse(t *testing.T) {
	sweeptest.Long(t)
	t.Parallel()
	for _, seed := range [...]uint64{1, 4} {
		g := utility(t, mixed(generate.Shape{Feeders: 1, Relays: 12, Sites: 4, Seed: seed, NoTies: true, FireRisk: new(0.0), Islands: new(1.0)}))
		grown := *g
		grown.Limits.MaxLoad *= 1.36
		from := planned(t, g, planner.Leases)
		to, err := planner.Plan(&grown, planner.Options{Afresh: true, After: &planner.Running{Grid: g, Plan: from}})
		require.NoError(t, err)
		route, err := planner.Changeover(g, from, to)
		require.NoError(t, err)
		require.Len(t, route.Borne, 1)
		order := slices.Concat(route.Waves...)
		require.Empty(t, formedFindings(t, g, from, to, order), seed)
		slices.Reverse(order)
		require.NotEmpty(t, formedFindings(t, g, from, to, order), seed)
	}
}
