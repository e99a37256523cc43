package upkeep_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestCanStopKeepsTheGatewaysOfAnOrderThatIsDueWithinAnHour(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		at := time.Now().Add(time.Hour + 10*time.Second).Format(time.RFC3339)
		c.Must("PUT", "/v1/orders/fire", fmt.Sprintf(`{"mode": "fast-trip", "at": %q}`, at))
		require.Empty(t, c.Effect("yard"), "it is further off")
		time.Sleep(10 * time.Second)
		require.Equal(t, "misses_order", c.Effect("yard"))
		require.Contains(t, c.CanStop("yard").Zones[0].Why, "it starts the order fire for fast-trip")
		require.Empty(t, c.Effect("depot"), "that machine has no gateway")
		c.Must("DELETE", "/v1/orders/fire", "")
		require.Empty(t, c.Effect("yard"))
	})
}

func TestCanStopKeepsTheGatewaysOfAnOrderThatIsUnmet(t *testing.T) {
	for name, path := range map[string]string{"standing": "/v1/orders/fire", "with no id": "/v1/mode"} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.RunningModes(t, w)
				c.Must("PUT", path, rig.FastTrip)
				require.Empty(t, c.Effect("yard"), "the order is met")
				c.Stops[node.Relay(0, 0)]()
				time.Sleep(5 * time.Second)
				require.Equal(t, "misses_order", c.Effect("yard"))
				c.Start(node.Relay(0, 0))
				c.Await("a yes", func() bool { return c.Effect("yard") == "" })
			})
		})
	}
}

func TestAnAgentThatStoppedASecondAgoIsNotReady(t *testing.T) {
	for name, afterLeader := range map[string]int{"the leader": 0, "a follower": 1} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.Running(t, w)
				lost := (c.Leader().Index() + afterLeader) % 3
				c.Stops[c.Agents()[lost]]()
				time.Sleep(time.Second)
				for range 40 {
					zone := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
					require.Equal(t, 2, zone.AgentsReady)
					require.NotEqual(t, "ready", zone.Agents[lost].Health)
					time.Sleep(100 * time.Millisecond)
				}
			})
		})
	}
}
