package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// While a feeder is stale, the outstation looks every 3 s for an API that hears more feeders, and goes over to it.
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
