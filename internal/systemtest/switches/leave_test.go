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
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

const staleLeave = "it is told to close"

// slowSupplier freezes a relay of the feeder that supplies a restoration, so that its request waits.
func slowSupplier(c *rig.Cluster) (tie string, thaw func()) {
	name, supplier := c.SwitchOf(plan.Restoration), c.Plan.Zones[1]
	number, _ := supplier.ModeNamed(name)
	return "/v1/transfers/" + name, c.Freeze(node.Relay(1, supplier.Modes[number-1].Moves[0].Relay))
}

func TestALeaveThatNobodyHeardLapsesWithNoSwitchgearAbout(t *testing.T) {
	var read, repeat bool
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		tie, thaw := slowSupplier(c)
		require.Equal(t, reply.NotPermitted, c.Call("PUT", tie+"?wait=2s", "").Code)
		thaw()
		c.Await("the permit, for one who polls", func() bool { return rig.Decoded[sites.Standing](c, "GET", tie, "").Permitted })
		c.Turn(node.Relay(1, 0), "panel 1")
		time.Sleep(3 * time.Second)
		shown := rig.Decoded[sites.Standing](c, "GET", tie, "")
		require.True(t, shown.Connected, "it may be closed, so its request stands")
		read, repeat = shown.Permitted || shown.Position != "", c.Call("PUT", tie+"?wait=2s", "").Code == ""
	})
	require.Equal(t, []bool{false, false}, []bool{read, repeat}, staleLeave)
}

// Once a hand-operated switch's permit has lapsed, `ctl show` gives `doubt` and no `position`. Close nothing, and leave closed
// what is closed. `connected` says whether it counts as in force, and `ctl show zone` has its logged position. The permit comes
// back by itself.
func TestAReadingShowsALeaveForAsLongAsItStands(t *testing.T) {
	for name, tc := range map[string]struct {
		start    func(*testing.T, host.World) (*rig.Cluster, string)
		position string
	}{
		"a restoration": {func(t *testing.T, w host.World) (*rig.Cluster, string) {
			c := rig.RunningModes(t, w)
			return c, "/v1/transfers/" + c.SwitchOf(plan.Restoration)
		}, "away"},
		"a transfer with no modes": {func(t *testing.T, w host.World) (*rig.Cluster, string) { return rig.Running(t, w), rig.There }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c, tie := tc.start(t, w)
				requireShown := func(permitted bool, position string) {
					time.Sleep(3 * time.Second)
					asked := time.Now()
					s := rig.Decoded[sites.Standing](c, "GET", tie, "")
					require.Equal(t, []any{true, permitted, position, !permitted, ""}, []any{s.Connected, s.Permitted, s.Position, s.Doubt != "", s.Declined})
					require.Less(t, time.Since(asked), 500*time.Millisecond)
				}
				c.Must("PUT", tie+rig.LongWait, "")
				requireShown(true, tc.position)
				time.AfterFunc(3*time.Second, c.Freeze(nodeAt(c, tie)))
				require.True(t, rig.Decoded[sites.Standing](c, "GET", tie, "").Permitted, "a pause of its node ends no leave")
				c.Turn(node.Relay(1, 0), "panel 1")
				requireShown(false, "")
				require.NotEmpty(t, c.Call("PUT", tie+"?wait=2s", "").Code, staleLeave)
				c.Turn(node.Relay(1, 0), "local off")
				time.Sleep(time.Second)
				c.Must("DELETE", "/v1/relays/"+c.Plan.Zones[1].Relays[0].Name+"/hold"+rig.LongWait, "")
				requireShown(true, tc.position)
			})
		})
	}
}

func TestAReadingGivesNoLeaveThatARepeatHasBeenDenied(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		tie := "/v1/transfers/" + c.SwitchOf(plan.Restoration)
		c.Must("PUT", tie+rig.LongWait, "")
		for _, id := range c.Agents() {
			c.Stops[id]()
		}
		time.Sleep(2 * time.Second)
		require.Equal(t, reply.NotPermitted, c.Call("PUT", tie+"?wait=5s", "").Code)
		require.False(t, rig.Decoded[sites.Standing](c, "GET", tie, "").Permitted, staleLeave)
	})
}

