package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
)

// If an order times out at an API that does not hear some zone, `ctl` repeats it at another that does.
//
//reference:requests The sequence of orders
func TestAClientGoesToTheAPIThatHearsItsZone(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		c.sever(c.network, operator, c.agents()...)
		require.Empty(t, c.giveRedFlag().through(c.client(c.urls[:]...)))
		require.Empty(t, order{"PUT", c.zone + "/hold", nil}.through(c.client(c.urls[:]...)))
		require.True(t, c.tripsFast() && *c.shown().Held)
	})
}

// Each person, and each machine that uses the shared token, has a queue of its own for holds. So a flood from one gets no other refused.
//
//reference:requests Load
func TestOneClientsFloodGetsNoCrewsHoldRefused(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := runningModes(t, n)
		crew := c.hire("ada", users.Operator, "*")
		n.spoil(5*time.Millisecond, 6*time.Millisecond, 0)
		c.flood(300, "DELETE", func(i int) string { return fmt.Sprint(c.zone, "/hold", longWait, "&by=script-", i) }, func() {
			crew.must("PUT", c.zone+"/hold"+longWait, "")
		})
	})
}
