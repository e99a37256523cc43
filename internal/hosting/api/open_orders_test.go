package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestACancellingThatTheLogsForgetEndsAnOrderAtACutOffAPI(t *testing.T) {
	bugtest.Open(t, "the order outlasts its cancelling")
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		heal := c.network.cut(operator)
		c.keyed(0, "give", "PUT", hastyRedFlag, fastTrip)
		c.keyed(1, "end", "DELETE", redFlag, "")
		for i := range 17 {
			c.call("DELETE", fmt.Sprint("/v1/orders/other-", i), "")
		}
		heal()
		time.Sleep(5 * time.Second)
		require.Empty(t, c.standingOrders(), "the order outlasts its cancelling")
	})
}

func TestAnOldRepeatReplacesNoStatusFromBeforeARestart(t *testing.T) {
	bugtest.Open(t, "the old status is taken")
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		old := c.givenNow("PUT", c.site+"/status", output(0.2))
		time.Sleep(3 * time.Second)
		c.must("PUT", c.site+"/status", output(0.9))
		c.reboot(node.Site(0))
		time.Sleep(time.Second)
		require.NotEmpty(t, old(1), "the old status is taken")
	})
}

func TestAForgottenRepeatWithNoDateLiftsNoHoldAtAnotherAPI(t *testing.T) {
	bugtest.Open(t, "the newer hold is lifted")
	repeatAForgottenRelease(t, 0)
}

func TestAFastTripGivesWayToNoRecloseWithoutReclosing(t *testing.T) {
	bugtest.Open(t, "no reclosing")
	withBoth := func() (*grid.Grid, *plan.Plan) {
		return withAnotherHead("testdata/fire.toml", func(_ *plan.Zone, mode *plan.Mode, ends []plan.Group) {
			mode.Name, mode.SideSteps, mode.Moves = plan.NoReclose, nil, []plan.Move{{To: ends[0]}}
		})
	}
	plannedOnLTE(t, withBoth, func(_ *testing.T, c *cluster, _ *network) {
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		c.call("PUT", c.zone+"/mode?wait=200ms", `{"mode": "no-reclose"}`)
		c.throughout(10*time.Second, "no reclosing", func() bool { return !c.plan.Zones[0].Relays[0].Settings(c.groups()[0]).Recloses() })
	})
}

func TestAnOrderEndsWithNoAPIThoughItsZoneHasBeenWithoutALeader(t *testing.T) {
	bugtest.Open(t, "the order is overdue")
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, between(0, 15*time.Second))
		c.without(operator)
		c.without(c.agents()...)()
		time.Sleep(25 * time.Second)
		require.True(t, c.onLadders(), "the order is overdue")
	})
}