func TestAReadingAfterALostAnswerGivesNoLapsedLeave(t *testing.T) {
	var shown sites.Standing
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		tie := "/v1/transfers/" + c.SwitchOf(plan.Restoration)
		c.Call("PUT", tie+rig.LongWait, "") // the API cannot tell that this answer is lost
		c.Turn(c.MoverOf(c.SwitchOf(plan.Restoration)), "panel 1")
		time.Sleep(3 * time.Second)
		shown = rig.Decoded[sites.Standing](c, "GET", tie, "")
	})
	require.False(t, shown.Permitted, staleLeave)
}

func TestAReadingAfterALostAnswerGivesNoLeaveOntoALockout(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Island, gateway.Modbus)
		tie := "/v1/transfers/" + g.SwitchOf(plan.Restoration)
		g.Must("PUT", tie+rig.LongWait, "")
		g.Must("DELETE", tie+rig.LongWait, "")
		time.Sleep(3 * time.Second)
		require.Equal(t, "home", rig.Decoded[sites.Standing](g.Cluster, "GET", tie, "").Position)
		g.Turn("hand open")
		time.Sleep(3 * time.Second)
		require.Empty(t, rig.Decoded[sites.Standing](g.Cluster, "GET", tie, "").Position, staleLeave)
	})
}

// The withdrawal never arrives, so the repeat that it overtakes finds its own status at the node.
func TestAnOrderThatIsOvertakenGetsNoLapsedLeave(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.RunningModes(t, n)
		tie := "/v1/transfers/" + c.SwitchOf(plan.Restoration)
		c.Must("PUT", tie+rig.LongWait, "")
		heal := c.Sever(n, node.Operator(0), nodeAt(c, tie))
		repeat := make(chan reply.Code)
		go func() { repeat <- c.Call("PUT", tie+"?wait=15s", "").Code }()
		time.Sleep(3 * time.Second)
		require.Equal(t, reply.Unreachable, c.Call("DELETE", tie+"?wait=1s", "").Code)
		c.Turn(node.Relay(1, 0), "panel 1")
		time.Sleep(3 * time.Second)
		heal()
		require.NotEmpty(t, <-repeat, staleLeave)
	})
}

func TestALeaveThatTheNetworkHoldsUpIsNotGiven(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.Running(t, n)
		c.Must("PUT", rig.There+rig.LongWait, "")
		n.Spoil(time.Second, time.Second, 0)
		shown := rig.Decoded[sites.Standing](c, "GET", rig.There+"?wait=5s", "")
		require.Equal(t, []any{true, false, true, ""}, []any{shown.Connected, shown.Permitted, shown.Doubt != "", shown.Declined}, staleLeave)
		require.Equal(t, reply.NotPermitted, c.Call("PUT", rig.There+"?wait=8s", "").Code, staleLeave)
		n.Spoil(time.Millisecond, time.Millisecond, 0)
		time.Sleep(5 * time.Second)
		require.True(t, rig.Decoded[sites.Standing](c, "GET", rig.There, "").Permitted)
	})
}

// waitsThrough has the API lose a tie's node while that takes its leave, and the island's switchgear then moves.
func waitsThrough(t *testing.T, knob string, repeated bool) {
	var code reply.Code
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		g := rig.RunningGeared(t, n, plan.Island, gateway.Modbus)
		tie, thaw := slowSupplier(g.Cluster)
		first := make(chan reply.Code)
		go func() { first <- g.Call("PUT", tie+"?wait=15s", "").Code }()
		if time.Sleep(time.Second); repeated {
			g.Call("PUT", tie+"?wait=1s", "")
		}
		heal := g.Sever(n, node.Operator(0), nodeAt(g.Cluster, tie))
		thaw()
		time.Sleep(3 * time.Second)
		g.Turn(knob)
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
	var code reply.Code
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.Running(t, n)
		heal := n.Cut(node.Agent(1, 0), node.Agent(1, 1), node.Agent(1, 2))
		time.AfterFunc(plan.Promise+3*time.Second, func() {
			c.Sever(n, node.Operator(0), nodeAt(c, rig.There))
			heal()
			c.Turn(node.Relay(1, 0), "panel 1")
		})
		code = c.Call("PUT", rig.There+"?wait=30s", "").Code
	})
	require.Equal(t, reply.NotPermitted, code, staleLeave)
}
