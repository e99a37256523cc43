package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// It shows only if the cut causes no long election, which is so in three tries of four.
func TestACutOfUnderASecondLetsNoEndOvertakeTheNextOrder(t *testing.T) {
	bugtest.Open(t, "it has left fast trip")
	try := func(t *testing.T, c *twoAPIs) {
		c.must("PUT", redFlag, between(0, 10*time.Second))
		zone := c.agents()
		for r := range c.plan.Zones[0].Relays {
			zone = append(zone, node.Relay(0, r))
		}
		time.AfterFunc(700*time.Millisecond, c.network.cut(zone...))
		require.Equal(t, control.NotCertified, c.call("PUT", "/v1/orders/next?wait=200ms", fastTrip).code)
		c.without(node.Operator(0), node.Operator(1))
		c.throughout(25*time.Second, "it has left fast trip", c.tripsFast)
	}
	for tries := 0; tries < 30 && !t.Failed(); tries++ {
		t.Run("in turn", func(t *testing.T) { t.Run("cut", func(t *testing.T) { withTwoAPIs(t, try) }) })
	}
}
