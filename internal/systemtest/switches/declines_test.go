package switches_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// A zone with no leader keeps the request waiting, and the person comes meanwhile.
func TestAPersonWhoTakesARelayStopsATransferThatHasAsked(t *testing.T) {
	for _, wait := range []string{"?wait=30s", "?wait=2s"} {
		t.Run(wait, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				n := rig.NewNetwork(w)
				c := rig.Running(t, n)
				heal := n.Cut(node.Agent(1, 0), node.Agent(1, 1), node.Agent(1, 2))
				time.AfterFunc(3*time.Second, func() {
					c.Turn(node.Relay(1, 0), "panel 1")
					time.AfterFunc(time.Second, heal)
				})
				want := map[string]reply.Code{"?wait=30s": reply.TransferDeclined, "?wait=2s": reply.NotPermitted}[wait]
				require.Equal(t, want, c.Call("PUT", rig.There+wait, "").Code)
				time.Sleep(2 * plan.Promise)
				standing := rig.Decoded[sites.Standing](c, "GET", rig.There, "")
				require.False(t, standing.Connected || standing.Permitted)
				require.Contains(t, c.Events("ordered")[0].Text, "local control, and its request is withdrawn")
			})
		})
	}
}

// A declined request that stays asked for blocks the feeder's other transfers. It gets no permit until you ask again or, if it
// may be in force, until the feeder accepts it.
func TestASwitchThatIsDeclinedAfterAskingStaysOpenUntilItIsAskedAgain(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		name := c.SwitchOf(plan.Restoration)
		tie, mover := "/v1/transfers/"+name, c.MoverOf(name)
		thaw := c.Freeze(mover)
		time.AfterFunc(time.Second, func() { c.Call("PUT", c.Zone+"/hold?wait=1s", "") })
		require.Equal(t, reply.TransferDeclined, c.Call("PUT", tie+rig.LongWait, "").Code)
		thaw()
		c.Must("DELETE", c.Zone+"/hold"+rig.LongWait, "")
		c.AwaitGroups(c.Fastest())
		shown := rig.Decoded[sites.Standing](c, "GET", tie, "")
		require.Equal(t, []any{false, "open"}, []any{shown.Permitted, shown.Position})
		c.Must("PUT", tie+rig.LongWait, "")
	})
}

func TestATransferThatMayBeInForceIsNotTakenBack(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.Running(t, n)
		c.Must("PUT", rig.There+rig.LongWait, "")
		heal := n.Cut(node.Agent(1, 0), node.Agent(1, 1), node.Agent(1, 2))
		c.Restart(node.Site(slices.IndexFunc(c.Plan.Sites, func(s plan.Site) bool { return "/v1/transfers/"+s.Name == rig.There })))
		c.Turn(node.Relay(1, 0), "panel 1")
		time.AfterFunc(3*time.Second, heal)
		require.Contains(t, c.Call("PUT", rig.There+rig.LongWait, "").Refusal().Message, "It stays asked for")
		require.True(t, rig.Decoded[sites.Standing](c, "GET", rig.There, "").Connected)
	})
}

// The operator's wait ran out before the permit came, so the tie is still open when they ask again.
//
// A refusal may say that the switch counts as in force. Do not close it, since an island, a hold, a person or a lockout has
// come after its permit.
func TestARepeatGivesNoLeaveToCloseThatAFirstRequestWouldNotGet(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig.Cluster){
		"nothing": nil,
		"an island": func(c *rig.Cluster) {
			c.Call("PUT", "/v1/islands/"+c.SwitchOf(plan.Island)+"?already=true&wait=2s", "")
		},
		"a hold":     func(c *rig.Cluster) { c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "") },
		"a person's": func(c *rig.Cluster) { c.Turn(c.MoverOf(c.SwitchOf(plan.Restoration)), "panel 1") },
	} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.RunningModes(t, w)
				tie := "/v1/transfers/" + c.SwitchOf(plan.Restoration)
				c.Must("PUT", tie+rig.LongWait, "")
				if meanwhile == nil {
					require.True(t, rig.Decoded[sites.Standing](c, "PUT", tie+rig.LongWait, "").Permitted)
					return
				}
				meanwhile(c)
				time.Sleep(2 * time.Second)
				repeat := c.Call("PUT", tie+rig.LongWait, "")
				require.Equal(t, reply.TransferDeclined, repeat.Code, "leave to close")
				require.Contains(t, repeat.Refusal().Message, "If it is still open, do not close it")
				shown := rig.Decoded[sites.Standing](c, "GET", tie, "")
				require.True(t, shown.Connected, "it may be closed, so its request stands")
				require.False(t, shown.Permitted && shown.Declined != "")
			})
		})
	}
}

// A withdrawal waits while another switch has cut off load of the same feeder, since the two may open one line.
func TestADeclinedRestorationSaysWhileItsSectionMustStayOpen(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		name := c.SwitchOf(plan.Restoration)
		tie, moved := "/v1/transfers/"+name, c.MoverOf(name)
		supplier := c.Plan.Zones[1]
		number, _ := supplier.ModeNamed(name)
		c.Stops[node.Relay(1, supplier.Modes[number-1].Moves[0].Relay)]()
		time.AfterFunc(15*time.Second, func() {
			c.Stops[moved]()
			c.Call("PUT", "/v1/zones/"+supplier.Name+"/hold?wait=1s", "")
		})
		answer := c.Call("PUT", tie+"?wait=30s", "")
		require.Equal(t, reply.TransferDeclined, answer.Code)
		require.Equal(t, c.InMode(name)[moved.Index()], c.Groups()[moved.Index()])
		require.Contains(t, answer.Refusal().Message, "withdraw it")
		require.Contains(t, c.Call("DELETE", tie, "").Refusal().Message, "must stay open")
	})
}
