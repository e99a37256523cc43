package switches_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAHoldThatCameAndWentUnheardStopsAWaitingRequest(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		g := rig.RunningGeared(t, n, plan.Restoration, gateway.Modbus)
		thaw := g.Freeze(g.MoverOf(g.Name))
		time.Sleep(5 * time.Second)
		require.Equal(t, reply.NotPermitted, g.Call("PUT", g.Path, "").Code)
		heal := n.Cut(g.ID)
		g.Must("PUT", g.Zone+"/hold?id=crew", "")
		g.Must("DELETE", g.Zone+"/hold?id=crew", "")
		thaw()
		heal()
		time.Sleep(10 * time.Second)
		g.Made()
		g.Must("PUT", g.Path+rig.LongWait, "")
	})
}

// After a lost log, a switch whose position has not been heard counts as open. It bars the others until it is heard, or withdrawn.
func TestASwitchWhosePositionWasLostBarsOthers(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Island, gateway.Modbus)
		name := g.SwitchOf(plan.Restoration)
		tie := "/v1/transfers/" + name + rig.LongWait
		g.Turn("hand open")
		time.Sleep(time.Second)
		require.Equal(t, reply.TransferDeclined, g.Call("PUT", tie, "").Code)
		g.Turn("local off")
		g.LoseLog(0, g.NodeOfSwitch(name))
		g.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
		time.Sleep(10 * time.Second)
		g.Call("DELETE", g.Path, "")
		require.Equal(t, "open", g.Gear.Position(), "it has energised the line")
		require.True(t, g.Alarmed(name))
		g.Call("DELETE", tie, "")
		g.Must("DELETE", g.Path+rig.LongWait, "")
	})
}

func TestAnElectionEndsNoExposure(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		exposures := func() int {
			return rig.Decoded[struct{ Zones []describe.Summary }](g.Cluster, "GET", "/v1/utility", "").Zones[0].Exposed
		}
		g.Must("PUT", g.Path+rig.LongWait, "")
		g.Stops[g.MoverOf(g.Name)]()
		g.Turn("hand home", "request off", "local off")
		time.Sleep(5 * time.Second)
		require.Equal(t, 1, exposures())
		g.Stops[g.ID]()
		g.Without(g.Leader())
		time.Sleep(5 * time.Second)
		require.Equal(t, 1, exposures())
	})
}

func TestASwitchThatMayHaveClosedIsNotCalledOpen(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.Cluster.Turn(g.MoverOf(g.Name), "pickup on")
		time.AfterFunc(time.Second, func() { g.Turn("drop 1h") })
		require.Contains(t, g.TurnedDown("PUT", g.Path+"?wait=15s", "").Message, "may have closed")
		require.True(t, g.Alarmed("is not known to have closed again"))
	})
}

func TestTheConsoleKeepsSayingThatASwitchMayCloseOnAHold(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.Must("PUT", g.Path+rig.LongWait, "")
		g.Cluster.Turn(g.MoverOf(g.Name), "pickup on")
		g.Call("DELETE", g.Path+"?wait=1s", "")
		g.Stops[g.ID]()
		g.Cluster.Turn(g.MoverOf(g.Name), "pickup off")
		time.Sleep(2 * time.Second)
		g.Operate(tab)
		g.OpenFeeder(tab)
		rig.Press(tab, "Hold "+g.Plan.Zones[0].Name)
		rig.Sign(tab, "Ada", "pole 12")
		tab.Await(rig.Outcome("failed", "MAY STILL CLOSE"))
		g.Must("PUT", g.Zone+"/hold?by=Bo", "")
		tab.Await(rig.Outcome("failed", "your hold stands, beside that of Bo, but "+g.Name+" had not answered"))
	})
}
