package modes_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

func TestPlanVerifyAndKeepGiveADirectCrossingOnTheSameGroups(t *testing.T) {
	g, _ := reclosingCanyon(t)
	fresh, table := planned(t, g, planner.Independent)
	holdsOnTheTrueGrid(t, g, fresh)
	again, err := verified(t, g, table)
	require.NoError(t, err)
	kept, err := planner.Keep(fresh, g, planner.Options{})
	require.NoError(t, err)
	for _, p := range []*plan.Plan{fresh, again, kept} {
		z := p.Zones[0]
		head, _ := z.ModeNamed(plan.HeadAlone)
		require.True(t, z.Extends(head, z.ForFastTrip()))
		require.True(t, slices.EqualFunc(fresh.Zones[0].Relays, z.Relays, func(a, b plan.Relay) bool { return planner.SameSettings(&a, &b) }))
	}
}
