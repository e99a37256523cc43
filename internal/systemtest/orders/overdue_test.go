package orders_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// These orders outlast their end times, on a held feeder or beside failures.

func TestOnAHeldFeederAnOrderEndsOnTimeWhileTheNextStands(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.DeployedOn(t, w, rig.Planned("../testdata/fire.toml"), nil).Run()
		name, at := c.Plan.Zones[0].Name, func(in time.Duration) string { return time.Now().Add(in).Format(time.RFC3339) }
		c.Must("PUT", rig.DailyOrder, fmt.Sprintf(`{"mode": "fast-trip-head", "zones": [%q], "until": %q}`, name, at(10*time.Second)))
		c.Must("PUT", rig.RedFlag, fmt.Sprintf(`{"mode": "fast-trip", "zones": [%q], "at": %q, "until": %q}`, name, at(10*time.Second), at(20*time.Second)))
		c.Must("PUT", c.Zone+crewsHold, "")
		c.Throughout(12*time.Second, "no reclosing", c.HeadTripsOnce)
		require.True(t, c.IsIn(name, plan.FastTrip))
		require.Empty(t, c.Unmet())

		c.Throughout(15*time.Second, "fast trip", c.TripsFast)
		orders := c.StandingOrders()
		require.Len(t, orders, 1, "the last one waits for the crew")
		require.Equal(t, describe.OrderOverdue, orders[0].State)
	})
}

func TestOrdersThatHaveEndedFillNoPlacesOfAHeldFeeder(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", c.Zone+crewsHold, "")
		for day := range ledger.MostOrders + 2 {
			c.Must("PUT", fmt.Sprint("/v1/orders/day-", day, rig.LongWait), c.FirstFor(2*time.Second))
			time.Sleep(2 * time.Second)
		}
		require.True(t, c.TripsFast())
	})
}

func TestAnOrderPastItsEndIsOverdueThoughARelayIsSilent(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, c.FirstFor(3*time.Second))
		c.Must("PUT", c.Zone+crewsHold, "")
		silent, _ := c.FirstMover()
		c.Without(silent)
		time.Sleep(10 * time.Second)
		require.Equal(t, describe.OrderOverdue, c.StandingOrders()[0].State)
	})
}

func TestADistrictsSupervisorMayOverrideAHoldAfterATimedEnd(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		sue, mode := c.Hire("sue", users.Supervisor, c.Plan.Zones[0].Name), c.Zone+"/mode"+rig.LongWait
		c.Must("PUT", rig.RedFlag, rig.Between(0, 5*time.Second))
		c.Must("PUT", c.Zone+crewsHold, "")
		require.Equal(t, reply.ModeRefused, sue.Call("PUT", mode+"&despite_holds=true", rig.Normal).Code, "its time is not up")
		time.Sleep(8 * time.Second)
		require.Equal(t, reply.ModeRefused, sue.Call("PUT", mode, rig.Normal).Code)
		require.True(t, c.TripsFast())
		sue.Must("PUT", mode+"&despite_holds=true", rig.Normal)
		require.True(t, c.OnLadders())
		require.Empty(t, c.StandingOrders())
	})
}

func TestAnEndIsAtMostElevenSecondsLateThoughLeadersComeAndGo(t *testing.T) {
	t.Parallel()
	for survivor := range 3 {
		t.Run(fmt.Sprint(survivor), func(t *testing.T) { endAmidElections(t, survivor) })
	}
}

func endAmidElections(t *testing.T, survivor int) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		end := time.Now().Add(20 * time.Second).Truncate(time.Second)
		c.Must("PUT", rig.RedFlag, c.FirstFor(20*time.Second))
		c.Without(rig.Operator)
		for _, from := range []time.Duration{-3 * time.Second, 4 * time.Second} {
			time.Sleep(time.Until(end.Add(from)))
			mend := c.Without(slices.Delete(c.Agents(), survivor, survivor+1)...)
			time.Sleep(2500 * time.Millisecond)
			require.True(t, c.TripsFast())
			mend()
		}
		time.Sleep(time.Until(end.Add(11 * time.Second)))
		require.True(t, c.OnLadders())
	})
}

// The APIs are witnesses, so agents that restart together wait a second for them.
func TestAnOrderEndsThoughTheAPIsAreLostAsMostAgentsRestart(t *testing.T) {
	t.Parallel()
	for survivor := range 3 {
		t.Run(fmt.Sprint(survivor), func(t *testing.T) {
			rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
				c.Must("PUT", rig.RedFlag, c.FirstFor(10*time.Second))
				time.Sleep(2 * time.Second)
				mend := c.Without(slices.Delete(c.Agents(), survivor, survivor+1)...)
				c.Without(rig.Operator)
				time.Sleep(300 * time.Millisecond)
				mend()
				time.Sleep(10 * time.Second)
				require.True(t, c.OnLadders())
			})
		})
	}
}
