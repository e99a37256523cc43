package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
)

func TestACancellingEndsAnOrderThatOnlyACutOffAPIHas(t *testing.T) {
	bugtest.Open(t, "the order outlasts its cancelling")
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		heal := c.network.cut(operator)
		require.Equal(t, control.NotCertified, c.keyed(0, "give", "PUT", hastyRedFlag, fastTrip))
		c.keyed(1, "end", "DELETE", redFlag, "")
		heal()
		time.Sleep(5 * time.Second)
		require.Empty(t, c.standingOrders(), "the order outlasts its cancelling")
	})
}

func TestAnOrderEndsWithNoAPIThoughItsWholeZoneHasRestarted(t *testing.T) {
	bugtest.Open(t, "the order is overdue")
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, between(0, 15*time.Second))
		c.without(operator)
		c.without(append(c.agents(), c.firstRelays()...)...)()
		time.Sleep(25 * time.Second)
		require.True(t, c.onLadders(), "the order is overdue")
	})
}
