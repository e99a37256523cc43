package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
)

func TestAHoldCallsBackOnlyAnOrderThatRanOutDuringTheIsland(t *testing.T) {
	t.Parallel()
	for name, during := range map[string]bool{"during": true, "before": false} {
		t.Run(name, func(t *testing.T) {
			onFireDay(t, func(t *testing.T, c *cluster) {
				island := "/v1/islands/" + c.switchOf(plan.Island) + longWait
				c.must("PUT", redFlag, between(0, 10*time.Second))
				if !during {
					time.Sleep(15 * time.Second)
				}
				c.must("PUT", island+"&already=true", "")
				time.Sleep(15 * time.Second)
				c.without(c.leader())
				c.must("PUT", c.zone+"/hold"+longWait, "")
				c.must("DELETE", island, "")
				time.Sleep(5 * time.Second)
				require.Equal(t, during, c.tripsFast())
			})
		})
	}
}

func TestAFullLogTakesTheNextOrderWithTheCancellingThatMakesRoom(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, fastTrip)
		tomorrow := fmt.Sprintf(`{"at": %q, %s`, time.Now().Add(time.Hour).Format(time.RFC3339), c.firstOnly()[1:])
		for i := range ledger.MostOrders - 1 {
			c.must("PUT", fmt.Sprint("/v1/orders/job-", i, longWait), tomorrow)
		}
		defer c.watchReclosing()()
		require.Equal(t, control.NotFinished, c.call("PUT", dailyOrder, fastTrip).code)
		c.must("DELETE", redFlag, "")
		time.Sleep(3 * time.Second)
	})
}

func TestACancellingSucceedsWhereTheOtherFastTripIsOutOfReach(t *testing.T) {
	plannedOnLTE(t, withNoDirectCrossing, func(t *testing.T, c *cluster, _ *network) {
		c.must("PUT", redFlag, fastTrip)
		c.call("PUT", "/v1/orders/head", `{"mode": "fast-trip-head"}`)
		require.Contains(t, string(c.must("DELETE", redFlag, "")), "it stays in fast-trip,")
	})
}

func TestACancellingSucceedsThoughTheOrderThatIsLeftFallsShort(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := weakened(t, w, onlyStopsReclosing)
		for _, path := range []string{redFlag, dailyOrder} {
			require.Equal(t, control.FallsShort, c.call("PUT", path, fastTrip).code)
		}
		require.Contains(t, string(c.must("DELETE", redFlag, "")), "its fuse is too slow")
	})
}
