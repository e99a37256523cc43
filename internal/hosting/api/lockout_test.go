package api_test

import (
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestARequestThatLandsAfterALockoutIsNoOrder(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.DNP3)
		g.turn("slow 180ms")
		go func() {
			time.Sleep(40 * time.Millisecond)
			g.turn("hand open")
			time.Sleep(60 * time.Millisecond)
			g.turn("local off")
		}()
		g.call("PUT", g.path+"?wait=5s", "")
		time.Sleep(5 * time.Second)
		g.made()
	})
}

func TestAnOrderThatWaitedForItsGatewayThroughALockoutIsDropped(t *testing.T) {
	for _, method := range []string{"PUT", "DELETE"} {
		for _, fault := range []string{"pause", "restart"} {
			t.Run(method+"/"+fault, func(t *testing.T) {
				inBubble(t, func(t *testing.T, w host.World) {
					g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
					g.turn("hand open")
					g.awaitShown("open")
					back := func() { g.start(g.id) }
					if fault == "pause" {
						back = g.freeze(g.id)
					} else {
						g.stops[g.id]()
					}
					answer := make(chan control.Code, 1)
					go func() { answer <- g.call(method, g.path+longWait, "").code }()
					time.Sleep(time.Second)
					g.turn("local off")
					time.Sleep(time.Second)
					back()
					require.Equal(t, control.NotTaken, <-answer)
					time.Sleep(time.Hour / 60)
					g.made()
					g.must(method, g.path+longWait, "")
				})
			})
		}
	}
}

func TestARepeatGivesNoLeaveToCloseOntoALockout(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Island, gateway.Modbus)
		zone := g.plan.Zones[g.plan.Sites[g.id.Index()].Zones[0]]
		mode := slices.IndexFunc(zone.Modes, func(m plan.Mode) bool { return m.Kind == plan.Restoration })
		tie := "/v1/transfers/" + g.plan.Sites[zone.Modes[mode].Switch].Name + longWait
		g.must("PUT", tie, "")
		g.turn("hand open")
		time.Sleep(time.Second)
		require.Equal(t, control.TransferDeclined, g.call("PUT", tie, "").code)
		g.turn("local off")
		time.Sleep(time.Second)
		g.must("PUT", tie, "")
	})
}

func TestASwitchThatIsOnlyReportedIsNotPermittedUntilItsRelaysHaveMoved(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		name := c.switchOf(plan.Island)
		thaw, path := c.freeze(c.moverOf(name)), "/v1/islands/"+name+longWait
		s := decoded[control.Standing](c, "PUT", path+"&already=true", "")
		require.Equal(t, "away", s.Position)
		require.False(t, s.Permitted)
		thaw()
		c.await("its permit", func() bool { return decoded[control.Standing](c, "GET", path, "").Permitted })
	})
}

func TestAnOrderThatMayHaveWaitedForTheAPIThroughALockoutIsDropped(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		thaw := g.freeze(operator)
		g.turn("hand open")
		time.Sleep(2 * time.Second)
		g.turn("local off")
		time.Sleep(2 * time.Second)
		thaw() // an order in its socket is read only now
		require.Equal(t, control.NotTaken, g.call("DELETE", g.path+longWait, "").code)
		time.Sleep(3 * time.Second)
		g.made()
		g.must("DELETE", g.path+longWait, "")
	})
}

func TestAWithdrawnTieWaitsClosedForARelayToBeBypassed(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.must("PUT", g.path+longWait, "")
		zone := g.plan.Zones[0]
		mode := &zone.Modes[zone.ModeOf(g.id.Index())-1]
		r := mode.Moves[slices.IndexFunc(mode.Moves, func(m plan.Move) bool { return slices.Contains(mode.Spares, m.Relay) })].Relay
		g.stops[node.Relay(0, r)]()
		time.Sleep(10 * time.Second)
		refusal := g.call("DELETE", g.path+"?wait=2s", "").refusal()
		g.made("open", "away")
		require.Contains(t, refusal.Message, zone.Relays[r].Name+", which is silent")
		g.mutex.Lock()
		g.bypassed = zone.Relays[r].Name
		g.mutex.Unlock()
		g.must("PUT", "/v1/relays/"+url.PathEscape(zone.Relays[r].Name)+"/bypass"+longWait, "")
		g.awaitShown("home")
	})
}

func TestAWithdrawalThatWaitsClosedCanBeTakenBack(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.must("PUT", g.path+longWait, "")
		g.cluster.turn(g.moverOf(g.name), "panel 1")
		time.Sleep(time.Second)
		require.Equal(t, control.NotPermitted, g.call("DELETE", g.path+"?wait=1s", "").code)
		require.True(t, decoded[control.Standing](g.cluster, "PUT", g.path+longWait, "").Connected)
		g.made("open", "away")
	})
}
