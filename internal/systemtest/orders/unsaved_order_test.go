package orders_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// The cancelling of an id that no zone has gets 404, but is logged. An order of the same person's that waits at a cut-off API is then given up.
func TestACancellingEndsAnOrderThatOnlyACutOffAPIHas(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		heal := c.Network.Cut(rig.Operator)
		require.Equal(t, reply.NotCertified, c.Keyed(0, "give", "PUT", rig.HastyRedFlag, rig.FastTrip))
		c.Keyed(1, "end", "DELETE", rig.RedFlag, "")
		heal()
		time.Sleep(5 * time.Second)
		require.Empty(t, c.StandingOrders(), "the order outlasts its cancelling")
		require.Equal(t, reply.NotFound, c.Keyed(0, "end again", "DELETE", rig.RedFlag, ""))
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
	})
}

func TestCancellingAnOverdueOrderByNameSparesTheNext(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		c.Must("PUT", rig.RedFlag, rig.Between(0, 4*time.Second))
		c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "")
		given := c.StandingOrders()[0].GivenAt
		time.Sleep(8 * time.Second)
		heal := c.Network.Cut(rig.Operator)
		require.Equal(t, reply.NotCertified, c.Keyed(0, "next", "PUT", rig.HastyRedFlag, rig.FastTrip))
		require.Empty(t, c.Keyed(1, "end", "DELETE", rig.RedFlag+"&despite_holds=true&given_at="+given.Format(time.RFC3339), ""))
		heal()
		c.Await("the next order", c.TripsFast)
	})
}

func TestNoClockOfAnAPISaysWhetherAnOrderOutlastsACancelling(t *testing.T) {
	t.Parallel()
	for _, each := range []struct {
		ahead    time.Duration
		restarts bool
	}{{time.Hour, false}, {time.Hour, true}, {-time.Hour, false}} {
		t.Run(fmt.Sprint(each), func(t *testing.T) {
			rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
				heal := c.Network.Cut(rig.Operator)
				c.Network.Ahead.Store(rig.Operator, each.ahead)
				if each.restarts {
					reboot(c, rig.Operator)
				}
				givenLast := each.ahead < 0
				for _, gives := range []bool{!givenLast, givenLast} {
					time.Sleep(time.Second)
					if gives {
						require.Equal(t, reply.NotCertified, c.Keyed(0, "waits", "PUT", rig.HastyRedFlag, rig.FastTrip))
						continue
					}
					require.Empty(t, c.Keyed(1, "give", "PUT", rig.RedFlag, rig.FastTrip))
					require.Empty(t, c.Keyed(1, "end", "DELETE", rig.RedFlag, ""))
				}
				heal()
				time.Sleep(10 * time.Second)
				require.Equal(t, givenLast, c.TripsFast())
			})
		})
	}
}

func TestAnOrderThatWasGivenWithNoLeaderIsKeptByTheFirstZoneToHaveOne(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		listed, keeper := c.Without(c.Agents()...), c.Without(node.Agents(c.Plan.Zones[1])...)
		require.Equal(t, reply.NotCertified, c.Call("PUT", rig.HastyRedFlag, c.FirstOnly()).Code)
		keeper()
		time.Sleep(6 * time.Second)
		c.Without(rig.Operator)()
		listed()
		c.Await("fast trip", c.TripsFast)
	})
}

func TestAClockThatIsMendedInACutLetsNoOrderOutlastACancelling(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		heal := c.Network.Cut(rig.Operator)
		reboot(c, rig.Operator)
		c.Network.Ahead.Store(rig.Operator, time.Hour)
		require.Equal(t, reply.NotCertified, c.Keyed(0, "waits", "PUT", rig.HastyRedFlag, rig.FastTrip))
		c.Network.Ahead.Delete(rig.Operator)
		require.Empty(t, c.Keyed(1, "give", "PUT", rig.RedFlag, rig.FastTrip))
		require.Empty(t, c.Keyed(1, "end", "DELETE", rig.RedFlag, ""))
		heal()
		time.Sleep(5 * time.Second)
		require.False(t, c.TripsFast())
	})
}
