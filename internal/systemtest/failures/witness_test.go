package failures_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestOldDisksAreSeenAfterABlackoutThoughEveryRelayWasSilent(t *testing.T) {
	const symptom = "the zone goes on without its hold"
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network)
		var relays []node.ID
		for i := range c.Plan.Zones[0].Relays {
			relays = append(relays, node.Relay(0, i))
		}
		heal := network.Cut(relays...)
		time.Sleep(15 * time.Second)
		restore := c.Snapshot()
		c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "")
		start := c.Without(slices.Sorted(maps.Keys(c.Files))...)
		restore()
		heal()
		start()
		time.Sleep(10 * time.Second)
		held := rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Held
		require.True(t, held == nil || *held, symptom)
	})
}
