package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// The cancelling of an id that no zone has gets 404, but is logged. An order of the same person's that waits at a cut-off API is then given up.
//
//reference:operations Standing orders
func TestACancellingEndsAnOrderThatOnlyACutOffAPIHas(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		heal := c.network.cut(operator)
		require.Equal(t, control.NotCertified, c.keyed(0, "give", "PUT", hastyRedFlag, fastTrip))
		c.keyed(1, "end", "DELETE", redFlag, "")
		heal()
		time.Sleep(5 * time.Second)
		require.Empty(t, c.standingOrders(), "the order outlasts its cancelling")
		require.Equal(t, control.NotFound, c.keyed(0, "end again", "DELETE", redFlag, ""))
		c.must("PUT", redFlag, fastTrip)
	})
}

func TestCancellingAnOverdueOrderByNameSparesTheNext(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		c.must("PUT", redFlag, between(0, 4*time.Second))
		c.must("PUT", c.zone+"/hold"+longWait, "")
		given := c.standingOrders()[0].GivenAt
		time.Sleep(8 * time.Second)
		heal := c.network.cut(operator)
		require.Equal(t, control.NotCertified, c.keyed(0, "next", "PUT", hastyRedFlag, fastTrip))
		require.Empty(t, c.keyed(1, "end", "DELETE", redFlag+"&given_at="+given.Format(time.RFC3339), ""))
		heal()
		c.await("the next order", c.tripsFast)
	})
}

func TestNoClockOfAnAPISaysWhetherAnOrderOutlastsACancelling(t *testing.T) {
	t.Parallel()
	for _, each := range []struct {
		ahead    time.Duration
		restarts bool
	}{{time.Hour, false}, {time.Hour, true}, {-time.Hour, false}} {
		t.Run(fmt.Sprint(each), func(t *testing.T) {
			withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
				heal := c.network.cut(operator)
				c.network.ahead.Store(operator, each.ahead)
				if each.restarts {
					c.reboot(operator)
				}
				givenLast := each.ahead < 0
				for _, gives := range []bool{!givenLast, givenLast} {
					time.Sleep(time.Second)
					if gives {
						require.Equal(t, control.NotCertified, c.keyed(0, "waits", "PUT", hastyRedFlag, fastTrip))
						continue
					}
					require.Empty(t, c.keyed(1, "give", "PUT", redFlag, fastTrip))
					require.Empty(t, c.keyed(1, "end", "DELETE", redFlag, ""))
				}
				heal()
				time.Sleep(10 * time.Second)
				require.Equal(t, givenLast, c.tripsFast())
			})
		})
	}
}

func TestAnOrderThatWasGivenWithNoLeaderIsKeptByTheFirstZoneToHaveOne(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		listed, keeper := c.without(c.agents()...), c.without(node.Agents(c.plan.Zones[1])...)
		require.Equal(t, control.NotCertified, c.call("PUT", hastyRedFlag, c.firstOnly()).code)
		keeper()
		time.Sleep(6 * time.Second)
		c.without(operator)()
		listed()
		c.await("fast trip", c.tripsFast)
	})
}

func TestAClockThatIsMendedInACutLetsNoOrderOutlastACancelling(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		heal := c.network.cut(operator)
		c.reboot(operator)
		c.network.ahead.Store(operator, time.Hour)
		require.Equal(t, control.NotCertified, c.keyed(0, "waits", "PUT", hastyRedFlag, fastTrip))
		c.network.ahead.Delete(operator)
		require.Empty(t, c.keyed(1, "give", "PUT", redFlag, fastTrip))
		require.Empty(t, c.keyed(1, "end", "DELETE", redFlag, ""))
		heal()
		time.Sleep(5 * time.Second)
		require.False(t, c.tripsFast())
	})
}
