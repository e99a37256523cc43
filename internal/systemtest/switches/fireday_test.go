package switches_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// The first feeder can supply the second from fast trip, and has no groups left to be fed.
const givenInFire, takenInFire = "/v1/transfers/F2-to-F1" + rig.LongWait, "/v1/transfers/F1-to-F2" + rig.LongWait

func TestATieWorksUnderAStandingOrderAndNoDeviceRecloses(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.SwitchesAreHome()
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		stop := c.WatchReclosing()
		defer stop()
		require.Equal(t, reply.TransferDeclined, c.Call("PUT", takenInFire, "").Code)
		c.Must("DELETE", takenInFire, "")

		require.True(t, rig.Decoded[sites.Standing](c, "PUT", givenInFire, "").Permitted)
		name := plan.FireDayName("F2-to-F1")
		for _, zone := range c.Plan.Zones {
			number, _ := zone.ModeNamed(name)
			for r, end := range zone.Ends(number) {
				require.Equal(t, end, c.Relays[node.Relay(zone.Index, r)].Group())
			}
		}
		c.Without(c.Leader())
		time.Sleep(5 * time.Second)
		zone := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
		require.Equal(t, []any{name, plan.FastTrip, describe.OrderUnmet}, []any{*zone.Mode, *zone.OrderedMode, c.StandingOrders()[0].State})

		c.Must("DELETE", givenInFire, "")
		c.Await("the order to be met", func() bool { return c.StandingOrders()[0].State == describe.OrderMet })
		require.True(t, c.TripsFast())

		c.Must("PUT", givenInFire, "")
		c.Must("DELETE", rig.RedFlag, "")
		time.Sleep(3 * time.Second)
		stop()
		c.Must("DELETE", givenInFire, "")
		c.Await("normal", c.OnLadders)
	})
}

// If a fast trip has ended but the feeder has yet to get back to normal, a new hold turns it round, even after a supervisor's override.
func TestAHoldCallsBackAnOrderThatEndedOnATie(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.SwitchesAreHome()
		c.Must("PUT", rig.RedFlag, rig.Between(time.Second, 20*time.Second))
		time.Sleep(5 * time.Second)
		c.Must("PUT", givenInFire, "")
		time.Sleep(20 * time.Second)
		c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "")
		c.Must("DELETE", givenInFire, "")
		c.Await("fast trip", c.TripsFast)
		c.Throughout(3*time.Second, "the crew is guarded", c.TripsFast)
	})
}

func TestASupplierThatReclosesIsRefusedAndOneInFastTripFeedsAnyFeeder(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.SwitchesAreHome()
		c.Must("PUT", "/v1/zones/F2/mode"+rig.LongWait, rig.FastTrip)
		refusal := c.TurnedDown("PUT", givenInFire, "")
		require.Equal(t, reply.TransferDeclined, refusal.Code)
		require.Contains(t, refusal.Message, "order fast trip for both")
		c.Must("DELETE", givenInFire, "")
		c.Must("PUT", "/v1/mode"+rig.LongWait, rig.Normal)

		c.Must("PUT", rig.RedFlag, c.FirstOnly())
		require.True(t, rig.Decoded[sites.Standing](c, "PUT", givenInFire, "").Permitted)
		require.Equal(t, c.InMode(plan.FireDayName("F2-to-F1")), c.Groups())
		require.Equal(t, "F2-to-F1", *rig.Decoded[describe.Zone](c, "GET", "/v1/zones/F2", "").Mode)
	})
}
