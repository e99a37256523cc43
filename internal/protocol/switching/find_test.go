package switching_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
)

const normal, ordered, island = 0, 1, 2

func read(boundary plan.Position, groups ...plan.Group) switching.Reading {
	return switching.Reading{Zone: series(), Groups: groups, Positions: []plan.Position{boundary}, Out: switching.Nobody}
}

func TestAZoneIsInAModeOnlyIfItsRelaysAndSwitchesAllAre(t *testing.T) {
	require.Equal(t, []int{normal}, read(plan.Home, 1, 1, 1).In())
	require.Equal(t, []int{normal}, read(plan.Open, 1, 1, 1).In())
	require.Equal(t, []int{ordered}, read(plan.Home, 2, 2, 2).In())
	require.Equal(t, []int{island}, read(plan.Away, 4, 4, 1).In())
	require.Equal(t, []int{island}, read(plan.Open, 4, 4, 1).In())
	for _, g := range []switching.Reading{read(plan.Away, 1, 1, 1), read(plan.Away, 2, 2, 2), read(plan.Home, 4, 4, 1), read(plan.Home, 1, 2, 3)} {
		require.Empty(t, g.In(), g.Groups)
	}
}

func TestAStatedModeNeedsAProvenOrderAndNoSwitchAgainstIt(t *testing.T) {
	const none = -1
	for _, c := range []struct {
		switching.Reading
		goal, order int
	}{
		{read(plan.Home, 1, 2, 3), ordered, ordered},
		{read(plan.Home, 1, 2, 3), normal, ordered},
		{read(plan.Open, 4, 1, 1), ordered, island},
		{read(plan.Away, 4, 1, 1), island, island},
		{read(plan.Away, 1, 1, 1), island, normal},
		{read(plan.Home, 2, 1, 1), ordered, none},
		{read(plan.Home, 4, 4, 1), normal, none},
		{read(plan.Away, 4, 4, 1), normal, none},
		{read(plan.Away, 1, 1, 1), ordered, none},
		{read(plan.Away, 1, 2, 3), island, none},
	} {
		order, found := c.Towards(c.goal)
		if !found {
			order = none
		}
		require.Equal(t, c.order, order, "%v %v to %d", c.Groups, c.Positions, c.goal)
	}
}
