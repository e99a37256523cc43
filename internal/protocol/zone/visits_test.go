package zone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestOnlyAnOverrideOrASwitchThatHasMovedPassesTheHolds(t *testing.T) {
	const fastTrip, winter, tie = 1, 2, 3
	moves, served := []plan.Move{{To: 1}}, node.Site(1)
	zone := &plan.Zone{Modes: []plan.Mode{
		{Name: plan.FastTrip, Kind: plan.Ordered, Moves: moves}, {Name: "winter", Kind: plan.Ordered}, {Name: "tie", Kind: plan.Restoration},
	}}
	for m, passes := range map[node.Modes]bool{
		{In: fastTrip, Phase: node.Leaving}:                                true,
		{In: fastTrip, Ordered: fastTrip, Phase: node.Leaving, Kept: true}: false,
		{In: winter, Phase: node.Leaving}:                                  false,
		{Serves: served}:                                                   true,
		{Serves: served, In: tie, Phase: node.Entering}:                    true,
		{Serves: served, In: tie}:                                          false,
		{Serves: served, In: tie, Phase: node.Leaving}:                     false,
	} {
		require.Equal(t, passes, passesHolds(zone, m), "%+v", m)
	}
}
