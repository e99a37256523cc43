package switches_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// A fast trip stops a request whose switchgear is still at home. You may ask for the switch again from fast trip.
// A hand-operated switch counts as moved once it is asked for.
func TestAFastTripStopsARequestThatHasMovedNothing(t *testing.T) {
	for _, kind := range []plan.Kind{plan.Restoration, plan.Island} {
		for name, order := range map[string]string{"plain": "/v1/mode", "standing": "/v1/orders/fire"} {
			t.Run(string(kind)+"/"+name, func(t *testing.T) {
				rig.InBubble(t, func(t *testing.T, w host.World) {
					g := rig.RunningGeared(t, w, kind, gateway.Modbus)
					thaw := g.Freeze(g.MoverOf(g.Name))
					time.Sleep(5 * time.Second)
					require.Equal(t, reply.NotPermitted, g.Call("PUT", g.Path, "").Code)
					g.Call("PUT", order+"?wait=2s", rig.FastTrip)
					thaw()
					time.Sleep(10 * time.Second)
					g.Made()
					require.True(t, g.TripsFast())
					require.Contains(t, string(g.Must("GET", g.Zone, "")), "will not be carried out")
				})
			})
		}
	}
}

func TestAFastTripLeavesNoSectionDark(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.Must("DELETE", g.Path+rig.LongWait, "")
		g.Turn("slow 100ms")
		ends := map[string]bool{}
		for after := time.Duration(0); after < 600*time.Millisecond; after += 40 * time.Millisecond {
			request := make(chan rig.Answer)
			go func() { request <- g.Call("PUT", g.Path+rig.LongWait, "") }()
			time.Sleep(after)
			g.Call("PUT", "/v1/orders/fire?wait=2s", rig.FastTrip)
			<-request
			ends[g.Gear.Position()] = true
			g.Call("DELETE", "/v1/orders/fire", "")
			g.Must("DELETE", g.Path+rig.LongWait, "")
			time.Sleep(time.Second)
		}
		require.Equal(t, map[string]bool{"home": true, "away": true}, ends)
	})
}

// A hold stops a withdrawal that has yet to close the feeder's section. The switch stays where it is until you withdraw it again.
func TestAHoldStopsAWithdrawalThatWaits(t *testing.T) {
	for _, at := range []string{"away", "open"} {
		t.Run(at, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
				mend := g.WithdrawalWaits(at)
				hold := rig.Decoded[control.Holding](g.Cluster, "PUT", g.Zone+"/hold?id=crew", "")
				require.NotContains(t, hold.Unconfirmed, g.Name)
				mend()
				time.Sleep(10 * time.Second)
				require.Equal(t, at, g.Gear.Position())
				require.Contains(t, string(g.Must("GET", g.Zone, "")), g.Name+" stays "+at+" until it is withdrawn")
				g.Must("DELETE", g.Path+rig.LongWait, "")
			})
		})
	}
}

func TestAHoldNamesAWithdrawnSwitchThatHasNotHeardOfIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		g := rig.RunningGeared(t, n, plan.Restoration, gateway.Modbus)
		mend := g.WithdrawalWaits("away")
		heal := g.PartFromItsZone(n, g.ID)
		require.Contains(t, rig.Decoded[control.Holding](g.Cluster, "PUT", g.Zone+"/hold?id=crew", "").Unconfirmed, g.Name)
		mend()
		heal()
		time.Sleep(10 * time.Second)
		g.Made("open", "away")
	})
}

func TestAHoldEndsTheWaitOfAHandOperatedWithdrawal(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.SwitchesAreHome()
		name := c.SwitchOf(plan.Restoration)
		tie := "/v1/transfers/" + name + rig.LongWait
		c.Must("PUT", tie, "")
		thaw := c.Freeze(c.MoverOf(name))
		withdrawal := c.Waiting("DELETE", tie, "")
		time.Sleep(time.Second)
		c.Must("PUT", c.Zone+"/hold?id=crew", "")
		thaw()
		require.Equal(t, reply.TransferDeclined, <-withdrawal)
		c.Must("DELETE", tie, "")
	})
}

// While a log has a hand-operated switch closed, only a withdrawal says that it is open. That holds after its node restarts, too.
func TestARepeatedRequestLeavesTheRelaysOnAClosedSwitchsGroups(t *testing.T) {
	for kind, path := range map[plan.Kind]string{plan.Restoration: "/v1/transfers/", plan.Island: "/v1/islands/"} {
		for _, how := range []string{"restarted", "reported"} {
			t.Run(string(kind)+"/"+how, func(t *testing.T) {
				rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
					c.SwitchesAreHome()
					name := c.SwitchOf(kind)
					id := c.NodeOfSwitch(name)
					if how == "restarted" {
						c.Must("PUT", path+name+rig.LongWait, "")
					}
					c.Must("PUT", c.Zone+"/hold?id=crew", "")
					if how == "restarted" {
						c.Stops[id]()
						c.Start(id)
					} else {
						c.Must("PUT", path+name+"?already=true", "")
					}
					time.Sleep(4 * time.Second)
					require.NotEmpty(t, c.Call("PUT", path+name, "").Code, "a held feeder gives no permit")
					time.Sleep(3 * time.Second)
					require.Equal(t, c.InMode(name), c.Groups())
					c.Must("DELETE", path+name+rig.LongWait, "")
					c.Await("normal", c.OnLadders)
				})
			})
		}
	}
}
