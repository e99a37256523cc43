package planner_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// provenThroughout changes relays one at a time, and proves the whole grid afresh after each.
func provenThroughout(g *grid.Grid, from, to *plan.Plan, order []planner.Place) bool {
	for changed := range order {
		_, err := planner.Verify(g, func(s *study.Study) (ladders []study.Ladder, _ error) {
			for _, index := range s.Part.Relays {
				r := &from.Zones[0].Relays[index]
				if slices.Contains(order[:changed], planner.Place{Relay: index}) {
					r = &to.Zones[0].Relays[index]
				}
				ladders = append(ladders, study.Ladder{{Settings: r.Ladder[r.Default()-1], Anchor: study.Unstated}})
			}
			return ladders, nil
		}, nil)
		if err != nil {
			return false
		}
	}
	return true
}

func TestAChangeoverIsProvenAtEveryStepAndItsReverseIsNot(t *testing.T) {
	ordered, reverseFails, refused := 0, 0, 0
	for seed := range uint64(20) {
		g, err := generate.Utility(generate.Shape{Feeders: 1, Relays: 8, Sites: 3, Seed: seed})
		require.NoError(t, err)
		grown := *g
		grown.Limits.MaxLoad *= 1.2
		from, err := planner.Plan(g, planner.Options{})
		require.NoError(t, err)
		to, err := planner.Plan(&grown, planner.Options{})
		require.NoError(t, err)
		waves, err := planner.Changeover(g, from, to)
		if errors.Is(err, planner.ErrNoOrder) {
			require.ErrorContains(t, err, "F1.R")
			refused++
			continue
		}
		require.NoError(t, err)
		random := rand.New(rand.NewPCG(seed, 0))
		for _, wave := range waves {
			random.Shuffle(len(wave), func(i, j int) { wave[i], wave[j] = wave[j], wave[i] })
		}
		order := slices.Concat(waves...)
		require.Len(t, order, len(g.Relays))
		require.True(t, provenThroughout(g, from, to, order), seed)
		ordered++
		if slices.Reverse(order); !provenThroughout(g, from, to, order) {
			reverseFails++
		}
	}
	t.Log(ordered, reverseFails, refused)
	require.Positive(t, refused)
	require.Greater(t, 2*reverseFails, ordered)
}
