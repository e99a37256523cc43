package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

// A proxy holds an order for normal until its client has given up, and had fast trip confirmed.
func TestAnOrderThatAProxyHeldFollowsNoConfirmedOne(t *testing.T) {
	bugtest.Open(t, "the order that was given up has acted")
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		ticket := c.ticket()
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		c.call("PUT", c.zone+"/mode"+longWait, normal, "Epochrelay-Ticket", ticket)
		require.True(t, c.tripsFast(), "the order that was given up has acted")
	})
}
