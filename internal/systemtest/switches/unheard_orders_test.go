package switches_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestWhatARestartedNodeHasMissedStopsOnlyAnEarlierRequest(t *testing.T) {
	for name, missed := range map[string]func(*rig.Cluster){"hold": (*rig.Cluster).HoldComesAndGoes, "fast trip": (*rig.Cluster).FastTripComesAndGoes} {
		for _, position := range []string{"home", "away"} {
			t.Run(name+"/"+position, func(t *testing.T) {
				rig.InBubble(t, func(t *testing.T, w host.World) {
					n := rig.NewNetwork(w)
					g := rig.RunningGeared(t, n, plan.Restoration, gateway.Modbus)
					heal := g.PartFromItsZone(n, g.ID)
					g.Stops[g.ID]()
					g.Start(g.ID)
					if time.Sleep(5 * time.Second); position == "away" {
						missed(g.Cluster)
						time.Sleep(time.Second)
					}
					require.Equal(t, reply.NotPermitted, g.Call("PUT", g.Path, "").Code)
					if position == "home" {
						missed(g.Cluster)
					}
					heal()
					time.Sleep(15 * time.Second)
					require.Equal(t, position, g.Gear.Position())
				})
			})
		}
	}
}

func TestASecondFastTripThatWentUnheardStopsARequest(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		g := rig.RunningGeared(t, n, plan.Restoration, gateway.Modbus)
		g.Must("PUT", g.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		time.Sleep(time.Second)
		heal := g.PartFromItsZone(n, g.ID)
		g.Must("PUT", g.Zone+"/mode"+rig.LongWait, rig.Normal)
		require.Equal(t, reply.NotPermitted, g.Call("PUT", g.Path, "").Code)
		g.FastTripComesAndGoes()
		heal()
		time.Sleep(10 * time.Second)
		require.Equal(t, "home", g.Gear.Position())
	})
}

func TestARequestByHandThatNeverArrivedIsNotRepeatedAfterAHold(t *testing.T) {
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
				c.SwitchesAreHome()
				name := c.SwitchOf(plan.Restoration)
				time.Sleep(20 * time.Second)
				c.HoldComesAndGoes()
				if id := c.NodeOfSwitch(name); restarts {
					c.Stops[id]()
					c.Start(id)
				}
				time.Sleep(3 * time.Second)
				require.Equal(t, reply.TransferDeclined, c.Call("PUT", "/v1/transfers/"+name+rig.LongWait, "", "Epochrelay-Given", "-10000").Code)
				c.Must("PUT", "/v1/transfers/"+name+rig.LongWait, "")
			})
		})
	}
}

func TestAnUndatedRepeatOfAWithdrawalThatNeverArrivedClosesNoHeldSection(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		g := rig.RunningGeared(t, n, plan.Restoration, gateway.Modbus)
		withdraw := func() reply.Code {
			return g.Call("DELETE", g.Path+"?wait=8s", "", "Epochrelay-Ticket", g.Ticket(), "Epochrelay-Order", "return-1").Code
		}
		g.Must("PUT", g.Path+rig.LongWait, "")
		heal := g.Sever(n, rig.Operator, g.ID)
		require.Equal(t, reply.Unreachable, withdraw())
		g.Must("PUT", g.Zone+"/hold?id=crew", "")
		heal()
		require.NotEmpty(t, withdraw())
		require.Equal(t, "away", g.Gear.Position())
	})
}

func TestWhatEndedBeforeABlackoutStopsNoRequestAfterIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.HoldComesAndGoes()
		g.FastTripComesAndGoes()
		for _, id := range append(g.Agents(), g.ID) {
			g.Stops[id]()
		}
		g.Start(g.ID)
		time.Sleep(5 * time.Second)
		request := g.Waiting("PUT", g.Path+rig.LongWait, "")
		time.Sleep(4 * time.Second)
		for _, id := range g.Agents() {
			g.Start(id)
		}
		require.Empty(t, <-request)
	})
}

func TestAHoldThatARestartedNodeHasMissedStopsItsWithdrawal(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		g := rig.RunningGeared(t, n, plan.Restoration, gateway.Modbus)
		g.Must("PUT", g.Path+rig.LongWait, "")
		heal := g.PartFromItsZone(n, g.ID)
		g.Stops[g.ID]()
		g.Start(g.ID)
		time.Sleep(5 * time.Second)
		require.NotEmpty(t, g.Call("DELETE", g.Path, "").Code)
		g.HoldComesAndGoes()
		heal()
		time.Sleep(15 * time.Second)
		require.NotEqual(t, "home", g.Gear.Position())
	})
}

func TestARepeatFromBeforeAHoldSpoilsNoLaterOrderByHand(t *testing.T) {
	for _, method := range []string{"PUT", "DELETE"} {
		t.Run(method, func(t *testing.T) {
			rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
				c.SwitchesAreHome()
				name := c.SwitchOf(plan.Restoration)
				tie := "/v1/transfers/" + name
				if method == "DELETE" {
					c.Must("PUT", tie+rig.LongWait, "")
				}
				time.Sleep(30 * time.Second)
				c.HoldComesAndGoes()
				thaw := c.Freeze(c.MoverOf(name))
				require.Equal(t, reply.NotPermitted, c.Call(method, tie, "").Code)
				c.Call(method, tie, "", "Epochrelay-Given", "-25000")
				thaw()
				want := map[string]string{"PUT": "away", "DELETE": "home"}[method]
				c.Await(want, func() bool { return rig.Decoded[sites.Standing](c, "GET", tie, "").Position == want })
			})
		})
	}
}

func TestWhatItsZoneHasForgottenStopsARequest(t *testing.T) {
	restart := func(c *rig.Cluster) { c.Without(c.Agents()...)() }
	for name, missed := range map[string]func(*rig.Cluster){"hold": (*rig.Cluster).HoldComesAndGoes, "fast trip": (*rig.Cluster).FastTripComesAndGoes} {
		for lost, forget := range map[string]func(*rig.Cluster){"its note": (*rig.Cluster).ForgetsOrders, "its age": restart} {
			t.Run(name+"/"+lost, func(t *testing.T) {
				rig.InBubble(t, func(t *testing.T, w host.World) {
					n := rig.NewNetwork(w)
					g := rig.RunningGeared(t, n, plan.Restoration, gateway.Modbus)
					heal := g.PartFromItsZone(n, g.ID)
					g.Without(g.ID)()
					time.Sleep(5 * time.Second)
					require.Equal(t, reply.NotPermitted, g.Call("PUT", g.Path, "").Code)
					missed(g.Cluster)
					forget(g.Cluster)
					heal()
					time.Sleep(15 * time.Second)
					require.Equal(t, "home", g.Gear.Position(), "it closed by itself")
				})
			})
		}
	}
}

func TestForgettingOneOfTwoFastTripsStopsNoLaterRequest(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.Must("PUT", g.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		g.FastTripComesAndGoes()
		start := g.Without(g.MoverOf(g.Name))
		time.Sleep(5 * time.Second)
		g.Turn("request on")
		g.ForgetsOrders()
		start()
		g.AwaitShown("away")
	})
}
