package orders_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/standing"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestNoEndOvertakesTheOrderThatReplacesIt(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]func(c *rig.Cluster) (end func()){
		"a cancelling": func(c *rig.Cluster) func() {
			c.Must("PUT", rig.RedFlag, rig.FastTrip)
			return func() { c.Must("DELETE", rig.RedFlag, "") }
		},
		"an order with no id": func(c *rig.Cluster) func() {
			c.Must("PUT", "/v1/mode"+rig.LongWait, rig.FastTrip)
			return func() { c.Call("PUT", c.Zone+"/mode"+rig.LongWait, rig.Normal) }
		},
		"a release": func(c *rig.Cluster) func() {
			c.Must("PUT", rig.RedFlag, rig.Between(0, 10*time.Second))
			c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "")
			return func() { c.Must("DELETE", c.Zone+"/hold"+rig.LongWait, "") }
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
				end := first(c)
				defer c.WatchReclosing()()
				mend := c.Without(c.Agents()[:2]...)
				require.Equal(t, reply.NotCertified, c.Call("PUT", rig.DailyOrder, rig.FastTrip).Code)
				time.Sleep(10 * time.Second)
				mend()
				c.Await("a leader", func() bool { return len(rig.Decoded[standing.StandingOrders](c, "GET", "/v1/orders", "").Unheard) == 0 })
				end()
				time.Sleep(3 * time.Second)
			})
		})
	}
}

// If a zone may have missed orders in a second or more with no leader, an end time restores no reclosing until an API has passed
// them on. That API must hear most zones, and waits 10 s for any others. The order is overdue until then, and can be cancelled.
func TestAZoneThatHadNoLeaderEndsNoFastTripUntilItKnowsWhatItMissed(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, rig.Between(0, 10*time.Second))
		defer c.WatchReclosing()()
		mend := c.Without(c.Agents()...)
		require.Equal(t, reply.NotCertified, c.Call("PUT", rig.DailyOrder, rig.FastTrip).Code)
		restart := c.Without(rig.Operator)
		mend()
		time.Sleep(20 * time.Second)
		keeper := c.Without(node.Agent(1, 0), node.Agent(1, 1))
		restart()
		time.Sleep(15 * time.Second)
		require.NotEmpty(t, c.StandingOrders())
		require.Contains(t, c.StandingOrders()[0].Unmet[0].Why, "has been without a leader")
		keeper()
		c.Await("the first order's end", func() bool {
			orders := c.StandingOrders()
			return len(orders) == 1 && orders[0].ID == "daily" && orders[0].State == describe.OrderMet
		})
	})
}

func TestACancellingInAnotherZonesLogWaitsForLostLogToBeReleased(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		restore := c.Archive()
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		c.Must("DELETE", rig.RedFlag, "")
		restore(func(id node.ID) bool { return id.Role() == node.RoleAgent && id.Zone() == 1 })
		c.BeginRestored()
		c.Throughout(10*time.Second, "fast trip, which the lost order asked for", c.TripsFast)
		require.Contains(t, c.StandingOrders()[0].Unmet[0].Why, "lost-log")
		c.Must("DELETE", c.Zone+"/hold?wait=30s&id=lost-log", "")
		c.Await("normal", c.OnLadders)
	})
}

func TestAnOrderThatWaitsForRoomIsPassedOnThoughManyEndAtOnce(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		brief := c.FirstFor(20 * time.Second)
		for i := range ledger.MostOrders {
			c.Must("PUT", fmt.Sprint("/v1/orders/job-", i, rig.LongWait), brief)
		}
		time.Sleep(time.Second)
		require.Equal(t, reply.NotFinished, c.Call("PUT", rig.DailyOrder, rig.FastTrip).Code)
		time.Sleep(25 * time.Second)
		require.Len(t, c.StandingOrders(), 1)
		require.Equal(t, describe.OrderMet, c.StandingOrders()[0].State)
	})
}

func TestTwoQuickElectionsDoNotPutATimedEndOff(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, rig.Between(0, 20*time.Second))
		time.Sleep(2 * time.Second)
		first := c.Leader()
		c.Without(first)()
		c.Await("another leader", func() bool { return c.Leader() != first })
		time.Sleep(200 * time.Millisecond)
		second := c.Leader()
		c.Without(rig.Operator)
		c.Without(second)()
		c.Await("the order's end, with no API", c.OnLadders)
	})
}
