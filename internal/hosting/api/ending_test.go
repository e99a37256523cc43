package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	dailyOrder = "/v1/orders/daily?wait=30s"
	secondOnly = `{"mode": "fast-trip", "zones": ["F2"]}`
)

func (c *cluster) firstFor(span time.Duration) string {
	return fmt.Sprintf(`{"mode": "fast-trip", "zones": [%q], "until": %q}`, c.plan.Zones[0].Name, time.Now().Add(span).Format(time.RFC3339))
}

func TestAnOperatorCannotCancelAnothersOrderThatHasRunOut(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		ada, bob := c.hire("ada", users.Operator, "*"), c.hire("bob", users.Operator, "*")
		ada.must("PUT", dailyOrder, c.firstFor(10*time.Second))
		ada.must("PUT", c.zone+"/hold"+longWait, "")
		time.Sleep(12 * time.Second)
		mend := c.without(c.agents()[:2]...)
		c.without(operator)()
		bob.url = c.url
		require.Equal(t, control.AnothersOrder, bob.call("DELETE", dailyOrder, "").code)
		mend()
		c.throughout(10*time.Second, "fast trip", c.tripsFast)
	})
}

// What was given with no name belongs to the shared token, so a person needs `--anyones` to end it. A supervisor releases
// `lost-log` without that.
//
//reference:security Tokens
func TestAnOperatorEndsNothingThatHasNoName(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		bob, sue := c.hire("bob", users.Operator, "*"), c.hire("sue", users.Supervisor, "*")
		for path, body := range map[string]string{c.zone + "/hold?id=job": "", dailyOrder: fastTrip} {
			c.must("PUT", path, body)
			require.Contains(t, bob.turnedDown("DELETE", path, "").Message, "another person's")
			c.must("DELETE", path+"&by=desk", "")
		}
		c.loseLog(0)
		c.must("PUT", "/v1/begin"+longWait, `{"all": true}`)
		bob.forbids("DELETE", c.zone+"/hold?id=lost-log", "")
		require.False(t, decoded[control.Holding](sue, "DELETE", c.zone+"/hold?id=lost-log", "").Held)
	})
}

// An id can be given again while its last order is overdue somewhere. A cancelling then ends only the new order, and names what
// still stands. To cancel the old one, pass its `given_at` to `ctl cancel --given-at`.
//
//reference:operations Standing orders
func TestCancellingAReusedIDLeavesTheOrderThatGuardsACrew(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", dailyOrder, c.firstFor(10*time.Second))
		c.must("PUT", c.zone+"/hold"+longWait, "")
		time.Sleep(12 * time.Second)
		c.must("PUT", dailyOrder, fastTrip)
		require.Contains(t, decoded[control.Ordering](c, "DELETE", dailyOrder, "").Message, "STILL STANDS on "+c.plan.Zones[0].Name)
		require.Equal(t, control.WhichOrder, c.call("DELETE", dailyOrder, "").code)
		c.throughout(3*time.Second, "fast trip", c.tripsFast)
		require.False(t, c.isIn("F2", plan.FastTrip))

		c.must("PUT", dailyOrder, secondOnly)
		c.must("DELETE", dailyOrder+"&given_at="+c.standingOrders()[0].GivenAt.Format(time.RFC3339), "")
		require.True(t, c.onLadders())
		c.throughout(3*time.Second, "the new order", func() bool { return c.isIn("F2", plan.FastTrip) })
	})
}

func TestAnUnfinishedCancellingHasNoBearingOnAnothersOrderOfItsID(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		ada, bob, sue := c.hire("ada", users.Operator, "*"), c.hire("bob", users.Operator, "F2"), c.hire("sue", users.Supervisor, "*")
		ada.must("PUT", dailyOrder, c.firstOnly())
		c.without(c.agents()[:2]...)
		require.Equal(t, control.NotCertified, ada.call("DELETE", dailyOrder, "").code)
		bob.must("PUT", dailyOrder, secondOnly)
		require.Equal(t, control.AnothersOrder, sue.call("DELETE", dailyOrder, "").code)
		bob.must("DELETE", dailyOrder, "")
		require.False(t, c.isIn("F2", plan.FastTrip))
	})
}

func TestCancellingAReusedIDJustTooLateLeavesTheOrderThatGuardsACrew(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", dailyOrder, c.firstFor(10*time.Second))
		c.must("PUT", c.zone+"/hold"+longWait, "")
		time.Sleep(12 * time.Second)
		c.must("PUT", dailyOrder, fmt.Sprintf(`{"mode": "fast-trip", "zones": ["F2"], "until": %q}`, time.Now().Add(5*time.Second).Format(time.RFC3339)))
		time.Sleep(6 * time.Second)
		require.Equal(t, control.WhichOrder, c.call("DELETE", dailyOrder, "").code)
		require.True(t, c.tripsFast())
	})
}

func TestTwoOrdersWithOneIDFromOneSecondCanBothBeCancelled(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		c.must("PUT", c.zone+"/hold"+longWait, "")
		c.sever(c.network, node.Operator(0), node.Agents(c.plan.Zones[1])...)
		heal := c.sever(c.network, node.Operator(1), c.agents()...)
		at := time.Now().Add(5 * time.Second).Truncate(time.Second)
		time.Sleep(time.Until(at))
		require.Empty(t, c.keyed(0, "short", "PUT", dailyOrder, c.firstFor(10*time.Second)))
		require.Empty(t, c.keyed(1, "long", "PUT", dailyOrder, secondOnly))
		heal()
		time.Sleep(15 * time.Second)
		both := dailyOrder + "&given_at=" + at.Format(time.RFC3339)
		require.Contains(t, decoded[control.Ordering](c.cluster, "DELETE", both, "").Message, "STILL STANDS")
		require.True(t, c.tripsFast())
		c.must("DELETE", both, "")
		require.Empty(t, c.standingOrders())
	})
}
