package orders_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAFastTripThatOnlyAHoldKeepsIsNotCalledOrdered(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		c.Must("PUT", c.Zone+crewsHold, "")
		require.Equal(t, reply.NotFinished, c.TurnedDown("PUT", c.Zone+"/mode"+rig.LongWait, rig.Normal).Code)
		period := c.PeriodAt(rig.Amid())
		require.Equal(t, plan.FastTrip, period.Achieved)
		require.Equal(t, plan.Normal, period.Ordered)
		require.Len(t, period.Orders, 1)
		require.Equal(t, plan.Normal, period.Orders[0].Mode, "the history names the order that waits")
		for _, zone := range c.CanStop("yard").Zones {
			require.NotContains(t, zone.Why, "its order for "+plan.FastTrip)
		}
	})
}
