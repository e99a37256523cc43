package switches_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// eachScript runs a test for each way in which a script may repeat an order with a new ticket.
func eachScript(t *testing.T, test func(t *testing.T, w host.World, give func(c *rig.Cluster, method, path string) reply.Code)) {
	for name, headers := range map[string][]string{"undated": nil, "dated afresh": {"Epochrelay-Given", "0", "Epochrelay-Order", "restore-1"}} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				test(t, w, func(c *rig.Cluster, method, path string) reply.Code {
					return c.Call(method, path+"?wait=8s", "", append([]string{"Epochrelay-Ticket", c.Ticket()}, headers...)...).Code
				})
			})
		})
	}
}

// Switchgear that a lockout, a person, a hold, a fast trip or a restart has stopped takes only an order with `Epochrelay-Given`.
// Any other may be a script's repeat of an order from before, and gets `not_taken`.
func TestAScriptsRepeatClosesNothingAfterALockout(t *testing.T) {
	eachScript(t, func(t *testing.T, w host.World, give func(*rig.Cluster, string, string) reply.Code) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		mover := g.MoverOf(g.Name)
		g.Cluster.Turn(mover, "pickup on")
		require.Equal(t, reply.NotPermitted, give(g.Cluster, "PUT", g.Path))
		g.Made("open")
		g.Turn("local on")
		time.Sleep(time.Second)
		g.Turn("local off")
		g.Cluster.Turn(mover, "pickup off")
		time.Sleep(2 * time.Second)
		require.Equal(t, reply.NotTaken, give(g.Cluster, "PUT", g.Path))
		g.Made()
		g.Must("PUT", g.Path+rig.LongWait, "")
	})
}

func TestARepeatRevivesNoRequestThatAHoldHasStopped(t *testing.T) {
	eachScript(t, func(t *testing.T, w host.World, give func(*rig.Cluster, string, string) reply.Code) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		thaw := g.Freeze(g.MoverOf(g.Name))
		time.Sleep(5 * time.Second)
		require.Equal(t, reply.NotPermitted, give(g.Cluster, "PUT", g.Path))
		g.Must("PUT", g.Zone+"/hold?id=crew", "")
		g.Must("DELETE", g.Zone+"/hold?id=crew", "")
		thaw()
		require.Equal(t, reply.NotTaken, give(g.Cluster, "PUT", g.Path))
		g.Made()
		g.Must("PUT", g.Path+rig.LongWait, "")
	})
}

func TestARepeatGivesNoLeaveToCloseAHeldSectionByHand(t *testing.T) {
	eachScript(t, func(t *testing.T, w host.World, give func(*rig.Cluster, string, string) reply.Code) {
		c := rig.RunningModes(t, w)
		c.SwitchesAreHome()
		name := c.SwitchOf(plan.Restoration)
		tie := "/v1/transfers/" + name
		c.Must("PUT", tie+rig.LongWait, "")
		thaw := c.Freeze(c.MoverOf(name))
		require.Equal(t, reply.NotPermitted, give(c, "DELETE", tie))
		c.Must("PUT", c.Zone+"/hold?id=crew", "")
		thaw()
		require.Equal(t, reply.TransferDeclined, give(c, "DELETE", tie))
		c.Must("DELETE", tie+rig.LongWait, "")
	})
}

func TestAHoldThatIsHeardLateStopsNoLaterWithdrawalByHand(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.RunningModes(t, n)
		c.SwitchesAreHome()
		name := c.SwitchOf(plan.Restoration)
		heal := c.PartFromItsZone(n, c.NodeOfSwitch(name))
		c.Must("PUT", c.Zone+"/hold?id=crew", "")
		time.Sleep(5 * time.Second)
		time.AfterFunc(time.Second, heal)
		c.Must("DELETE", "/v1/transfers/"+name+rig.LongWait, "")
	})
}

