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
