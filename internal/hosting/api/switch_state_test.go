package api_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

func (c *cluster) nodeAt(path string) node.ID {
	return node.Site(slices.IndexFunc(c.plan.Sites, func(s plan.Site) bool { return "/v1/"+s.Kind()+"s/"+s.Name == path }))
}

// Switchgear that protection or a person has opened stays open until an operator asks for its transfer, or withdraws it.
//
//reference:operations Ties and islands
func TestAfterALockoutAnOperatorsOrderClosesEitherWay(t *testing.T) {
	for method, end := range map[string]string{"PUT": "away", "DELETE": "home"} {
		t.Run(method, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
				if method == "PUT" {
					g.must("PUT", g.path+longWait, "")
					g.made("open", "away")
				}
				g.turn("hand open")
				g.await("the alarm", func() bool { return g.alarmed("stays open until it is withdrawn or asked for") })
				require.Equal(t, control.NotTaken, g.call(method, g.path+"?wait=1s", "").code)
				g.turn("local off")
				time.Sleep(5 * time.Second)
				g.made()
				require.Equal(t, end, decoded[control.Standing](g.cluster, method, g.path+longWait, "").Position)
				g.made(end)
			})
		})
	}
}

func TestADeclinedRestorationDoesNotCloseTheSectionThatLockedOut(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		mover := g.moverOf(g.name)
		g.turn("hand open")
		g.awaitShown("open")
		g.turn("local off")
		g.cluster.turn(mover, "pickup on")
		time.AfterFunc(time.Second, func() { g.call("PUT", g.zone+"/hold?wait=1s", "") })
		require.Equal(t, control.TransferDeclined, g.call("PUT", g.path+longWait, "").code)
		g.cluster.turn(mover, "pickup off")
		g.must("DELETE", g.zone+"/hold"+longWait, "")
		time.Sleep(10 * time.Second)
		g.made()
	})
}

func TestSlowSwitchgearIsNotSaidToHaveDroppedARequestThatItMayTake(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGearedAs(t, w, plan.Restoration, emulate.SwitchProfile(gateway.DNP3))
		g.turn("slow 150ms")
		require.Equal(t, control.NotPermitted, g.call("PUT", g.path+"?wait=120ms", "").code)
		g.awaitShown("away")
	})
}

func TestARepeatOfATransferWaitsWithTheFirst(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		time.AfterFunc(3*time.Second, c.freeze(c.nodeAt(there)))
		first := make(chan control.Code)
		go func() { first <- c.call("PUT", there+longWait, "").code }()
		time.Sleep(time.Second)
		repeat := c.call("PUT", there+longWait, "").code
		require.Empty(t, <-first)
		require.Empty(t, repeat)
	})
}

func TestATransferDoesNotFreeItselfOverAPersonWhileTheAPIIsDown(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := running(t, n)
		heal := n.cut(node.Agent(1, 0), node.Agent(1, 1), node.Agent(1, 2))
		require.Equal(t, control.NotPermitted, c.call("PUT", there+"?wait=2s", "").code)
		back := n.cut(node.Operator(0))
		c.turn(node.Relay(1, 0), "panel 1")
		time.Sleep(time.Second)
		heal()
		time.Sleep(3 * plan.Promise)
		back()
		require.False(t, decoded[control.Standing](c, "GET", there+longWait, "").Permitted)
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
	inBubble(t, func(t *testing.T, w host.World) {
		tap := &tapped{World: w}
		g := runningGeared(t, tap, plan.Restoration, gateway.MMS)
		g.must("PUT", g.path+longWait, "")
		g.must("DELETE", g.path+longWait, "")
		g.made("open", "away", "open", "home")
		tap.mutex.Lock()
		defer tap.mutex.Unlock()
		const notATestThenBothChecks = "\x83\x01\x00\x84\x02\x06\xc0"
		require.Equal(t, 2, bytes.Count(tap.sent, []byte(notATestThenBothChecks)))
	})
}

func TestTheConsoleDoesNotTakeASilentGatewayForNoSwitchgear(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.operate(tab)
		g.openFeeder(tab)
		thaw := g.freeze(g.id)
		press(tab, "Ask for "+g.name)
		tab.Await(`document.querySelector('dialog')?.textContent.includes('not known whether it has switchgear')`)
		thaw()
		sign(tab, "Ada", "a fault at the head")
		tab.Await(outcome("done", "its switchgear has closed"))
	})
}

func TestAnOrderThatIsWaitingDoesNotOutlastALockoutAndARestart(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		thaw := g.freeze(g.moverOf(g.name))
		answer := make(chan control.Code)
		go func() { answer <- g.call("PUT", g.path+longWait, "").code }()
		time.Sleep(2 * time.Second)
		g.stops[g.id]()
		g.turn("hand open")
		g.start(g.id)
		thaw()
		time.Sleep(4 * time.Second)
		g.turn("local off")
		require.Equal(t, control.TransferDeclined, <-answer)
		time.Sleep(5 * time.Second)
		g.made()
	})
}

func TestADeclinedRestorationDoesNotCloseASectionThatWasLockedOutSinceItsGatewayOpenedIt(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		mover := g.moverOf(g.name)
		g.cluster.turn(mover, "pickup on")
		g.turn("request on")
		g.awaitShown("open")
		for _, knob := range []string{"local on", "request off", "local off"} {
			g.turn(knob)
			time.Sleep(time.Second)
		}
		time.AfterFunc(time.Second, func() { g.call("PUT", g.zone+"/hold?wait=1s", "") })
		require.Equal(t, control.TransferDeclined, g.call("PUT", g.path+longWait, "").code)
		g.cluster.turn(mover, "pickup off")
		time.Sleep(10 * time.Second)
		g.made("open")
	})
}

func TestAHoldDoesNotCloseASectionThatItsGatewayHasOpened(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		mover := g.moverOf(g.name)
		g.cluster.turn(mover, "pickup on")
		time.AfterFunc(15*time.Second, func() { g.call("PUT", g.zone+"/hold?wait=1s", "") })
		require.Contains(t, g.call("PUT", g.path+longWait, "").refusal().Message, "It stays asked for")
		g.cluster.turn(mover, "pickup off")
		time.Sleep(10 * time.Second)
		g.made("open")
	})
}

func TestARefusalOfATransferWhoseNodeHasRestartedOutlastsItsZone(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := running(t, n)
		agents := []node.ID{node.Agent(1, 0), node.Agent(1, 1), node.Agent(1, 2)}
		heal := n.cut(agents...)
		c.restart(c.nodeAt(there))
		c.turn(node.Relay(1, 0), "panel 1")
		time.AfterFunc(3*time.Second, heal)
		require.Equal(t, control.TransferDeclined, c.call("PUT", there+longWait, "").code)
		n.cut(agents...)
		time.Sleep(3 * plan.Promise)
		require.False(t, decoded[control.Standing](c, "GET", there, "").Permitted, "it has freed itself")
	})
}

func TestANewLogNamesTheSwitchThatItWaitsFor(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		name := c.switchOf(plan.Restoration)
		tie := "/v1/transfers/" + name
		c.must("PUT", tie+longWait, "")
		c.stops[c.nodeAt(tie)]()
		c.loseLog(0)
		c.call("PUT", "/v1/begin?wait=5s", `{"all": true}`)
		c.await("its name", func() bool { return c.alarmed(name) && c.alarmed("has not said where it stands") })
		require.Nil(t, decoded[control.Zone](c, "GET", c.zone, "").Mode)
	})
}
