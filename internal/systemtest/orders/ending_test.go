package orders_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAnOperatorCannotCancelAnothersOrderThatHasRunOut(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		ada, bob := c.Hire("ada", users.Operator, "*"), c.Hire("bob", users.Operator, "*")
		ada.Must("PUT", rig.DailyOrder, c.FirstFor(10*time.Second))
		ada.Must("PUT", c.Zone+"/hold"+rig.LongWait, "")
		time.Sleep(12 * time.Second)
		mend := c.Without(c.Agents()[:2]...)
		c.Without(rig.Operator)()
		bob.URL = c.URL
		require.Equal(t, reply.AnothersOrder, bob.Call("DELETE", rig.DailyOrder, "").Code)
		mend()
		c.Throughout(10*time.Second, "fast trip", c.TripsFast)
	})
}

// What was given with no name belongs to the shared token, so a person needs `--anyones` to end it. A supervisor releases
// `lost-log` without that.
func TestAnOperatorEndsNothingThatHasNoName(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		bob, sue := c.Hire("bob", users.Operator, "*"), c.Hire("sue", users.Supervisor, "*")
		for path, body := range map[string]string{c.Zone + "/hold?id=job": "", rig.DailyOrder: rig.FastTrip} {
			c.Must("PUT", path, body)
			require.Contains(t, bob.TurnedDown("DELETE", path, "").Message, "another person's")
			c.Must("DELETE", path+"&by=desk", "")
		}
		c.LoseLog(0)
		c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
		bob.Forbids("DELETE", c.Zone+"/hold?id=lost-log", "")
		require.False(t, rig.Decoded[control.Holding](sue, "DELETE", c.Zone+"/hold?id=lost-log", "").Held)
	})
}

// An id can be given again while its last order is overdue somewhere. A cancelling then ends only the new order, and names what
// still stands. To cancel the old one, pass its `given_at` to `ctl cancel --given-at`.
func TestCancellingAReusedIDLeavesTheOrderThatGuardsACrew(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.DailyOrder, c.FirstFor(10*time.Second))
		c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "")
		time.Sleep(12 * time.Second)
		c.Must("PUT", rig.DailyOrder, rig.SecondOnly) // one that listed the held feeder would let the first end
		require.Contains(t, rig.Decoded[reply.Ordering](c, "DELETE", rig.DailyOrder, "").Message, "STILL STANDS on "+c.Plan.Zones[0].Name)
		require.Equal(t, reply.WhichOrder, c.Call("DELETE", rig.DailyOrder, "").Code)
		c.Throughout(3*time.Second, "fast trip", c.TripsFast)
		require.False(t, c.IsIn("F2", plan.FastTrip))

		c.Must("PUT", rig.DailyOrder, rig.SecondOnly)
		c.Must("DELETE", rig.DailyOrder+"&despite_holds=true&given_at="+c.StandingOrders()[0].GivenAt.Format(time.RFC3339), "")
		require.True(t, c.OnLadders())
		c.Throughout(3*time.Second, "the new order", func() bool { return c.IsIn("F2", plan.FastTrip) })
	})
}

func TestCancellingAnIDThatWasReusedOnAHeldFeederRestoresNoReclosing(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.DailyOrder, c.FirstFor(10*time.Second))
		c.Must("PUT", c.Zone+crewsHold, "")
		time.Sleep(12 * time.Second)
		c.Must("PUT", rig.DailyOrder, rig.FastTrip)
		for range 2 {
			require.Contains(t, c.TurnedDown("DELETE", rig.DailyOrder, "").Message, heldByCy)
			c.Throughout(3*time.Second, "fast trip", c.TripsFast)
		}
		require.False(t, c.IsIn("F2", plan.FastTrip))
		require.Len(t, c.StandingOrders(), 1)
		c.Must("DELETE", c.Zone+crewsHold, "")
		c.Await("normal", c.OnLadders)
	})
}

func TestAnUnfinishedCancellingHasNoBearingOnAnothersOrderOfItsID(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		ada, bob, sue := c.Hire("ada", users.Operator, "*"), c.Hire("bob", users.Operator, "F2"), c.Hire("sue", users.Supervisor, "*")
		ada.Must("PUT", rig.DailyOrder, c.FirstOnly())
		c.Without(c.Agents()[:2]...)
		require.Equal(t, reply.NotCertified, ada.Call("DELETE", rig.DailyOrder, "").Code)
		bob.Must("PUT", rig.DailyOrder, rig.SecondOnly)
		require.Equal(t, reply.AnothersOrder, sue.Call("DELETE", rig.DailyOrder, "").Code)
		bob.Must("DELETE", rig.DailyOrder, "")
		require.False(t, c.IsIn("F2", plan.FastTrip))
	})
}

func TestCancellingAReusedIDJustTooLateLeavesTheOrderThatGuardsACrew(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.DailyOrder, c.FirstFor(10*time.Second))
		c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "")
		time.Sleep(12 * time.Second)
		c.Must("PUT", rig.DailyOrder, fmt.Sprintf(`{"mode": "fast-trip", "zones": ["F2"], "until": %q}`, time.Now().Add(5*time.Second).Format(time.RFC3339)))
		time.Sleep(6 * time.Second)
		require.Equal(t, reply.WhichOrder, c.Call("DELETE", rig.DailyOrder, "").Code)
		require.True(t, c.TripsFast())
	})
}

func TestTwoOrdersWithOneIDFromOneSecondCanBothBeCancelled(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "")
		c.Sever(c.Network, node.Operator(0), node.Agents(c.Plan.Zones[1])...)
		heal := c.Sever(c.Network, node.Operator(1), c.Agents()...)
		at := time.Now().Add(5 * time.Second).Truncate(time.Second)
		time.Sleep(time.Until(at))
		require.Empty(t, c.Keyed(0, "short", "PUT", rig.DailyOrder, c.FirstFor(10*time.Second)))
		require.Empty(t, c.Keyed(1, "long", "PUT", rig.DailyOrder, rig.SecondOnly))
		heal()
		time.Sleep(15 * time.Second)
		both := rig.DailyOrder + "&given_at=" + at.Format(time.RFC3339)
		require.Contains(t, rig.Decoded[reply.Ordering](c.Cluster, "DELETE", both, "").Message, "STILL STANDS")
		require.True(t, c.TripsFast())
		c.Must("DELETE", both+"&despite_holds=true", "")
		require.Empty(t, c.StandingOrders())
	})
}
