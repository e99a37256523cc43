package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// While a feeder is stale, the outstation looks every 3 s for an API that hears more feeders, and goes over to it.
// A select for a stale feeder looks for one that hears that feeder.
//
//reference:scada Quality and events
func TestSCADAGoesToTheAPIThatHearsItsFeeder(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		latch := firstLatch(t, c.world, c.scadaClient(c.urls[:]...))
		c.sever(c.network, operator, c.agents()...)
		time.Sleep(15 * time.Second)
		require.NoError(t, latch(latchOn))
		c.await("fast trip", c.tripsFast)
	})
}

func TestSCADAControlsFeedersThatDifferentAPIsHear(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		latch := firstLatch(t, c.world, c.scadaClient(c.urls[:]...))
		c.sever(c.network, operator, c.agents()...)
		c.sever(c.network, node.Operator(1), node.Agent(1, 0), node.Agent(1, 1), node.Agent(1, 2))
		time.Sleep(15 * time.Second)
		require.NoError(t, latch(latchOn))
		c.await("fast trip", c.tripsFast)
	})
}

func TestAClientGoesToTheAPIThatHearsItsSwitch(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		name := c.switchOf(plan.Restoration)
		c.sever(c.network, operator, c.nodeOfSwitch(name))
		require.Empty(t, order{"DELETE", "/v1/transfers/" + name, nil}.through(c.client(c.urls[:]...)))
	})
}
