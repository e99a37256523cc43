package orders_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// orderers are those whom the history, and then the zone's picture, name for an order with no ID.
func orderers(c *rig.Cluster) (names []string) {
	period := c.PeriodAt(rig.Amid())
	require.Equal(c.T, plan.FastTrip, period.Ordered)
	for _, order := range period.Orders {
		if order.ID == "" {
			names = append(names, order.Given.By)
		}
	}
	for _, order := range rig.Decoded[describe.Zone](c, "GET", c.Zone, "").ModeOrders {
		names = append(names, order.By)
	}
	return names
}

func orderAs(c *rig.Cluster, name, body string) {
	c.Must("PUT", c.Zone+"/mode"+rig.LongWait+"&by="+name, body)
	time.Sleep(2 * time.Second)
}

func TestARestoreKeepsWhoOrderedAMode(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		orderAs(c, "Ada", rig.FastTrip)
		for range 2 {
			c.Archive()(rig.Nobody)
			c.BeginRestored()
			require.Equal(t, []string{"Ada", "Ada"}, orderers(c))
			require.NotContains(t, string(c.Must("GET", "/v1/events", "")), "fast-trip is ordered", "nobody has ordered it again")
			require.Contains(t, string(c.Must("GET", c.Zone, "")), "a later order may have been lost")
		}
	})
}

func TestAnAPITellsANewLogWhoOrderedItsMode(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		orderAs(c, "Ada", rig.FastTrip)
		c.LoseLog(0)
		c.BeginRestored()
		require.Equal(t, []string{"Ada", "Ada"}, orderers(c))
	})
}

func TestAnOrderThatEndedAfterItsBackupNamesNobodyLater(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		orderAs(c, "Cy", rig.FastTrip)
		restore := c.Archive()
		orderAs(c, "Bo", rig.Normal)
		restore(rig.Nobody)
		c.BeginRestored()
		rig.Amid()
		c.Must("PUT", rig.RedFlag, c.FirstOnly())
		require.Empty(t, orderers(c))
		orderAs(c, "Di", rig.FastTrip)
		require.Equal(t, []string{"Di", "Di"}, orderers(c))
	})
}
