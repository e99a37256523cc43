package orders_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// If an order times out at an API that does not hear some zone, `ctl` repeats it at another that does.
func TestAClientGoesToTheAPIThatHearsItsZone(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		c.Sever(c.Network, rig.Operator, c.Agents()...)
		require.Empty(t, giveRedFlag(c).Through(c.Client(c.Urls[:]...)))
		require.Empty(t, rig.Order{Method: "PUT", Path: c.Zone + "/hold", Body: nil}.Through(c.Client(c.Urls[:]...)))
		require.True(t, c.TripsFast() && *c.Shown().Held)
	})
}

// Each person, and each machine that uses the shared token, has a queue of its own for holds. So a flood from one gets no other refused.
func TestOneClientsFloodGetsNoCrewsHoldRefused(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.RunningModes(t, n)
		crew := c.Hire("ada", users.Operator, "*")
		n.Spoil(5*time.Millisecond, 6*time.Millisecond, 0)
		c.Flood(300, "DELETE", func(i int) string { return fmt.Sprint(c.Zone, "/hold", rig.LongWait, "&by=script-", i) }, func() {
			crew.Must("PUT", c.Zone+"/hold"+rig.LongWait, "")
		})
	})
}
