package relays_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// withALongTimeout is a feeder with no leases, whose gateways give up as late as those of direct DNP3 relays whose packets are dropped:
// after 3 s for an answer, and 3 s for a new connection.
func withALongTimeout(t *testing.T, w host.World) *rig.Cluster {
	c := rig.DeployedOn(t, w, rig.WithModes, func(_ *plan.Plan, inv *inventory.Inventory) {
		for name, profile := range inv.Profiles {
			profile.TimeoutMS, profile.Alive = 6000, ""
			inv.Profiles[name] = profile
		}
	})
	for id := range c.Files {
		c.Start(id)
	}
	c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
	return c
}

func TestARelayThatHangsIsNoticedInAboutThreeSeconds(t *testing.T) {
	for _, mode := range []string{plan.Normal, plan.FastTrip} {
		for _, shared := range []bool{false, true} {
			t.Run(fmt.Sprint(mode, ", shared ", shared), func(t *testing.T) {
				rig.InBubble(t, func(t *testing.T, w host.World) {
					if shared {
						w = rig.Served{World: w}
					}
					c := withALongTimeout(t, w)
					for r := range c.Plan.Zones[0].Relays {
						silent := func() bool { return rig.Decoded[describe.Zone](c, "GET", c.Zone+rig.LongWait, "").Relays[r].Silent }
						c.Must("PUT", c.Zone+"/mode"+rig.LongWait, `{"mode": "normal"}`)
						time.Sleep(4 * time.Second)
						c.Must("PUT", c.Zone+"/mode"+rig.LongWait, fmt.Sprintf(`{"mode": %q}`, mode))
						time.Sleep(time.Duration(r) * 437 * time.Millisecond)
						require.False(t, silent())
						c.Turn(node.Relay(0, r), "lag 10s")
						time.Sleep(3150 * time.Millisecond)
						require.True(t, silent(), c.Plan.Zones[0].Relays[r].Name)
						c.Turn(node.Relay(0, r), "lag 0s")
						c.Await("its return", func() bool { return !silent() })
					}
				})
			})
		}
	}
}
