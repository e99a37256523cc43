package room_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// A leader is slow to call a relay silent on a link that is slow, or has just been.
func TestAnOldReadingDoesNotKeepAFeederInFastTrip(t *testing.T) {
	const s = time.Second
	for name, delays := range map[string][2]time.Duration{"slow": {450 * time.Millisecond, 450 * time.Millisecond}, "very slow": {2 * s, 2 * s}, "healed": {2 * s, 0}} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				links := rig.NewNetwork(w)
				c := rig.RunningSideSteps(t, links)
				c.Must("PUT", "/v1/orders/fire"+rig.LongWait, fire)
				mode := func() string {
					return *rig.Decoded[struct{ Mode *string }](c, "GET", c.Zone+"?wait=10ms", "").Mode
				}
				links.Spoil(delays[0], delays[0]+time.Millisecond, 0)
				time.Sleep(60 * s)
				for range 60 {
					require.Equal(t, plan.FastTrip, mode(), "a slow link alone is no shortfall")
					time.Sleep(s / 3)
				}
				links.Spoil(delays[1], delays[1]+time.Millisecond, 0)
				time.Sleep(7 * s)

				defer links.Cut(node.Relays(c.Plan.Zones[0])...)()
				time.Sleep(3500*time.Millisecond + 2*delays[1]) // its last word has to arrive, and then the leader's view
				require.Equal(t, achieved.Partial, mode())
				zone := rig.Decoded[describe.Zone](c, "GET", c.Zone+"?wait=10ms&recent=true", "")
				require.True(t, zone.Relays[0].Stale)
				require.Equal(t, describe.OrderUnmet, zone.Orders[0].State)
			})
		})
	}
}
