package room_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// tagging is a fire day whose relays have a point for a hot-line tag.
func TestATagOnlyKeepsAFeederFromRestoringReclosing(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningWithTags(t, w)
		id, name := c.FirstMover()
		c.Relay = "/v1/relays/" + name
		tie := "/v1/transfers/" + c.SwitchOf(plan.Restoration) + rig.LongWait
		c.Turn(id, "tag on")
		c.Await("the tag", func() bool { return slices.Equal(shown(c).Tagged, []string{name}) })
		require.Contains(t, c.Notices(), "enforces no tag")
		require.Empty(t, shown(c).HoldList)
		c.Must("PUT", tie, "")
		c.Must("DELETE", tie, "")
		ctl(c, 0, "mode", "fast-trip", first(c), "--id", "fire")
		require.Equal(t, plan.FastTrip, *shown(c).Mode)
		require.True(t, c.Recorded(rig.Amid()).Tagged)

		_, said := ctl(c, 3, "cancel", "fire")
		require.Contains(t, said, "a hot-line tag at "+name)
		require.Contains(t, said, "with --despite-holds")
		ctl(c, 0, "release", "relay", name, "--id", "tag")
		c.Turn(id, "drop 30s")
		c.Restart(append(c.Agents(), id)...)
		c.Turn(id, "tag off")
		c.Throughout(20*time.Second, "the fast trip, while the relay cannot be read", c.TripsFast)
		c.Await("normal", c.OnLadders)
		require.False(t, c.Recorded(rig.Amid()).Tagged)
		require.Len(t, c.Events("tag"), 2)
	})
}

func TestATagOutlastsATimedEndUntilASupervisorOverridesIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningWithTags(t, w)
		c.Must("PUT", "/v1/orders/timed?wait=30s", rig.Between(0, 10*time.Second))
		c.Turn(node.Relay(0, 0), "tag on")
		c.Throughout(30*time.Second, "the fast trip", c.TripsFast)
		ctl(c, 0, "cancel", "timed", "--despite-holds")
		require.True(t, c.OnLadders())
		require.Len(t, shown(c).Tagged, 1)
	})
}

func TestASparedRelayCanBeBypassedAtRest(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		zone := c.Plan.Zones[0]
		r := zone.Modes[zone.ForFastTrip()-1].Spares[0]
		for _, mode := range []string{plan.FastTrip, plan.Normal} {
			ctl(c, 0, "mode", mode, first(c))
			require.Equal(t, []bool{false, true}, []bool{shown(c).Relays[0].Spared, shown(c).Relays[r].Spared})
			_, said := ctl(c, 2, "bypass", zone.Relays[0].Name)
			require.Contains(t, said, "keep it in service")
			ctl(c, 0, "bypass", zone.Relays[r].Name)
			require.Equal(t, zone.Relays[r].Name, shown(c).Bypassed)
			if mode == plan.FastTrip {
				require.Equal(t, achieved.Partial, *shown(c).Mode)
			}
			ctl(c, 0, "reinstate", zone.Relays[r].Name)
			require.Equal(t, mode, *shown(c).Mode)
		}
	})
}

func TestATagAndABypassAtRestInTheConsole(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab, c := pagetest.NewTab(t), rig.RunningWithTags(t, w)
		id, name := c.FirstMover()
		c.Turn(id, "tag on")
		c.Operate(tab)
		c.OpenFeeder(tab)
		tab.Await(rig.Says("#diagram", "tagged") + " && " + rig.Shows("epochrelay enforces no tag"))
		tab.Eval(fmt.Sprintf(`location.hash = linkTo(%q, {relay: %q})`, first(c), name))
		rig.Press(tab, "Declare out "+name)
		rig.Sign(tab, "Ada", "maintenance")
		tab.Await(rig.Outcome("done", "the feeder goes on without it"))
		require.Equal(t, name, shown(c).Bypassed)
	})
}

func TestATagTurnsAFeederRoundThoughATransferWaitsForItsReturn(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningWithTags(t, w)
		id, _ := c.FirstMover()
		ctl(c, 0, "mode", "fast-trip", first(c))
		restore := c.Without(node.Relay(0, 0)) // the head is the first to go back
		ctl(c, 3, "mode", "normal", first(c))
		c.Call("PUT", "/v1/transfers/"+c.SwitchOf(plan.Restoration)+"?wait=2s", "")
		c.Turn(id, "tag on")
		c.Await("the tag", func() bool { return len(shown(c).Tagged) == 1 })
		restore()
		c.Await("the fast trip", func() bool { return *shown(c).Mode == plan.FastTrip })
		c.Throughout(20*time.Second, "the fast trip", c.TripsFast)
	})
}
