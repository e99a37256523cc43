package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
)

func (c *cluster) holdComesAndGoes() {
	c.must("PUT", c.zone+"/hold?id=crew", "")
	c.must("DELETE", c.zone+"/hold?id=crew", "")
}

func (c *cluster) fastTripComesAndGoes() {
	c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
	c.must("PUT", c.zone+"/mode"+longWait, normal)
}

func TestWhatARestartedNodeHasMissedStopsOnlyAnEarlierRequest(t *testing.T) {
	for name, missed := range map[string]func(*cluster){"hold": (*cluster).holdComesAndGoes, "fast trip": (*cluster).fastTripComesAndGoes} {
		for _, position := range []string{"home", "away"} {
			t.Run(name+"/"+position, func(t *testing.T) {
				inBubble(t, func(t *testing.T, w host.World) {
					n := newNetwork(w)
					g := runningGeared(t, n, plan.Restoration, gateway.Modbus)
					heal := g.partFromItsZone(n, g.id)
					g.stops[g.id]()
					g.start(g.id)
					if time.Sleep(5 * time.Second); position == "away" {
						missed(g.cluster)
						time.Sleep(time.Second)
					}
					require.Equal(t, control.NotPermitted, g.call("PUT", g.path, "").code)
					if position == "home" {
						missed(g.cluster)
					}
					heal()
					time.Sleep(15 * time.Second)
					require.Equal(t, position, g.gear.Position())
				})
			})
		}
	}
}

func TestASecondFastTripThatWentUnheardStopsARequest(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		g := runningGeared(t, n, plan.Restoration, gateway.Modbus)
		g.must("PUT", g.zone+"/mode"+longWait, fastTrip)
		time.Sleep(time.Second)
		heal := g.partFromItsZone(n, g.id)
		g.must("PUT", g.zone+"/mode"+longWait, normal)
		require.Equal(t, control.NotPermitted, g.call("PUT", g.path, "").code)
		g.fastTripComesAndGoes()
		heal()
		time.Sleep(10 * time.Second)
		require.Equal(t, "home", g.gear.Position())
	})
}

func TestARequestByHandThatNeverArrivedIsNotRepeatedAfterAHold(t *testing.T) {
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			onFireDay(t, func(t *testing.T, c *cluster) {
				c.switchesAreHome()
				name := c.switchOf(plan.Restoration)
				time.Sleep(20 * time.Second)
				c.holdComesAndGoes()
				if id := c.nodeOfSwitch(name); restarts {
					c.stops[id]()
					c.start(id)
				}
				time.Sleep(3 * time.Second)
				require.Equal(t, control.TransferDeclined, c.call("PUT", "/v1/transfers/"+name+longWait, "", "Epochrelay-Given", "-10000").code)
				c.must("PUT", "/v1/transfers/"+name+longWait, "")
			})
		})
	}
}

func TestAnUndatedRepeatOfAWithdrawalThatNeverArrivedClosesNoHeldSection(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		g := runningGeared(t, n, plan.Restoration, gateway.Modbus)
		withdraw := func() control.Code {
			return g.call("DELETE", g.path+"?wait=8s", "", "Epochrelay-Ticket", g.ticket(), "Epochrelay-Order", "return-1").code
		}
		g.must("PUT", g.path+longWait, "")
		heal := g.sever(n, operator, g.id)
		require.Equal(t, control.Unreachable, withdraw())
		g.must("PUT", g.zone+"/hold?id=crew", "")
		heal()
		require.NotEmpty(t, withdraw())
		require.Equal(t, "away", g.gear.Position())
	})
}

func TestWhatEndedBeforeABlackoutStopsNoRequestAfterIt(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.holdComesAndGoes()
		g.fastTripComesAndGoes()
		for _, id := range append(g.agents(), g.id) {
			g.stops[id]()
		}
		g.start(g.id)
		time.Sleep(5 * time.Second)
		request := g.waiting("PUT", g.path+longWait, "")
		time.Sleep(4 * time.Second)
		for _, id := range g.agents() {
			g.start(id)
		}
		require.Empty(t, <-request)
	})
}

func TestAHoldThatARestartedNodeHasMissedStopsItsWithdrawal(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		g := runningGeared(t, n, plan.Restoration, gateway.Modbus)
		g.must("PUT", g.path+longWait, "")
		heal := g.partFromItsZone(n, g.id)
		g.stops[g.id]()
		g.start(g.id)
		time.Sleep(5 * time.Second)
		require.NotEmpty(t, g.call("DELETE", g.path, "").code)
		g.holdComesAndGoes()
		heal()
		time.Sleep(15 * time.Second)
		require.NotEqual(t, "home", g.gear.Position())
	})
}

func TestARepeatFromBeforeAHoldSpoilsNoLaterOrderByHand(t *testing.T) {
	for _, method := range []string{"PUT", "DELETE"} {
		t.Run(method, func(t *testing.T) {
			onFireDay(t, func(t *testing.T, c *cluster) {
				c.switchesAreHome()
				name := c.switchOf(plan.Restoration)
				tie := "/v1/transfers/" + name
				if method == "DELETE" {
					c.must("PUT", tie+longWait, "")
				}
				time.Sleep(30 * time.Second)
				c.holdComesAndGoes()
				thaw := c.freeze(c.moverOf(name))
				require.Equal(t, control.NotPermitted, c.call(method, tie, "").code)
				c.call(method, tie, "", "Epochrelay-Given", "-25000")
				thaw()
				want := map[string]string{"PUT": "away", "DELETE": "home"}[method]
				c.await(want, func() bool { return decoded[control.Standing](c, "GET", tie, "").Position == want })
			})
		})
	}
}

// forgetsOrders has the first feeder's log drop every note that it may.
func (c *cluster) forgetsOrders() {
	for i := range ledger.KeptPast + 2 {
		hold := fmt.Sprint(c.site, "/hold?id=job-", i)
		c.must("PUT", hold, "")
		c.must("DELETE", hold, "")
	}
}

func TestWhatItsZoneHasForgottenStopsARequest(t *testing.T) {
	restart := func(c *cluster) { c.without(c.agents()...)() }
	for name, missed := range map[string]func(*cluster){"hold": (*cluster).holdComesAndGoes, "fast trip": (*cluster).fastTripComesAndGoes} {
		for lost, forget := range map[string]func(*cluster){"its note": (*cluster).forgetsOrders, "its age": restart} {
			t.Run(name+"/"+lost, func(t *testing.T) {
				inBubble(t, func(t *testing.T, w host.World) {
					n := newNetwork(w)
					g := runningGeared(t, n, plan.Restoration, gateway.Modbus)
					heal := g.partFromItsZone(n, g.id)
					g.without(g.id)()
					time.Sleep(5 * time.Second)
					require.Equal(t, control.NotPermitted, g.call("PUT", g.path, "").code)
					missed(g.cluster)
					forget(g.cluster)
					heal()
					time.Sleep(15 * time.Second)
					require.Equal(t, "home", g.gear.Position(), "it closed by itself")
				})
			})
		}
	}
}

func TestForgettingOneOfTwoFastTripsStopsNoLaterRequest(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.must("PUT", g.zone+"/mode"+longWait, fastTrip)
		g.fastTripComesAndGoes()
		start := g.without(g.moverOf(g.name))
		time.Sleep(5 * time.Second)
		g.turn("request on")
		g.forgetsOrders()
		start()
		g.awaitShown("away")
	})
}
