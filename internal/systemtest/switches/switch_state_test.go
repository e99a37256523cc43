package switches_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

func nodeAt(c *rig.Cluster, path string) node.ID {
	return node.Site(slices.IndexFunc(c.Plan.Sites, func(s plan.Site) bool { return "/v1/"+s.Kind()+"s/"+s.Name == path }))
}

// Switchgear that protection or a person has opened stays open until an operator asks for its transfer, or withdraws it.
func TestAfterALockoutAnOperatorsOrderClosesEitherWay(t *testing.T) {
	for method, end := range map[string]string{"PUT": "away", "DELETE": "home"} {
		t.Run(method, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
				if method == "PUT" {
					g.Must("PUT", g.Path+rig.LongWait, "")
					g.Made("open", "away")
				}
				g.Turn("hand open")
				g.Await("the alarm", func() bool { return g.Alarmed("stays open until it is withdrawn or asked for") })
				require.Equal(t, reply.NotTaken, g.Call(method, g.Path+"?wait=1s", "").Code)
				g.Turn("local off")
				time.Sleep(5 * time.Second)
				g.Made()
				require.Equal(t, end, rig.Decoded[sites.Standing](g.Cluster, method, g.Path+rig.LongWait, "").Position)
				g.Made(end)
			})
		})
	}
}

func TestADeclinedRestorationDoesNotCloseTheSectionThatLockedOut(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		mover := g.MoverOf(g.Name)
		g.Turn("hand open")
		g.AwaitShown("open")
		g.Turn("local off")
		g.Cluster.Turn(mover, "pickup on")
		time.AfterFunc(time.Second, func() { g.Call("PUT", g.Zone+"/hold?wait=1s", "") })
		require.Equal(t, reply.TransferDeclined, g.Call("PUT", g.Path+rig.LongWait, "").Code)
		g.Cluster.Turn(mover, "pickup off")
		g.Must("DELETE", g.Zone+"/hold"+rig.LongWait, "")
		time.Sleep(10 * time.Second)
		g.Made()
	})
}

func TestSlowSwitchgearIsNotSaidToHaveDroppedARequestThatItMayTake(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGearedAs(t, w, plan.Restoration, emulate.SwitchProfile(gateway.DNP3))
		g.Turn("slow 150ms")
		require.Equal(t, reply.NotPermitted, g.Call("PUT", g.Path+"?wait=120ms", "").Code)
		g.AwaitShown("away")
	})
}

func TestARepeatOfATransferWaitsWithTheFirst(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		time.AfterFunc(3*time.Second, c.Freeze(nodeAt(c, rig.There)))
		first := make(chan reply.Code)
		go func() { first <- c.Call("PUT", rig.There+rig.LongWait, "").Code }()
		time.Sleep(time.Second)
		repeat := c.Call("PUT", rig.There+rig.LongWait, "").Code
		require.Empty(t, <-first)
		require.Empty(t, repeat)
	})
}

func TestATransferDoesNotFreeItselfOverAPersonWhileTheAPIIsDown(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.Running(t, n)
		heal := n.Cut(node.Agent(1, 0), node.Agent(1, 1), node.Agent(1, 2))
		require.Equal(t, reply.NotPermitted, c.Call("PUT", rig.There+"?wait=2s", "").Code)
		back := n.Cut(node.Operator(0))
		c.Turn(node.Relay(1, 0), "panel 1")
		time.Sleep(time.Second)
		heal()
		time.Sleep(3 * plan.Promise)
		back()
		require.False(t, rig.Decoded[sites.Standing](c, "GET", rig.There+rig.LongWait, "").Permitted)
	})
}

// tapped is a world that keeps what is sent on the connections that it dials.
type tapped struct {
	host.World
	mutex sync.Mutex
	sent  []byte
}

type tappedConn struct {
	net.Conn
	in *tapped
}

func (w *tapped) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := w.World.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return tappedConn{conn, w}, nil
}

func (c tappedConn) Write(b []byte) (int, error) {
	c.in.mutex.Lock()
	c.in.sent = append(c.in.sent, b...)
	c.in.mutex.Unlock()
	return c.Conn.Write(b)
}

