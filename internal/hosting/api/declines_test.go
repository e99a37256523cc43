package api_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A zone with no leader keeps the request waiting, and the person comes meanwhile.
func TestAPersonWhoTakesARelayStopsATransferThatHasAsked(t *testing.T) {
	for _, wait := range []string{"?wait=30s", "?wait=2s"} {
		t.Run(wait, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				n := newNetwork(w)
				c := running(t, n)
				heal := n.cut(node.Agent(1, 0), node.Agent(1, 1), node.Agent(1, 2))
				time.AfterFunc(3*time.Second, func() {
					c.turn(node.Relay(1, 0), "panel 1")
					time.AfterFunc(time.Second, heal)
				})
				want := map[string]control.Code{"?wait=30s": control.TransferDeclined, "?wait=2s": control.NotPermitted}[wait]
				require.Equal(t, want, c.call("PUT", there+wait, "").code)
				time.Sleep(2 * plan.Promise)
				standing := decoded[control.Standing](c, "GET", there, "")
				require.False(t, standing.Connected || standing.Permitted)
				require.Contains(t, c.events("ordered")[0].Text, "local control, and its request is withdrawn")
			})
		})
	}
}

// A declined request that stays asked for blocks the feeder's other transfers. It gets no permit until you ask again or, if it
// may be in force, until the feeder accepts it.
//
//reference:operations Ties and islands
func TestASwitchThatIsDeclinedAfterAskingStaysOpenUntilItIsAskedAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		name := c.switchOf(plan.Restoration)
		tie, mover := "/v1/transfers/"+name, c.moverOf(name)
		thaw := c.freeze(mover)
		time.AfterFunc(time.Second, func() { c.call("PUT", c.zone+"/hold?wait=1s", "") })
		require.Equal(t, control.TransferDeclined, c.call("PUT", tie+longWait, "").code)
		thaw()
		c.must("DELETE", c.zone+"/hold"+longWait, "")
		c.awaitGroups(c.fastest())
		shown := decoded[control.Standing](c, "GET", tie, "")
		require.Equal(t, []any{false, "open"}, []any{shown.Permitted, shown.Position})
		c.must("PUT", tie+longWait, "")
	})
}

func TestATransferThatMayBeInForceIsNotTakenBack(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := running(t, n)
		c.must("PUT", there+longWait, "")
		heal := n.cut(node.Agent(1, 0), node.Agent(1, 1), node.Agent(1, 2))
		c.restart(node.Site(slices.IndexFunc(c.plan.Sites, func(s plan.Site) bool { return "/v1/transfers/"+s.Name == there })))
		c.turn(node.Relay(1, 0), "panel 1")
		time.AfterFunc(3*time.Second, heal)
		require.Contains(t, c.call("PUT", there+longWait, "").refusal().Message, "It stays asked for")
		require.True(t, decoded[control.Standing](c, "GET", there, "").Connected)
	})
}

// The operator's wait ran out before the permit came, so the tie is still open when they ask again.
//
// A refusal may say that the switch counts as in force. Do not close it, since an island, a hold, a person or a lockout has
// come after its permit.
//
//reference:operations Ties and islands
func TestARepeatGivesNoLeaveToCloseThatAFirstRequestWouldNotGet(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"nothing":    nil,
		"an island":  func(c *cluster) { c.call("PUT", "/v1/islands/"+c.switchOf(plan.Island)+"?already=true&wait=2s", "") },
		"a hold":     func(c *cluster) { c.must("PUT", c.zone+"/hold"+longWait, "") },
		"a person's": func(c *cluster) { c.turn(c.moverOf(c.switchOf(plan.Restoration)), "panel 1") },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c := runningModes(t, w)
				tie := "/v1/transfers/" + c.switchOf(plan.Restoration)
				c.must("PUT", tie+longWait, "")
				if meanwhile == nil {
					require.True(t, decoded[control.Standing](c, "PUT", tie+longWait, "").Permitted)
					return
				}
				meanwhile(c)
				time.Sleep(2 * time.Second)
				repeat := c.call("PUT", tie+longWait, "")
				require.Equal(t, control.TransferDeclined, repeat.code, "leave to close")
				require.Contains(t, repeat.refusal().Message, "If it is still open, do not close it")
				shown := decoded[control.Standing](c, "GET", tie, "")
				require.True(t, shown.Connected, "it may be closed, so its request stands")
				require.False(t, shown.Permitted && shown.Declined != "")
			})
		})
	}
}

// A withdrawal waits while another switch has cut off load of the same feeder, since the two may open one line.
//
//reference:operations Ties and islands
func TestADeclinedRestorationSaysWhileItsSectionMustStayOpen(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		name := c.switchOf(plan.Restoration)
		tie, moved := "/v1/transfers/"+name, c.moverOf(name)
		supplier := c.plan.Zones[1]
		number, _ := supplier.ModeNamed(name)
		c.stops[node.Relay(1, supplier.Modes[number-1].Moves[0].Relay)]()
		time.AfterFunc(15*time.Second, func() {
			c.stops[moved]()
			c.call("PUT", "/v1/zones/"+supplier.Name+"/hold?wait=1s", "")
		})
		answer := c.call("PUT", tie+"?wait=30s", "")
		require.Equal(t, control.TransferDeclined, answer.code)
		require.Equal(t, c.inMode(name)[moved.Index()], c.groups()[moved.Index()])
		require.Contains(t, answer.refusal().Message, "withdraw it")
		require.Contains(t, c.call("DELETE", tie, "").refusal().Message, "must stay open")
	})
}
