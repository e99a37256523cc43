package planner_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// provenThroughout changes relays one at a time, and proves the whole grid afresh after each.
func provenThroughout(g *grid.Grid, from, to *plan.Plan, order []planner.Place, withheld ...int) bool {
	var leaveOut []int
	for transfer := range g.Transfers {
		if site := len(g.Sites) + transfer; slices.Contains(withheld, site) || !to.NormalCovers(site) {
			leaveOut = append(leaveOut, transfer)
		}
	}
	for changed := range order {
		_, err := verifyLadders(g, func(s *study.Study) (ladders []study.Ladder, _ error) {
			for _, index := range s.Part.Relays {
				zone := g.Relays[index].Feeder
				place := planner.Place{Zone: zone, Relay: slices.IndexFunc(from.Zones[zone].Relays, func(r plan.Relay) bool { return r.Name == g.Relays[index].Name })}
				r := &from.Zones[zone].Relays[place.Relay]
				if slices.Contains(order[:changed], place) {
					r = &to.Zones[zone].Relays[place.Relay]
				}
				// One with several groups can be blind for a moment.
				ladders = append(ladders, slices.Repeat(study.Ladder{{Settings: r.Ladder[r.Default()-1], Anchor: study.Unstated}}, min(2, len(r.Ladder))))
			}
			return ladders, nil
		}, leaveOut)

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
		route, err := planner.Changeover(g, from, to)
		if errors.Is(err, planner.ErrNoOrder) {
			require.ErrorContains(t, err, "F1.R")
			refused++
			continue
		}
		require.NoError(t, err)
		waves, random := route.Waves, rand.New(rand.NewPCG(seed, 0))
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

func TestAPlanMadeAfterAnotherCanAlwaysBeReachedFromIt(t *testing.T) {
	freshRefused, withheld := 0, 0
	every := 50 / sweeptest.Size[uint64](50, 10)
	for seed := 102 + every; seed <= 152; seed += every {
		g, err := generate.Utility(generate.Shape{Feeders: 2, Relays: 14, Sites: 3, Seed: seed})
		require.NoError(t, err)
		grown := *g
		if grown.Limits.MaxLoad *= 1.3; seed >= 130 {
			grown.Limits.MaxLoad = 1.6
		}
		// A plan with no headroom, as earlier releases made, is the hardest to leave.
		from, err := verifyLadders(g, func(s *study.Study) ([]study.Ladder, error) { return optimiser.Optimise(s, optimiser.Options{}) }, nil)
		require.NoError(t, err)
		fresh, err := planner.Plan(&grown, planner.Options{})
		require.NoError(t, err)
		if _, err := planner.Changeover(g, from, fresh); err != nil {
			freshRefused++
		}
		to, err := planner.Plan(&grown, planner.Options{After: &planner.Running{Grid: g, Plan: from}, Afresh: seed%2 == 0})
		require.NoError(t, err, seed)
		route, err := planner.Changeover(g, from, to)
		require.NoError(t, err, seed)
		require.True(t, provenThroughout(g, from, to, slices.Concat(route.Waves...), route.Withheld...), seed)
		if len(route.Withheld) > 0 {
			withheld++
			require.False(t, provenThroughout(g, from, to, slices.Concat(route.Waves...)), "seed %d withholds transfers for nothing", seed)
		}
	}
	require.Positive(t, freshRefused)
	require.Positive(t, withheld)
}

func TestLeavingAPlanThatIsNotProvenAddsNoFailure(t *testing.T) {
	for seed := range uint64(10) {
		g, err := generate.Utility(generate.Shape{Feeders: 1, Relays: 8, Sites: 3, Seed: seed})
		require.NoError(t, err)
		from, err := planner.Plan(g, planner.Options{})
		require.NoError(t, err)
		g.Limits.MaxLoad *= 1.3 // the model is corrected
		for i := range g.Relays {
			g.Relays[i].Type = grid.DefaultType()
		}
		to, err := planner.Plan(g, planner.Options{After: &planner.Running{Grid: g, Plan: from}})
		require.NoError(t, err, seed)
		route, err := planner.Changeover(g, from, to)
		require.NoError(t, err, seed)
		require.NotEmpty(t, route.Inherited, seed)
		_, err = planner.Changeover(g, to, from)
		require.ErrorIs(t, err, planner.ErrNoOrder, "there is no way into such a plan")

		s, err := bounds.Study(g.Parts()[0])
		require.NoError(t, err)
		ladderOf := func(r plan.Relay) (ladder study.Ladder) {
			for _, settings := range r.Ladder {
				ladder = append(ladder, study.Group{Settings: settings})
			}
			return ladder
		}
		var ladders []study.Ladder
		for _, r := range from.Zones[0].Relays {
			ladders = append(ladders, ladderOf(r))
		}
		for _, place := range slices.Concat(route.Waves...) {
			ladders[place.Relay] = ladderOf(to.Zones[0].Relays[place.Relay])
			require.Subset(t, route.Inherited, proof.Defaults(s, ladders), seed)
		}
		require.Empty(t, proof.Defaults(s, ladders), seed)
	}
}