func TestAClosingOverMMSAsksForSynchronismAndInterlocking(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tap := &tapped{World: w}
		g := rig.RunningGeared(t, tap, plan.Restoration, gateway.MMS)
		g.Must("PUT", g.Path+rig.LongWait, "")
		g.Must("DELETE", g.Path+rig.LongWait, "")
		g.Made("open", "away", "open", "home")
		tap.mutex.Lock()
		defer tap.mutex.Unlock()
		const notATestThenBothChecks = "\x83\x01\x00\x84\x02\x06\xc0"
		require.Equal(t, 2, bytes.Count(tap.sent, []byte(notATestThenBothChecks)))
	})
}

func TestTheConsoleDoesNotTakeASilentGatewayForNoSwitchgear(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.Operate(tab)
		g.OpenFeeder(tab)
		thaw := g.Freeze(g.ID)
		rig.Press(tab, "Ask for "+g.Name)
		tab.Await(`document.querySelector('dialog')?.textContent.includes('not known whether it has switchgear')`)
		thaw()
		rig.Sign(tab, "Ada", "a fault at the head")
		tab.Await(rig.Outcome("done", "its switchgear has closed"))
	})
}

func TestAnOrderThatIsWaitingDoesNotOutlastALockoutAndARestart(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		thaw := g.Freeze(g.MoverOf(g.Name))
		answer := make(chan reply.Code)
		go func() { answer <- g.Call("PUT", g.Path+rig.LongWait, "").Code }()
		time.Sleep(2 * time.Second)
		g.Stops[g.ID]()
		g.Turn("hand open")
		g.Start(g.ID)
		thaw()
		time.Sleep(4 * time.Second)
		g.Turn("local off")
		require.Equal(t, reply.TransferDeclined, <-answer)
		time.Sleep(5 * time.Second)
		g.Made()
	})
}

func TestADeclinedRestorationDoesNotCloseASectionThatWasLockedOutSinceItsGatewayOpenedIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		mover := g.MoverOf(g.Name)
		g.Cluster.Turn(mover, "pickup on")
		g.Turn("request on")
		g.AwaitShown("open")
		for _, knob := range []string{"local on", "request off", "local off"} {
			g.Turn(knob)
			time.Sleep(time.Second)
		}
		time.AfterFunc(time.Second, func() { g.Call("PUT", g.Zone+"/hold?wait=1s", "") })
		require.Equal(t, reply.TransferDeclined, g.Call("PUT", g.Path+rig.LongWait, "").Code)
		g.Cluster.Turn(mover, "pickup off")
		time.Sleep(10 * time.Second)
		g.Made("open")
	})
}

func TestAHoldDoesNotCloseASectionThatItsGatewayHasOpened(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		mover := g.MoverOf(g.Name)
		g.Cluster.Turn(mover, "pickup on")
		time.AfterFunc(15*time.Second, func() { g.Call("PUT", g.Zone+"/hold?wait=1s", "") })
		require.Contains(t, g.Call("PUT", g.Path+rig.LongWait, "").Refusal().Message, "It stays asked for")
		g.Cluster.Turn(mover, "pickup off")
		time.Sleep(10 * time.Second)
		g.Made("open")
	})
}

func TestARefusalOfATransferWhoseNodeHasRestartedOutlastsItsZone(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.Running(t, n)
		agents := []node.ID{node.Agent(1, 0), node.Agent(1, 1), node.Agent(1, 2)}
		heal := n.Cut(agents...)
		c.Restart(nodeAt(c, rig.There))
		c.Turn(node.Relay(1, 0), "panel 1")
		time.AfterFunc(3*time.Second, heal)
		require.Equal(t, reply.TransferDeclined, c.Call("PUT", rig.There+rig.LongWait, "").Code)
		n.Cut(agents...)
		time.Sleep(3 * plan.Promise)
		require.False(t, rig.Decoded[sites.Standing](c, "GET", rig.There, "").Permitted, "it has freed itself")
	})
}

func TestANewLogNamesTheSwitchThatItWaitsFor(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		name := c.SwitchOf(plan.Restoration)
		tie := "/v1/transfers/" + name
		c.Must("PUT", tie+rig.LongWait, "")
		c.Stops[nodeAt(c, tie)]()
		c.LoseLog(0)
		c.Call("PUT", "/v1/begin?wait=5s", `{"all": true}`)
		c.Await("its name", func() bool { return c.Alarmed(name) && c.Alarmed("has not said where it stands") })
		require.Nil(t, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Mode)
	})
}
