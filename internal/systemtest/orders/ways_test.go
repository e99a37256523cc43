package orders_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// everyWayThroughNormal runs a test on a held feeder whose head does not reclose, but would on the way to fast trip.
func everyWayThroughNormal(t *testing.T, test func(*testing.T, *rig.Cluster)) {
	t.Parallel()
	for mode, utility := range map[string]func() (*grid.Grid, *plan.Plan){rig.OwnMode: rig.WithOwnMode, plan.NoReclose: rig.WithNoRecloseToo} {
		t.Run(mode, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.DeployedOn(t, w, utility, nil).Run()
				c.Call("PUT", c.Zone+"/mode"+rig.LongWait, `{"mode": "`+mode+`"}`)
				require.True(t, c.HeadTripsOnce())
				c.Must("PUT", c.Zone+crewsHold, "")
				c.Turn(node.Relay(0, 0), "slow 100ms")
				test(t, c)
			})
		})
	}
}

func TestAHeldFeederWaitsForAFastTripWhoseWayRecloses(t *testing.T) {
	everyWayThroughNormal(t, func(t *testing.T, c *rig.Cluster) {
		require.Contains(t, string(c.Must("GET", c.Zone+"/mode?mode=fast-trip", "")), heldByCy)
		before := c.Groups()
		refusal := c.TurnedDown("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		require.Equal(t, reply.NotFinished, refusal.Code)
		require.Contains(t, refusal.Message, heldByCy)
		c.Without(c.Agents()...)()
		c.Throughout(10*time.Second, "no reclosing", c.HeadTripsOnce)
		require.Equal(t, before, c.Groups())
		require.True(t, c.Alarmed("fast-trip is ordered, but the feeder is "+heldByCy))
		c.Must("DELETE", c.Zone+crewsHold, "")
		c.Await("fast trip", c.TripsFast)
	})
}

func TestAScheduledFastTripRestoresNoReclosingOnItsWay(t *testing.T) {
	everyWayThroughNormal(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, rig.Between(3*time.Second, time.Hour))
		c.Throughout(10*time.Second, "no reclosing", c.HeadTripsOnce)
		require.True(t, c.Alarmed(heldByCy))
	})
}

func TestASupervisorMayOverrideTheHoldsThatKeepAFastTripWaiting(t *testing.T) {
	everyWayThroughNormal(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait+"&despite_holds=true", rig.FastTrip)
		require.True(t, c.TripsFast())
	})
}

func TestAHoldDelaysNoChangeBetweenFastTrips(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.DeployedOn(t, w, rig.Planned("../testdata/fire.toml"), nil).Run()
		c.Must("PUT", c.Zone+crewsHold, "")
		for _, mode := range []string{plan.HeadAlone, plan.FastTrip, plan.HeadAlone} {
			c.Must("PUT", c.Zone+"/mode"+rig.LongWait, `{"mode": "`+mode+`"}`)
		}
	})
}

func TestAHeldFeederFollowsAnIslandThatHasFormedWithAnAlarm(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.SwitchesAreHome()
		name := c.SwitchOf(plan.Island)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		c.Must("PUT", c.Zone+crewsHold, "")
		require.False(t, c.Alarmed(heldByCy))
		c.Must("PUT", "/v1/islands/"+name+rig.LongWait+"&already=true", "")
		c.AwaitGroups(c.InMode(name))
		require.True(t, c.Alarmed(heldByCy))
	})
}
