package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// orderers are those whom the history, and then the zone's picture, name for an order with no ID.
func (c *cluster) orderers() (names []string) {
	period := c.periodAt(amid())
	require.Equal(c.t, plan.FastTrip, period.Ordered)
	for _, order := range period.Orders {
		if order.ID == "" {
			names = append(names, order.Given.By)
		}
	}
	for _, order := range decoded[control.Zone](c, "GET", c.zone, "").ModeOrders {
		names = append(names, order.By)
	}
	return names
}

func (c *cluster) orderAs(name, body string) {
	c.must("PUT", c.zone+"/mode"+longWait+"&by="+name, body)
	time.Sleep(2 * time.Second)
}

func TestARestoreKeepsWhoOrderedAMode(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.orderAs("Ada", fastTrip)
		for range 2 {
			c.archive()(nobody)
			c.beginRestored()
			require.Equal(t, []string{"Ada", "Ada"}, c.orderers())
			require.NotContains(t, string(c.must("GET", "/v1/events", "")), "fast-trip is ordered", "nobody has ordered it again")
			require.Contains(t, string(c.must("GET", c.zone, "")), "a later order may have been lost")
		}
	})
}

func TestAnAPITellsANewLogWhoOrderedItsMode(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.orderAs("Ada", fastTrip)
		c.loseLog(0)
		c.beginRestored()
		require.Equal(t, []string{"Ada", "Ada"}, c.orderers())
	})
}

func TestAnOrderThatEndedAfterItsBackupNamesNobodyLater(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.orderAs("Cy", fastTrip)
		restore := c.archive()
		c.orderAs("Bo", normal)
		restore(nobody)
		c.beginRestored()
		amid()
		c.must("PUT", redFlag, c.firstOnly())
		require.Empty(t, c.orderers())
		c.orderAs("Di", fastTrip)
		require.Equal(t, []string{"Di", "Di"}, c.orderers())
	})
}
