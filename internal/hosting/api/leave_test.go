package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const staleLeave = "it is told to close"

// slowSupplier freezes a relay of the feeder that supplies a restoration, so that its request waits.
func (c *cluster) slowSupplier() (tie string, thaw func()) {
	name, supplier := c.switchOf(plan.Restoration), c.plan.Zones[1]
	number, _ := supplier.ModeNamed(name)
	return "/v1/transfers/" + name, c.freeze(node.Relay(1, supplier.Modes[number-1].Moves[0].Relay))
}

func TestALeaveThatNobodyHeardLapsesWithNoSwitchgearAbout(t *testing.T) {
	var read, repeat bool
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		tie, thaw := c.slowSupplier()
		require.Equal(t, control.NotPermitted, c.call("PUT", tie+"?wait=2s", "").code)
		thaw()
		c.await("the permit, for one who polls", func() bool { return decoded[control.Standing](c, "GET", tie, "").Permitted })
		c.turn(node.Relay(1, 0), "panel 1")
		time.Sleep(3 * time.Second)
		shown := decoded[control.Standing](c, "GET", tie, "")
		require.True(t, shown.Connected, "it may be closed, so its request stands")
		read, repeat = shown.Permitted || shown.Position != "", c.call("PUT", tie+"?wait=2s", "").code == ""
	})
	require.Equal(t, []bool{false, false}, []bool{read, repeat}, staleLeave)
}

// Once a hand-operated switch's permit has lapsed, `ctl show` gives `doubt` and no `position`. Close nothing, and leave closed
// what is closed. `connected` says whether it counts as in force, and `ctl show zone` has its logged position. The permit comes
// back by itself.
//
//reference:operations Ties and islands
func TestAReadingShowsALeaveForAsLongAsItStands(t *testing.T) {
	for name, tc := range map[string]struct {
		start    func(*testing.T, host.World) (*cluster, string)
		position string
	}{
		"a restoration": {func(t *testing.T, w host.World) (*cluster, string) {
			c := runningModes(t, w)
			return c, "/v1/transfers/" + c.switchOf(plan.Restoration)
		}, "away"},
		"a transfer with no modes": {func(t *testing.T, w host.World) (*cluster, string) { return running(t, w), there }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c, tie := tc.start(t, w)
				requireShown := func(permitted bool, position string) {
					time.Sleep(3 * time.Second)
					asked := time.Now()
					s := decoded[control.Standing](c, "GET", tie, "")
					require.Equal(t, []any{true, permitted, position, !permitted, ""}, []any{s.Connected, s.Permitted, s.Position, s.Doubt != "", s.Declined})
					require.Less(t, time.Since(asked), 500*time.Millisecond)
				}
				c.must("PUT", tie+longWait, "")
				requireShown(true, tc.position)
				time.AfterFunc(3*time.Second, c.freeze(c.nodeAt(tie)))
				require.True(t, decoded[control.Standing](c, "GET", tie, "").Permitted, "a pause of its node ends no leave")
				c.turn(node.Relay(1, 0), "panel 1")
				requireShown(false, "")
				require.NotEmpty(t, c.call("PUT", tie+"?wait=2s", "").code, staleLeave)
				c.turn(node.Relay(1, 0), "local off")
				time.Sleep(time.Second)
				c.must("DELETE", "/v1/relays/"+c.plan.Zones[1].Relays[0].Name+"/hold"+longWait, "")
				requireShown(true, tc.position)
			})
		})
	}
}

func TestAReadingGivesNoLeaveThatARepeatHasBeenDenied(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		tie := "/v1/transfers/" + c.switchOf(plan.Restoration)
		c.must("PUT", tie+longWait, "")
		for _, id := range c.agents() {
			c.stops[id]()
		}
		time.Sleep(2 * time.Second)
		require.Equal(t, control.NotPermitted, c.call("PUT", tie+"?wait=5s", "").code)
		require.False(t, decoded[control.Standing](c, "GET", tie, "").Permitted, staleLeave)
	})
}

func TestAReadingAfterALostAnswerGivesNoLapsedLeave(t *testing.T) {
	var shown control.Standing
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		tie := "/v1/transfers/" + c.switchOf(plan.Restoration)
		c.call("PUT", tie+longWait, "") // the API cannot tell that this answer is lost
		c.turn(c.moverOf(c.switchOf(plan.Restoration)), "panel 1")
		time.Sleep(3 * time.Second)
		shown = decoded[control.Standing](c, "GET", tie, "")
	})
	require.False(t, shown.Permitted, staleLeave)
}

