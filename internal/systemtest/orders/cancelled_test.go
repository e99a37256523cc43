package orders_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestARepeatAtACutOffAPIBringsNoCancelledOrderBack(t *testing.T) {
	t.Parallel()
	for _, later := range []time.Duration{0, 5 * time.Second} { // only the header shows that the sooner is a repeat
		t.Run(later.String(), func(t *testing.T) {
			rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
				heal := c.Network.Cut(rig.Operator)
				require.Equal(t, reply.NotCertified, c.Keyed(0, "first", "PUT", rig.HastyRedFlag, rig.FastTrip))
				require.Empty(t, c.Keyed(1, "second", "PUT", rig.RedFlag, rig.FastTrip))
				time.Sleep(200 * time.Millisecond)
				require.Empty(t, c.Keyed(1, "end", "DELETE", rig.RedFlag, ""))
				time.Sleep(later)
				c.Keyed(0, "second", "PUT", rig.HastyRedFlag, rig.FastTrip)
				heal()
				time.Sleep(10 * time.Second)
				require.Empty(t, c.StandingOrders())
				require.True(t, c.OnLadders())
			})
		})
	}
}

func TestARepeatedCancellingAnswersForTheLastOrderOfItsID(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", "/v1/zones/F2"+crewsHold, "")
		for round := range 12 { // each draws its two editions afresh
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			path := fmt.Sprint("/v1/orders/twice-", round, rig.LongWait)
			c.Must("PUT", path, c.FirstOnly())
			c.Must("DELETE", path, "")
			c.Must("PUT", path, rig.SecondOnly)
			for range 2 {
				require.Equal(t, reply.NotFinished, c.Call("DELETE", path, "").Code)
			}
		}
	})
}

func TestAnOrderThatMayHaveOutlastedAForgottenCancellingRaisesAnAlarm(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		heal := c.Network.Cut(rig.Operator)
		c.Keyed(0, "give", "PUT", rig.HastyRedFlag, rig.FastTrip)
		time.Sleep(2 * time.Second)
		require.Equal(t, reply.NotFound, c.Keyed(1, "end", "DELETE", rig.RedFlag, ""))
		for i := range 18 {
			c.Keyed(1, "end", "DELETE", fmt.Sprint("/v1/orders/other-", i), "")
		}
		heal()
		time.Sleep(5 * time.Second)
		for _, c.URL = range c.Urls {
			require.Equal(t, describe.OrderOverdue, c.StandingOrders()[0].State)
			require.True(t, c.Alarmed("give it again if it is still meant"))
		}
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		require.Equal(t, describe.OrderMet, c.StandingOrders()[0].State)
	})
}
