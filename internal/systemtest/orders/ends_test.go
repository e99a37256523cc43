package orders_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAHoldCallsBackOnlyAnOrderThatRanOutDuringTheIsland(t *testing.T) {
	t.Parallel()
	for name, during := range map[string]bool{"during": true, "before": false} {
		t.Run(name, func(t *testing.T) {
			rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
				island := "/v1/islands/" + c.SwitchOf(plan.Island) + rig.LongWait
				c.Must("PUT", rig.RedFlag, rig.Between(0, 10*time.Second))
				if !during {
					time.Sleep(15 * time.Second)
				}
				c.Must("PUT", island+"&already=true", "")
				time.Sleep(15 * time.Second)
				c.Without(c.Leader())
				c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "")
				c.Must("DELETE", island, "")
				time.Sleep(5 * time.Second)
				require.Equal(t, during, c.TripsFast())
			})
		})
	}
}

func TestAFullLogTakesTheNextOrderWithTheCancellingThatMakesRoom(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		tomorrow := fmt.Sprintf(`{"at": %q, %s`, time.Now().Add(time.Hour).Format(time.RFC3339), c.FirstOnly()[1:])
		for i := range ledger.MostOrders - 1 {
			c.Must("PUT", fmt.Sprint("/v1/orders/job-", i, rig.LongWait), tomorrow)
		}
		defer c.WatchReclosing()()
		require.Equal(t, reply.NotFinished, c.Call("PUT", rig.DailyOrder, rig.FastTrip).Code)
		c.Must("DELETE", rig.RedFlag, "")
		time.Sleep(3 * time.Second)
	})
}

func TestACancellingSucceedsWhereTheOtherFastTripIsOutOfReach(t *testing.T) {
	rig.PlannedOnLTE(t, rig.WithNoDirectCrossing, func(t *testing.T, c *rig.Cluster, _ *rig.Network) {
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		c.Call("PUT", "/v1/orders/head", `{"mode": "fast-trip-head"}`)
		require.Contains(t, string(c.Must("DELETE", rig.RedFlag, "")), "it stays in fast-trip,")
	})
}

func TestACancellingSucceedsThoughTheOrderThatIsLeftFallsShort(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Weakened(t, w, rig.OnlyStopsReclosing)
		for _, path := range []string{rig.RedFlag, rig.DailyOrder} {
			require.Equal(t, reply.FallsShort, c.Call("PUT", path, rig.FastTrip).Code)
		}
		require.Contains(t, string(c.Must("DELETE", rig.RedFlag, "")), "its fuse is too slow")
	})
}
