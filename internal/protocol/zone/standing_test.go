package zone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestTheSaferModeWins(t *testing.T) {
	const normal, storm, winter, fast, head = 0, 1, 2, 3, 4
	zone := electedOn(node.Modes{}, wire.SwitchReport{}, func(z *plan.Zone) {
		z.LongestS, z.Modes = 2, nil
		for _, name := range []string{"storm", "winter", plan.FastTrip, plan.HeadAlone} {
			z.Modes = append(z.Modes, plan.Mode{Name: name, Kind: plan.Ordered, LongestS: 0.3, Moves: []plan.Move{{To: 3}}})
		}
	}).zone
	require.Equal(t, storm, Safest(zone, normal, normal, storm))
	require.Equal(t, fast, Safest(zone, storm, storm, fast, normal))
	require.Equal(t, winter, Safest(zone, storm, winter, storm))
	require.Equal(t, head, Safest(zone, normal, head, fast))
	require.Equal(t, fast, Safest(zone, fast, head, fast), "the way to the other could stall")
	require.True(t, Opposes(zone, []int{normal, fast}, normal))
	require.False(t, Opposes(zone, []int{normal, fast}, fast))
}
