package api_test

import (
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

// eachScript runs a test for each way in which a script may repeat an order with a new ticket.
func eachScript(t *testing.T, test func(t *testing.T, w host.World, give func(c *cluster, method, path string) control.Code)) {
	for name, headers := range map[string][]string{"undated": nil, "dated afresh": {"Epochrelay-Given", "0", "Epochrelay-Order", "restore-1"}} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				test(t, w, func(c *cluster, method, path string) control.Code {
					return c.call(method, path+"?wait=8s", "", append([]string{"Epochrelay-Ticket", c.ticket()}, headers...)...).code
				})
			})
		})
	}
}

func (c *cluster) nodeOfSwitch(name string) node.ID {
	return node.Site(slices.IndexFunc(c.plan.Sites, func(s plan.Site) bool { return s.Name == name }))
}

// Switchgear that a lockout, a person, a hold, a fast trip or a restart has stopped takes only an order with `Epochrelay-Given`.
// Any other may be a script's repeat of an order from before, and gets `not_taken`.
//
//reference:requests Tickets
func TestAScriptsRepeatClosesNothingAfterALockout(t *testing.T) {
	eachScript(t, func(t *testing.T, w host.World, give func(*cluster, string, string) control.Code) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		mover := g.moverOf(g.name)
		g.cluster.turn(mover, "pickup on")
		require.Equal(t, control.NotPermitted, give(g.cluster, "PUT", g.path))
		g.made("open")
		g.turn("local on")
		time.Sleep(time.Second)
		g.turn("local off")
		g.cluster.turn(mover, "pickup off")
		time.Sleep(2 * time.Second)
		require.Equal(t, control.NotTaken, give(g.cluster, "PUT", g.path))
		g.made()
		g.must("PUT", g.path+longWait, "")
	})
}

func TestARepeatRevivesNoRequestThatAHoldHasStopped(t *testing.T) {
	eachScript(t, func(t *testing.T, w host.World, give func(*cluster, string, string) control.Code) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		thaw := g.freeze(g.moverOf(g.name))
		time.Sleep(5 * time.Second)
		require.Equal(t, control.NotPermitted, give(g.cluster, "PUT", g.path))
		g.must("PUT", g.zone+"/hold?id=crew", "")
		g.must("DELETE", g.zone+"/hold?id=crew", "")
		thaw()
		require.Equal(t, control.NotTaken, give(g.cluster, "PUT", g.path))
		g.made()
		g.must("PUT", g.path+longWait, "")
	})
}

func TestARepeatGivesNoLeaveToCloseAHeldSectionByHand(t *testing.T) {
	eachScript(t, func(t *testing.T, w host.World, give func(*cluster, string, string) control.Code) {
		c := runningModes(t, w)
		c.switchesAreHome()
		name := c.switchOf(plan.Restoration)
		tie := "/v1/transfers/" + name
		c.must("PUT", tie+longWait, "")
		thaw := c.freeze(c.moverOf(name))
		require.Equal(t, control.NotPermitted, give(c, "DELETE", tie))
		c.must("PUT", c.zone+"/hold?id=crew", "")
		thaw()
		require.Equal(t, control.TransferDeclined, give(c, "DELETE", tie))
		c.must("DELETE", tie+longWait, "")
	})
}

func TestAHoldThatIsHeardLateStopsNoLaterWithdrawalByHand(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := runningModes(t, n)
		c.switchesAreHome()
		name := c.switchOf(plan.Restoration)
		heal := c.partFromItsZone(n, c.nodeOfSwitch(name))
		c.must("PUT", c.zone+"/hold?id=crew", "")
		time.Sleep(5 * time.Second)
		time.AfterFunc(time.Second, heal)
		c.must("DELETE", "/v1/transfers/"+name+longWait, "")
	})
}

