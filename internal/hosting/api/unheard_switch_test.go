package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func TestAHoldThatCameAndWentUnheardStopsAWaitingRequest(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		g := runningGeared(t, n, plan.Restoration, gateway.Modbus)
		thaw := g.freeze(g.moverOf(g.name))
		time.Sleep(5 * time.Second)
		require.Equal(t, control.NotPermitted, g.call("PUT", g.path, "").code)
		heal := n.cut(g.id)
		g.must("PUT", g.zone+"/hold?id=crew", "")
		g.must("DELETE", g.zone+"/hold?id=crew", "")
		thaw()
		heal()
		time.Sleep(10 * time.Second)
		g.made()
		g.must("PUT", g.path+longWait, "")
	})
}

// After a lost log, a switch whose position has not been heard counts as open. It bars the others until it is heard, or withdrawn.
//
//reference:operations Ties and islands
func TestASwitchWhosePositionWasLostBarsOthers(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Island, gateway.Modbus)
		name := g.switchOf(plan.Restoration)
		tie := "/v1/transfers/" + name + longWait
		g.turn("hand open")
		time.Sleep(time.Second)
		require.Equal(t, control.TransferDeclined, g.call("PUT", tie, "").code)
		g.turn("local off")
		g.loseLog(0, g.nodeOfSwitch(name))
		g.must("PUT", "/v1/begin"+longWait, `{"all": true}`)
		time.Sleep(10 * time.Second)
		g.call("DELETE", g.path, "")
		require.Equal(t, "open", g.gear.Position(), "it has energised the line")
		require.True(t, g.alarmed(name))
		g.call("DELETE", tie, "")
		g.must("DELETE", g.path+longWait, "")
	})
}

func TestAnElectionEndsNoExposure(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		exposures := func() int {
			return decoded[struct{ Zones []control.Summary }](g.cluster, "GET", "/v1/utility", "").Zones[0].Exposed
		}
		g.must("PUT", g.path+longWait, "")
		g.stops[g.moverOf(g.name)]()
		g.turn("hand home", "request off", "local off")
		time.Sleep(5 * time.Second)
		require.Equal(t, 1, exposures())
		g.stops[g.id]()
		g.without(g.leader())
		time.Sleep(5 * time.Second)
		require.Equal(t, 1, exposures())
	})
}

func TestASwitchThatMayHaveClosedIsNotCalledOpen(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.cluster.turn(g.moverOf(g.name), "pickup on")
		time.AfterFunc(time.Second, func() { g.turn("drop 1h") })
		require.Contains(t, g.turnedDown("PUT", g.path+"?wait=15s", "").Message, "may have closed")
		require.True(t, g.alarmed("is not known to have closed again"))
	})
}

func TestTheConsoleKeepsSayingThatASwitchMayCloseOnAHold(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.must("PUT", g.path+longWait, "")
		g.cluster.turn(g.moverOf(g.name), "pickup on")
		g.call("DELETE", g.path+"?wait=1s", "")
		g.stops[g.id]()
		g.cluster.turn(g.moverOf(g.name), "pickup off")
		time.Sleep(2 * time.Second)
		g.operate(tab)
		g.openFeeder(tab)
		press(tab, "Hold "+g.plan.Zones[0].Name)
		sign(tab, "Ada", "pole 12")
		tab.Await(outcome("failed", "MAY STILL CLOSE"))
		g.must("PUT", g.zone+"/hold?by=Bo", "")
		tab.Await(outcome("failed", "your hold stands, beside that of Bo, but "+g.name+" had not answered"))
	})
}
