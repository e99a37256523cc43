package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// A fast trip stops a request whose switchgear is still at home. You may ask for the switch again from fast trip.
// A hand-operated switch counts as moved once it is asked for.
//
//reference:operations Ties and islands
func TestAFastTripStopsARequestThatHasMovedNothing(t *testing.T) {
	for _, kind := range []plan.Kind{plan.Restoration, plan.Island} {
		for name, order := range map[string]string{"plain": "/v1/mode", "standing": "/v1/orders/fire"} {
			t.Run(string(kind)+"/"+name, func(t *testing.T) {
				inBubble(t, func(t *testing.T, w host.World) {
					g := runningGeared(t, w, kind, gateway.Modbus)
					thaw := g.freeze(g.moverOf(g.name))
					time.Sleep(5 * time.Second)
					require.Equal(t, control.NotPermitted, g.call("PUT", g.path, "").code)
					g.call("PUT", order+"?wait=2s", fastTrip)
					thaw()
					time.Sleep(10 * time.Second)
					g.made()
					require.True(t, g.tripsFast())
					require.Contains(t, string(g.must("GET", g.zone, "")), "will not be carried out")
				})
			})
		}
	}
}

func TestAFastTripLeavesNoSectionDark(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.must("DELETE", g.path+longWait, "")
		g.turn("slow 100ms")
		ends := map[string]bool{}
		for after := time.Duration(0); after < 600*time.Millisecond; after += 40 * time.Millisecond {
			request := make(chan answer)
			go func() { request <- g.call("PUT", g.path+longWait, "") }()
			time.Sleep(after)
			g.call("PUT", "/v1/orders/fire?wait=2s", fastTrip)
			<-request
			ends[g.gear.Position()] = true
			g.call("DELETE", "/v1/orders/fire", "")
			g.must("DELETE", g.path+longWait, "")
			time.Sleep(time.Second)
		}
		require.Equal(t, map[string]bool{"home": true, "away": true}, ends)
	})
}

// A hold stops a withdrawal that has yet to close the feeder's section. The switch stays where it is until you withdraw it again.
//
//reference:operations Holds and people
func TestAHoldStopsAWithdrawalThatWaits(t *testing.T) {
	for _, at := range []string{"away", "open"} {
		t.Run(at, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
				mend := g.withdrawalWaits(at)
				hold := decoded[control.Holding](g.cluster, "PUT", g.zone+"/hold?id=crew", "")
				require.NotContains(t, hold.Unconfirmed, g.name)
				mend()
				time.Sleep(10 * time.Second)
				require.Equal(t, at, g.gear.Position())
				require.Contains(t, string(g.must("GET", g.zone, "")), g.name+" stays "+at+" until it is withdrawn")
				g.must("DELETE", g.path+longWait, "")
			})
		})
	}
}

// withdrawalWaits closes the tie, and withdraws it while a relay keeps it in a position.
func (g *geared) withdrawalWaits(at string) (mend func()) {
	g.must("PUT", g.path+longWait, "")
	mover := g.moverOf(g.name)
	if at == "away" {
		mend = g.freeze(mover)
		time.Sleep(5 * time.Second)
	} else {
		g.cluster.turn(mover, "pickup on")
		mend = func() { g.cluster.turn(mover, "pickup off") }
	}
	require.Equal(g.t, control.NotPermitted, g.call("DELETE", g.path+"?wait=1s", "").code)
	require.Equal(g.t, at, g.gear.Position())
	return mend
}

func TestAHoldNamesAWithdrawnSwitchThatHasNotHeardOfIt(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		g := runningGeared(t, n, plan.Restoration, gateway.Modbus)
		mend := g.withdrawalWaits("away")
		heal := g.partFromItsZone(n, g.id)
		require.Contains(t, decoded[control.Holding](g.cluster, "PUT", g.zone+"/hold?id=crew", "").Unconfirmed, g.name)
		mend()
		heal()
		time.Sleep(10 * time.Second)
		g.made("open", "away")
	})
}

func TestAHoldEndsTheWaitOfAHandOperatedWithdrawal(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.switchesAreHome()
		name := c.switchOf(plan.Restoration)
		tie := "/v1/transfers/" + name + longWait
		c.must("PUT", tie, "")
		thaw := c.freeze(c.moverOf(name))
		withdrawal := c.waiting("DELETE", tie, "")
		time.Sleep(time.Second)
		c.must("PUT", c.zone+"/hold?id=crew", "")
		thaw()
		require.Equal(t, control.TransferDeclined, <-withdrawal)
		c.must("DELETE", tie, "")
	})
}

// While a log has a hand-operated switch closed, only a withdrawal says that it is open. That holds after its node restarts, too.
//
//reference:operations Ties and islands
func TestARepeatedRequestLeavesTheRelaysOnAClosedSwitchsGroups(t *testing.T) {
	for kind, path := range map[plan.Kind]string{plan.Restoration: "/v1/transfers/", plan.Island: "/v1/islands/"} {
		for _, how := range []string{"restarted", "reported"} {
			t.Run(string(kind)+"/"+how, func(t *testing.T) {
				onFireDay(t, func(t *testing.T, c *cluster) {
					c.switchesAreHome()
					name := c.switchOf(kind)
					id := c.nodeOfSwitch(name)
					if how == "restarted" {
						c.must("PUT", path+name+longWait, "")
					}
					c.must("PUT", c.zone+"/hold?id=crew", "")
					if how == "restarted" {
						c.stops[id]()
						c.start(id)
					} else {
						c.must("PUT", path+name+"?already=true", "")
					}
					time.Sleep(4 * time.Second)
					require.NotEmpty(t, c.call("PUT", path+name, "").code, "a held feeder gives no permit")
					time.Sleep(3 * time.Second)
					require.Equal(t, c.inMode(name), c.groups())
					c.must("DELETE", path+name+longWait, "")
					c.await("normal", c.onLadders)
				})
			})
		}
	}
}
