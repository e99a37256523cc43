package clients_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// While a feeder is stale, the outstation looks every 3 s for an API that hears more feeders, and goes over to it.
// A select for a stale feeder looks for one that hears that feeder.
func TestSCADAGoesToTheAPIThatHearsItsFeeder(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		latch := rig.FirstLatch(t, c.World, c.ScadaClient(c.Urls[:]...))
		c.Sever(c.Network, rig.Operator, c.Agents()...)
		time.Sleep(15 * time.Second)
		require.NoError(t, latch(rig.LatchOn))
		c.Await("fast trip", c.TripsFast)
	})
}

func TestSCADAControlsFeedersThatDifferentAPIsHear(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		latch := rig.FirstLatch(t, c.World, c.ScadaClient(c.Urls[:]...))
		c.Sever(c.Network, rig.Operator, c.Agents()...)
		c.Sever(c.Network, node.Operator(1), node.Agent(1, 0), node.Agent(1, 1), node.Agent(1, 2))
		time.Sleep(15 * time.Second)
		require.NoError(t, latch(rig.LatchOn))
		c.Await("fast trip", c.TripsFast)
	})
}

func TestAClientGoesToTheAPIThatHearsItsSwitch(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		name := c.SwitchOf(plan.Restoration)
		c.Sever(c.Network, rig.Operator, c.NodeOfSwitch(name))
		require.Empty(t, rig.Order{Method: "DELETE", Path: "/v1/transfers/" + name, Body: nil}.Through(c.Client(c.Urls[:]...)))
	})
}