// partFromItsZone cuts a node off from the first feeder's agents.
func (c *cluster) partFromItsZone(n *network, id node.ID) (heal func()) {
	var heals []func()
	for _, agent := range c.agents() {
		heals = append(heals, c.sever(n, agent, id))
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

func TestAFastTripStopsARequestThatItsZoneHadNotHeard(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		g := runningGeared(t, n, plan.Restoration, gateway.Modbus)
		heal := g.partFromItsZone(n, g.id)
		require.Equal(t, control.NotPermitted, g.call("PUT", g.path, "").code)
		g.must("PUT", "/v1/mode"+longWait, fastTrip)
		heal()
		time.Sleep(10 * time.Second)
		g.made()
		require.Contains(t, string(g.must("GET", g.zone, "")), node.FireOrdered.String())
	})
}

func TestWhatSwitchgearHearsLateStopsNoLaterOrder(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		g := runningGeared(t, n, plan.Restoration, gateway.Modbus)
		after := func(unheard func(), method string) answer {
			heal := g.partFromItsZone(n, g.id)
			unheard()
			time.Sleep(3 * time.Second)
			time.AfterFunc(2*time.Second, heal)
			return g.call(method, g.path+longWait, "")
		}
		hold := func() { g.must("PUT", g.zone+"/hold", "") }
		require.Empty(t, after(func() { hold(); g.must("DELETE", g.zone+"/hold", "") }, "PUT").code)
		require.Empty(t, after(hold, "DELETE").code)
	})
}

func TestARequestThatNeverArrivedIsNotRepeatedAfterAHold(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		time.Sleep(5 * time.Second)
		g.must("PUT", g.zone+"/hold?id=crew", "")
		g.must("DELETE", g.zone+"/hold?id=crew", "")
		require.Equal(t, control.NotTaken, g.call("PUT", g.path, "", "Epochrelay-Given", "-3000").code)
		g.made()
	})
}

func TestARepeatRevivesNoHandOperatedRequestThatAHoldHasStopped(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.switchesAreHome()
		name := c.switchOf(plan.Restoration)
		give := func() control.Code {
			return c.call("PUT", "/v1/transfers/"+name, "", "Epochrelay-Order", "restore-1").code
		}
		thaw := c.freeze(c.moverOf(name))
		require.Equal(t, control.NotPermitted, give())
		c.must("PUT", c.zone+"/hold?id=crew", "")
		c.must("DELETE", c.zone+"/hold?id=crew", "")
		thaw()
		require.NotEmpty(t, give(), "it has leave to close")
	})
}

func TestAHoldThatCameAndWentUnheardStopsNoLaterRequestByHand(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := runningModes(t, n)
		c.switchesAreHome()
		name := c.switchOf(plan.Restoration)
		heal := c.partFromItsZone(n, c.nodeOfSwitch(name))
		c.must("PUT", c.zone+"/hold?id=crew", "")
		c.must("DELETE", c.zone+"/hold?id=crew", "")
		time.Sleep(5 * time.Second)
		time.AfterFunc(time.Second, heal)
		c.must("PUT", "/v1/transfers/"+name+longWait, "")
	})
}

func TestAFastTripThatCameAndWentUnheardStopsARequest(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		g := runningGeared(t, n, plan.Restoration, gateway.Modbus)
		heal := g.partFromItsZone(n, g.id)
		require.Equal(t, control.NotPermitted, g.call("PUT", g.path, "").code)
		g.must("PUT", g.zone+"/mode"+longWait, fastTrip)
		g.must("PUT", g.zone+"/mode"+longWait, normal)
		heal()
		time.Sleep(10 * time.Second)
		require.Equal(t, "home", g.gear.Position(), "it closed by itself")
	})
}

func TestAnElectionDatesNoUnheardHoldAfresh(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		g := runningGeared(t, n, plan.Restoration, gateway.Modbus)
		g.must("PUT", g.path+longWait, "")
		heal := g.partFromItsZone(n, g.id)
		g.must("PUT", g.zone+"/hold", "")
		withdrawal := g.waiting("DELETE", g.path+longWait, "")
		time.Sleep(2 * time.Second)
		g.without(g.leader())
		time.Sleep(2 * time.Second)
		heal()
		require.NotEqual(t, control.TransferDeclined, <-withdrawal, "an earlier hold has stopped it since")
	})
}
