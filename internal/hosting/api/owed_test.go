package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestNoEndOvertakesTheOrderThatReplacesIt(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]func(c *cluster) (end func()){
		"a cancelling": func(c *cluster) func() {
			c.must("PUT", redFlag, fastTrip)
			return func() { c.must("DELETE", redFlag, "") }
		},
		"an order with no id": func(c *cluster) func() {
			c.must("PUT", "/v1/mode"+longWait, fastTrip)
			return func() { c.call("PUT", c.zone+"/mode"+longWait, normal) }
		},
		"a release": func(c *cluster) func() {
			c.must("PUT", redFlag, between(0, 10*time.Second))
			c.must("PUT", c.zone+"/hold"+longWait, "")
			return func() { c.must("DELETE", c.zone+"/hold"+longWait, "") }
		},
	} {
		t.Run(name, func(t *testing.T) {
			onFireDay(t, func(t *testing.T, c *cluster) {
				end := first(c)
				defer c.watchReclosing()()
				mend := c.without(c.agents()[:2]...)
				require.Equal(t, control.NotCertified, c.call("PUT", dailyOrder, fastTrip).code)
				time.Sleep(10 * time.Second)
				mend()
				c.await("a leader", func() bool { return len(decoded[control.StandingOrders](c, "GET", "/v1/orders", "").Unheard) == 0 })
				end()
				time.Sleep(3 * time.Second)
			})
		})
	}
}

// If a zone may have missed orders in a second or more with no leader, an end time restores no reclosing until an API has passed
// them on. That API must hear most zones, and waits 10 s for any others. The order is overdue until then, and can be cancelled.
//
//reference:operations Standing orders
func TestAZoneThatHadNoLeaderEndsNoFastTripUntilItKnowsWhatItMissed(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, between(0, 10*time.Second))
		defer c.watchReclosing()()
		mend := c.without(c.agents()...)
		require.Equal(t, control.NotCertified, c.call("PUT", dailyOrder, fastTrip).code)
		restart := c.without(operator)
		mend()
		time.Sleep(20 * time.Second)
		keeper := c.without(node.Agent(1, 0), node.Agent(1, 1))
		restart()
		time.Sleep(15 * time.Second)
		require.NotEmpty(t, c.standingOrders())
		require.Contains(t, c.standingOrders()[0].Unmet[0].Why, "has been without a leader")
		keeper()
		c.await("the first order's end", func() bool {
			orders := c.standingOrders()
			return len(orders) == 1 && orders[0].ID == "daily" && orders[0].State == control.OrderMet
		})
	})
}

func TestACancellingInAnotherZonesLogWaitsForLostLogToBeReleased(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, fastTrip)
		restore := c.archive()
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		c.must("DELETE", redFlag, "")
		restore(func(id node.ID) bool { return id.Role() == node.RoleAgent && id.Zone() == 1 })
		c.beginRestored()
		c.throughout(10*time.Second, "fast trip, which the lost order asked for", c.tripsFast)
		require.Contains(t, c.standingOrders()[0].Unmet[0].Why, "lost-log")
		c.must("DELETE", c.zone+"/hold?wait=30s&id=lost-log", "")
		c.await("normal", c.onLadders)
	})
}

func TestAnOrderThatWaitsForRoomIsPassedOnThoughManyEndAtOnce(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		brief := c.firstFor(20 * time.Second)
		for i := range ledger.MostOrders {
			c.must("PUT", fmt.Sprint("/v1/orders/job-", i, longWait), brief)
		}
		time.Sleep(time.Second)
		require.Equal(t, control.NotFinished, c.call("PUT", dailyOrder, fastTrip).code)
		time.Sleep(25 * time.Second)
		require.Len(t, c.standingOrders(), 1)
		require.Equal(t, control.OrderMet, c.standingOrders()[0].State)
	})
}
