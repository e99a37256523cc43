package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestACancellingThatTheLogsForgetEndsAnOrderAtACutOffAPI(t *testing.T) {
	bugtest.Open(t, "the order outlasts its cancelling")
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		heal := c.network.cut(operator)
		c.keyed(0, "give", "PUT", hastyRedFlag, fastTrip)
		c.keyed(1, "end", "DELETE", redFlag, "")
		for i := range 17 {
			c.call("DELETE", fmt.Sprint("/v1/orders/other-", i), "")
		}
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