func TestAReadingAfterALostAnswerGivesNoLeaveOntoALockout(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Island, gateway.Modbus)
		tie := "/v1/transfers/" + g.switchOf(plan.Restoration)
		g.must("PUT", tie+longWait, "")
		g.must("DELETE", tie+longWait, "")
		time.Sleep(3 * time.Second)
		require.Equal(t, "home", decoded[control.Standing](g.cluster, "GET", tie, "").Position)
		g.turn("hand open")
		time.Sleep(3 * time.Second)
		require.Empty(t, decoded[control.Standing](g.cluster, "GET", tie, "").Position, staleLeave)
	})
}

// The withdrawal never arrives, so the repeat that it overtakes finds its own status at the node.
func TestAnOrderThatIsOvertakenGetsNoLapsedLeave(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := runningModes(t, n)
		tie := "/v1/transfers/" + c.switchOf(plan.Restoration)
		c.must("PUT", tie+longWait, "")
		heal := c.sever(n, node.Operator(0), c.nodeAt(tie))
		repeat := make(chan control.Code)
		go func() { repeat <- c.call("PUT", tie+"?wait=15s", "").code }()
		time.Sleep(3 * time.Second)
		require.Equal(t, control.Unreachable, c.call("DELETE", tie+"?wait=1s", "").code)
		c.turn(node.Relay(1, 0), "panel 1")
		time.Sleep(3 * time.Second)
		heal()
		require.NotEmpty(t, <-repeat, staleLeave)
	})
}

func TestALeaveThatTheNetworkHoldsUpIsNotGiven(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := running(t, n)
		c.must("PUT", there+longWait, "")
		n.spoil(time.Second, time.Second, 0)
		shown := decoded[control.Standing](c, "GET", there+"?wait=5s", "")
		require.Equal(t, []any{true, false, true, ""}, []any{shown.Connected, shown.Permitted, shown.Doubt != "", shown.Declined}, staleLeave)
		require.Equal(t, control.NotPermitted, c.call("PUT", there+"?wait=8s", "").code, staleLeave)
		n.spoil(time.Millisecond, time.Millisecond, 0)
		time.Sleep(5 * time.Second)
		require.True(t, decoded[control.Standing](c, "GET", there, "").Permitted)
	})
}

// waitsThrough has the API lose a tie's node while that takes its leave, and the island's switchgear then moves.
func waitsThrough(t *testing.T, knob string, repeated bool) {
	var code control.Code
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		g := runningGeared(t, n, plan.Island, gateway.Modbus)
		tie, thaw := g.slowSupplier()
		first := make(chan control.Code)
		go func() { first <- g.call("PUT", tie+"?wait=15s", "").code }()
		if time.Sleep(time.Second); repeated {
			g.call("PUT", tie+"?wait=1s", "")
		}
		heal := g.sever(n, node.Operator(0), g.nodeAt(tie))
		thaw()
		time.Sleep(3 * time.Second)
		g.turn(knob)
		time.Sleep(2 * time.Second)
		heal()
		code = <-first
	})
	require.NotEmpty(t, code, staleLeave)
}

func TestAnOrderThatHasBeenRepeatedGetsNoLeaveOntoALockout(t *testing.T) {
	waitsThrough(t, "hand open", true)
}

func TestARetractionGetsNoLeaveOntoAnIsland(t *testing.T) {
	waitsThrough(t, "hand away", false)
}

// Its zones are down, so the transfer frees itself, and its order waits in vain for a save.
func TestAnOrderThatRunsOutGetsNoLeaveFromAnOldAnswer(t *testing.T) {
	var code control.Code
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := running(t, n)
		heal := n.cut(node.Agent(1, 0), node.Agent(1, 1), node.Agent(1, 2))
		time.AfterFunc(plan.Promise+3*time.Second, func() {
			c.sever(n, node.Operator(0), c.nodeAt(there))
			heal()
			c.turn(node.Relay(1, 0), "panel 1")
		})
		code = c.call("PUT", there+"?wait=30s", "").code
	})
	require.Equal(t, control.NotPermitted, code, staleLeave)
}