func TestAFastTripStopsARequestThatItsZoneHadNotHeard(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		g := rig.RunningGeared(t, n, plan.Restoration, gateway.Modbus)
		heal := g.PartFromItsZone(n, g.ID)
		require.Equal(t, reply.NotPermitted, g.Call("PUT", g.Path, "").Code)
		g.Must("PUT", "/v1/mode"+rig.LongWait, rig.FastTrip)
		heal()
		time.Sleep(10 * time.Second)
		g.Made()
		require.Contains(t, string(g.Must("GET", g.Zone, "")), node.FireOrdered.String())
	})
}

func TestWhatSwitchgearHearsLateStopsNoLaterOrder(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		g := rig.RunningGeared(t, n, plan.Restoration, gateway.Modbus)
		after := func(unheard func(), method string) rig.Answer {
			heal := g.PartFromItsZone(n, g.ID)
			unheard()
			time.Sleep(3 * time.Second)
			time.AfterFunc(2*time.Second, heal)
			return g.Call(method, g.Path+rig.LongWait, "")
		}
		hold := func() { g.Must("PUT", g.Zone+"/hold", "") }
		require.Empty(t, after(func() { hold(); g.Must("DELETE", g.Zone+"/hold", "") }, "PUT").Code)
		require.Empty(t, after(hold, "DELETE").Code)
	})
}

func TestARequestThatNeverArrivedIsNotRepeatedAfterAHold(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		time.Sleep(5 * time.Second)
		g.Must("PUT", g.Zone+"/hold?id=crew", "")
		g.Must("DELETE", g.Zone+"/hold?id=crew", "")
		require.Equal(t, reply.NotTaken, g.Call("PUT", g.Path, "", "Epochrelay-Given", "-3000").Code)
		g.Made()
	})
}

func TestARepeatRevivesNoHandOperatedRequestThatAHoldHasStopped(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.SwitchesAreHome()
		name := c.SwitchOf(plan.Restoration)
		give := func() reply.Code {
			return c.Call("PUT", "/v1/transfers/"+name, "", "Epochrelay-Order", "restore-1").Code
		}
		thaw := c.Freeze(c.MoverOf(name))
		require.Equal(t, reply.NotPermitted, give())
		c.Must("PUT", c.Zone+"/hold?id=crew", "")
		c.Must("DELETE", c.Zone+"/hold?id=crew", "")
		thaw()
		require.NotEmpty(t, give(), "it has leave to close")
	})
}

func TestAHoldThatCameAndWentUnheardStopsNoLaterRequestByHand(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.RunningModes(t, n)
		c.SwitchesAreHome()
		name := c.SwitchOf(plan.Restoration)
		heal := c.PartFromItsZone(n, c.NodeOfSwitch(name))
		c.Must("PUT", c.Zone+"/hold?id=crew", "")
		c.Must("DELETE", c.Zone+"/hold?id=crew", "")
		time.Sleep(5 * time.Second)
		time.AfterFunc(time.Second, heal)
		c.Must("PUT", "/v1/transfers/"+name+rig.LongWait, "")
	})
}

func TestAFastTripThatCameAndWentUnheardStopsARequest(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		g := rig.RunningGeared(t, n, plan.Restoration, gateway.Modbus)
		heal := g.PartFromItsZone(n, g.ID)
		require.Equal(t, reply.NotPermitted, g.Call("PUT", g.Path, "").Code)
		g.Must("PUT", g.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		g.Must("PUT", g.Zone+"/mode"+rig.LongWait, rig.Normal)
		heal()
		time.Sleep(10 * time.Second)
		require.Equal(t, "home", g.Gear.Position(), "it closed by itself")
	})
}

func TestAnElectionDatesNoUnheardHoldAfresh(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		g := rig.RunningGeared(t, n, plan.Restoration, gateway.Modbus)
		g.Must("PUT", g.Path+rig.LongWait, "")
		heal := g.PartFromItsZone(n, g.ID)
		g.Must("PUT", g.Zone+"/hold", "")
		withdrawal := g.Waiting("DELETE", g.Path+rig.LongWait, "")
		time.Sleep(2 * time.Second)
		g.Without(g.Leader())
		time.Sleep(2 * time.Second)
		heal()
		require.NotEqual(t, reply.TransferDeclined, <-withdrawal, "an earlier hold has stopped it since")
	})
}
