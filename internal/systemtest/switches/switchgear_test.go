package switches_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// The switchgear's own control system asks. Halfway, a relay is silent, and the switch's node and a leader restart.
func TestSwitchgearClosesOnlyOnceItsRelaysAreReady(t *testing.T) {
	t.Parallel()
	for protocol, kind := range map[gateway.Protocol]plan.Kind{gateway.DNP3: plan.Restoration, gateway.Modbus: plan.Restoration, gateway.MMS: plan.Island} {
		t.Run(string(protocol), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				g := rig.RunningGeared(t, w, kind, protocol)
				mover := g.MoverOf(g.Name)
				g.Cluster.Turn(mover, "pickup on")
				g.Turn("request on")
				g.AwaitShown("open")
				g.Stops[mover]()
				g.Cluster.Turn(mover, "pickup off")
				leader := g.Leader()
				g.Stops[leader]()
				g.Stops[g.ID]()
				g.Start(g.ID)
				g.Start(leader)
				g.Await("the stall", func() bool {
					change := rig.Decoded[describe.Zone](g.Cluster, "GET", g.Zone, "").Change
					return change != nil && change.Stalled
				})
				g.Made("open")

				g.Turn("late 100ms") // from now on it hangs up on each write, and then obeys it
				g.Start(mover)
				time.Sleep(10 * time.Second)
				g.Made() // a person may have had it while its node was down
				g.Must("PUT", g.Path+rig.LongWait, "")
				g.AwaitShown("away")
				g.Made("away")
				g.Turn("drop 1h")
				g.AwaitShown("")
				g.Turn("drop 0s")

				require.Equal(t, "home", rig.Decoded[sites.Standing](g.Cluster, "DELETE", g.Path+rig.LongWait, "").Position)
				g.Made("open", "home")
				g.AwaitGroups(g.Fastest())
			})
		})
	}
}

func TestModbusSwitchgearWithNoPointThatMustChangeStillMoves(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		profile := emulate.SwitchProfile(gateway.Modbus)
		profile.Alive = ""
		g := rig.RunningGearedAs(t, w, plan.Restoration, profile)
		g.Turn("slow 100ms")
		require.Equal(t, "away", rig.Decoded[sites.Standing](g.Cluster, "PUT", g.Path+rig.LongWait, "").Position)
		require.Equal(t, "home", rig.Decoded[sites.Standing](g.Cluster, "DELETE", g.Path+rig.LongWait, "").Position)
		g.Made("open", "away", "open", "home")
	})
}

func TestSwitchgearClosedByHandIsReportedAndFollowed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.DNP3)
		mover := g.MoverOf(g.Name)
		g.Stops[mover]()
		g.Turn("hand away")
		g.Await("the alarm", func() bool { return g.Alarmed(g.Name + " is closed without its settings") })
		g.AwaitShown("away")
		g.Start(mover)
		g.AwaitGroups(g.InMode(g.Name))
		g.Await("its end", func() bool { return rig.Decoded[describe.Zone](g.Cluster, "GET", g.Zone, "").Exposed == 0 })
		require.Equal(t, reply.HasDevice, g.Call("PUT", g.Path+"?already=true&wait=30s", "").Code)

		// The person opens it again. It is asked for and permitted, and yet stays open until they hand it back.
		g.Turn("hand open")
		g.AwaitShown("open")
		g.Await("a refusal", func() bool { return g.Call("DELETE", g.Path+"?wait=500ms", "").Code == reply.NotTaken })
		g.Made()
		g.Turn("local off")
		require.Equal(t, "home", rig.Decoded[sites.Standing](g.Cluster, "DELETE", g.Path+rig.LongWait, "").Position)
		require.Equal(t, "home", g.Gear.Position())
	})
}

func TestARestorationOnSwitchgearInTheConsole(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.Operate(tab)
		g.OpenFeeder(tab)
		g.Cluster.Turn(g.MoverOf(g.Name), "pickup on")
		rig.Press(tab, "Ask for "+g.Name)
		rig.Sign(tab, "Ada", "a fault at the head")
		tab.Await(rig.Shows("its switchgear is open, and is asked to be away"))
		g.Turn("drop 1h")
		tab.Await(rig.Shows("its switchgear is moving, or cannot be read"))
		g.Cluster.Turn(g.MoverOf(g.Name), "pickup off")
		g.Turn("drop 0s")
		tab.Await(rig.Shows("its switchgear is away") + " && " + g.Drawn(g.InMode(g.Name)))
		rig.Press(tab, "Return "+g.Name)
		rig.Sign(tab, "Ada", "mended")
		tab.Await(rig.Outcome("done", "back in its normal position") + " && " + g.Drawn(g.Fastest()))
		g.Made("open", "away", "open", "home")
	})
}
