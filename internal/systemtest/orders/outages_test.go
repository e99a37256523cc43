package orders_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// A log of bounded size cannot tell this order from one that nobody has cancelled, so the safer mode stands.
func TestAnOrderThatOutlastsAForgottenCancellingIsListedAndCanBeCancelled(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		heal := c.Network.Cut(rig.Operator)
		c.Keyed(0, "give", "PUT", rig.HastyRedFlag, rig.FastTrip)
		require.Equal(t, reply.NotFound, c.Keyed(1, "end", "DELETE", rig.RedFlag, ""))
		for i := range 17 {
			c.Call("DELETE", fmt.Sprint("/v1/orders/other-", i), "")
		}
		heal()
		time.Sleep(5 * time.Second)
		require.Len(t, c.StandingOrders(), 1)
		require.True(t, c.TripsFast())
		c.Must("DELETE", rig.RedFlag, "")
		require.True(t, c.OnLadders())
	})
}

func TestAForgottenRepeatWithNoDateLiftsNoHoldAtAnotherAPI(t *testing.T) {
	repeatAForgottenRelease(t, 0, "Epochrelay-Given", "")
}

// The zone hears just the same as in TestAnOutageThatNoWarningGotThroughLetsNoOrderEnd, where the next order has been saved elsewhere.
func TestAZoneThatLostItsLeaderWithTheAPIsKeepsItsFastTripUntilOneIsBack(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, rig.Between(0, 15*time.Second))
		start := c.Without(rig.Operator)
		c.Without(c.Agents()...)()
		c.Throughout(25*time.Second, "fast trip", c.TripsFast)
		start()
		c.Await("normal", c.OnLadders)
	})
}

func TestAHoldStopsARequestThoughItsNodeIsNewAndItsAgentsRestart(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		g := rig.RunningGeared(t, n, plan.Restoration, gateway.Modbus)
		heal, start := g.PartFromItsZone(n, g.ID), g.Without(g.ID)
		require.NoError(t, os.RemoveAll(filepath.Join(g.Data, g.ID.String())))
		start()
		time.Sleep(5 * time.Second)
		g.Call("PUT", g.Path, "")
		g.HoldComesAndGoes()
		g.Without(g.Agents()...)()
		heal()
		time.Sleep(15 * time.Second)
		require.Equal(t, "home", g.Gear.Position(), "it closed by itself")
	})
}
