package orders_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestACancellingThatTheLogsForgetEndsAnOrderAtACutOffAPI(t *testing.T) {
	bugtest.Open(t, "the order outlasts its cancelling")
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		heal := c.Network.Cut(rig.Operator)
		c.Keyed(0, "give", "PUT", rig.HastyRedFlag, rig.FastTrip)
		c.Keyed(1, "end", "DELETE", rig.RedFlag, "")
		for i := range 17 {
			c.Call("DELETE", fmt.Sprint("/v1/orders/other-", i), "")
		}
		heal()
		time.Sleep(5 * time.Second)
		require.Empty(t, c.StandingOrders(), "the order outlasts its cancelling")
	})
}

func TestAForgottenRepeatWithNoDateLiftsNoHoldAtAnotherAPI(t *testing.T) {
	repeatAForgottenRelease(t, 0, "Epochrelay-Given", "")
}

func TestAnOrderEndsWithNoAPIThoughItsZoneHasBeenWithoutALeader(t *testing.T) {
	bugtest.Open(t, "the order is overdue")
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, rig.Between(0, 15*time.Second))
		c.Without(rig.Operator)
		c.Without(c.Agents()...)()
		time.Sleep(25 * time.Second)
		require.True(t, c.OnLadders(), "the order is overdue")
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
