package switches_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// The repeat of an order that a switch has carried out only reports how that stands. It moves nothing again, whatever has undone the order.
func TestARepeatUndoesNoLaterRequestOfTheController(t *testing.T) {
	for _, arrived := range []bool{true, false} {
		t.Run(fmt.Sprint("arrived=", arrived), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
				time.Sleep(time.Second)
				withdraw := g.Repeatable("DELETE", g.Path+rig.LongWait)
				if arrived {
					require.Empty(t, withdraw())
				}
				time.Sleep(3 * time.Second)
				g.Turn("request on")
				g.AwaitShown("away")
				require.Equal(t, reply.Superseded, withdraw())
				time.Sleep(5 * time.Second)
				require.Equal(t, "away", g.Gear.Position())
			})
		})
	}
}

func TestARepeatClosesNoTieThatAnIslandHasOpened(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		time.Sleep(time.Second)
		ask, island := g.Repeatable("PUT", g.Path+rig.LongWait), "/v1/islands/"+g.SwitchOf(plan.Island)+"?already=true"
		require.Empty(t, ask())
		g.Call("PUT", island, "")
		g.AwaitShown("open")
		g.Call("DELETE", island, "")
		time.Sleep(5 * time.Second)
		require.Equal(t, reply.NotTaken, ask())
		time.Sleep(5 * time.Second)
		require.Equal(t, "open", g.Gear.Position())
	})
}

func TestARepeatAfterAHoldOpensNoSectionThatIsHome(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		c.SwitchesAreHome()
		tie := "/v1/transfers/" + c.SwitchOf(plan.Restoration)
		c.Must("PUT", tie+rig.LongWait, "")
		withdraw := c.Repeatable("DELETE", tie+rig.LongWait)
		require.Equal(t, []reply.Code{"", ""}, []reply.Code{withdraw(), withdraw()})
		time.Sleep(time.Second)
		c.Must("PUT", c.Zone+"/hold?id=crew", "")
		time.Sleep(time.Second)
		require.Equal(t, reply.TransferDeclined, withdraw(), "its client may have had no answer, and would close the section now")
		require.Equal(t, "home", rig.Decoded[sites.Standing](c, "GET", tie, "").Position)
		c.Without(c.NodeOfSwitch(c.SwitchOf(plan.Restoration)))()
		require.Equal(t, reply.TransferDeclined, withdraw(), "its node has forgotten the key")
	})
}

func TestAnOldWithdrawalClosesNoSectionThatHasBeenOpenedSince(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				var name string
				c := rig.Deployed(t, w, func(p *plan.Plan, _ *inventory.Inventory) {
					rig.ChangeSite(t, p, slices.IndexFunc(p.Sites, func(s plan.Site) bool { return "/v1/transfers/"+s.Name == rig.There }), func(s *plan.Site) { name, s.Control = s.Name, plan.Switched })
				}).Run()
				old := c.Repeatable("DELETE", rig.There+rig.LongWait)
				time.Sleep(3 * time.Second)
				c.Must("PUT", rig.Back+rig.LongWait, "")
				require.Equal(t, reply.TransferConflict, c.Call("PUT", rig.There+rig.LongWait, "").Code)
				c.Must("DELETE", rig.Back+rig.LongWait, "")
				time.Sleep(time.Second)
				refusal := reply.Superseded
				if restarts {
					c.Without(c.NodeOfSwitch(name))()
					refusal = reply.TransferDeclined // nothing is left to show the opening
				}
				require.Equal(t, refusal, old())
			})
		})
	}
}

func TestARefusedRepeatOfASpentRequestOpensNoSection(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		c.SwitchesAreHome()
		name := c.SwitchOf(plan.Restoration)
		ask := c.Repeatable("PUT", "/v1/transfers/"+name+"?wait=1s")
		ask()
		c.Must("DELETE", "/v1/transfers/"+name+rig.LongWait, "")
		c.Without(c.MoverOf(name))
		time.Sleep(5 * time.Second)
		require.NotEmpty(t, ask())
		require.NotContains(t, string(c.Must("GET", c.Zone, "")), "got no permit")
	})
}

func TestARepeatThatSwitchgearNeverTookUndoesNoLaterRequest(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		time.Sleep(time.Second)
		g.Turn("writes refused")
		ask := g.Repeatable("PUT", g.Path)
		require.NotEmpty(t, ask())
		g.Turn("writes sound")
		for _, step := range [][2]string{{"request on", "away"}, {"request off", "home"}} {
			time.Sleep(3 * time.Second)
			g.Turn(step[0])
			g.AwaitShown(step[1])
		}
		require.NotEmpty(t, ask())
		require.Equal(t, "home", g.Gear.Position())
	})
}

func TestARequestByHandIsNotSupersededByItsOwnFirstTry(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		c.SwitchesAreHome()
		name := c.SwitchOf(plan.Restoration)
		start := c.Without(c.MoverOf(name))
		time.Sleep(5 * time.Second)
		ask := c.Repeatable("PUT", "/v1/transfers/"+name+"?wait=1s")
		require.NotEmpty(t, ask())
		start()
		time.Sleep(5 * time.Second)
		require.NotEqual(t, reply.Superseded, ask(), "its refusal had it counted as open")
		time.Sleep(5 * time.Second)
		c.Without(c.NodeOfSwitch(name))()
		time.Sleep(time.Second)
		require.NotEqual(t, reply.Superseded, ask(), "the log has its own status")
	})
}
