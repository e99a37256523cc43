package picture

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestEachSlotHasItsShareOfTheZonesAndWakesFewOfAServersLoops(t *testing.T) {
	zones, server := make([]*Zone, 3600), host.Division{Loops: 32}
	for i := range zones {
		zones[i] = &Zone{Plan: &plan.Zone{Index: i}}
	}
	dealt := 0
	for _, slot := range InSlots(zones) {
		woken := map[int]bool{}
		for _, z := range slot {
			woken[server.LoopOf(node.Agent(z.Plan.Index, 1))] = true
		}
		require.LessOrEqual(t, len(woken), 3)
		require.InDelta(t, len(zones)/Slots, len(slot), 12)
		dealt += len(slot)
	}
	require.Len(t, zones, dealt)
}
