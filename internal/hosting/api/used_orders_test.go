package api_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// repeatable returns what tries one request, with its key and its true date.
func (c *cluster) repeatable(method, path string) func() control.Code {
	given := time.Now()
	return func() control.Code {
		return c.call(method, path, "", "Epochrelay-Ticket", c.ticket(), "Epochrelay-Order", given.String(), "Epochrelay-Given", fmt.Sprint(-time.Since(given).Milliseconds())).code
	}
}

// The repeat of an order that a switch has carried out only reports how that stands. It moves nothing again, whatever has undone the order.
//
//reference:requests The sequence of orders
func TestARepeatUndoesNoLaterRequestOfTheController(t *testing.T) {
	for _, arrived := range []bool{true, false} {
		t.Run(fmt.Sprint("arrived=", arrived), func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
				time.Sleep(time.Second)
				withdraw := g.repeatable("DELETE", g.path+longWait)
				if arrived {
					require.Empty(t, withdraw())
				}
				time.Sleep(3 * time.Second)
				g.turn("request on")
				g.awaitShown("away")
				require.Equal(t, control.Superseded, withdraw())
				time.Sleep(5 * time.Second)
				require.Equal(t, "away", g.gear.Position())
			})
		})
	}
}

func TestARepeatClosesNoTieThatAnIslandHasOpened(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		time.Sleep(time.Second)
		ask, island := g.repeatable("PUT", g.path+longWait), "/v1/islands/"+g.switchOf(plan.Island)+"?already=true"
		require.Empty(t, ask())
		g.call("PUT", island, "")
		g.awaitShown("open")
		g.call("DELETE", island, "")
		time.Sleep(5 * time.Second)
		require.Equal(t, control.NotTaken, ask())
		time.Sleep(5 * time.Second)
		require.Equal(t, "open", g.gear.Position())
	})
}

func TestARepeatAfterAHoldOpensNoSectionThatIsHome(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		c.switchesAreHome()
		tie := "/v1/transfers/" + c.switchOf(plan.Restoration)
		c.must("PUT", tie+longWait, "")
		withdraw := c.repeatable("DELETE", tie+longWait)
		require.Equal(t, []control.Code{"", ""}, []control.Code{withdraw(), withdraw()})
		time.Sleep(time.Second)
		c.must("PUT", c.zone+"/hold?id=crew", "")
		time.Sleep(time.Second)
		require.Equal(t, control.TransferDeclined, withdraw(), "its client may have had no answer, and would close the section now")
		require.Equal(t, "home", decoded[control.Standing](c, "GET", tie, "").Position)
		c.without(c.nodeOfSwitch(c.switchOf(plan.Restoration)))()
		require.Equal(t, control.Superseded, withdraw(), "its node has forgotten the key")
	})
}

func TestAnOldWithdrawalClosesNoSectionThatHasBeenOpenedSince(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				var name string
				c := deployed(t, w, func(p *plan.Plan, _ *inventory.Inventory) {
					changeSite(t, p, slices.IndexFunc(p.Sites, func(s plan.Site) bool { return "/v1/transfers/"+s.Name == there }), func(s *plan.Site) { name, s.Control = s.Name, plan.Switched })
				}).run()
				old := c.repeatable("DELETE", there+longWait)
				time.Sleep(3 * time.Second)
				c.must("PUT", back+longWait, "")
				require.Equal(t, control.TransferConflict, c.call("PUT", there+longWait, "").code)
				c.must("DELETE", back+longWait, "")
				if time.Sleep(time.Second); restarts {
					c.without(c.nodeOfSwitch(name))()
				}
				require.Equal(t, control.Superseded, old())
			})
		})
	}
}

func TestARefusedRepeatOfASpentRequestOpensNoSection(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		c.switchesAreHome()
		name := c.switchOf(plan.Restoration)
		ask := c.repeatable("PUT", "/v1/transfers/"+name+"?wait=1s")
		ask()
		c.must("DELETE", "/v1/transfers/"+name+longWait, "")
		c.without(c.moverOf(name))
		time.Sleep(5 * time.Second)
		require.NotEmpty(t, ask())
		require.NotContains(t, string(c.must("GET", c.zone, "")), "got no permit")
	})
}

func TestARepeatThatSwitchgearNeverTookUndoesNoLaterRequest(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Restoration, gateway.Modbus)
		time.Sleep(time.Second)
		g.turn("writes refused")
		ask := g.repeatable("PUT", g.path)
		require.NotEmpty(t, ask())
		g.turn("writes sound")
		for _, step := range [][2]string{{"request on", "away"}, {"request off", "home"}} {
			time.Sleep(3 * time.Second)
			g.turn(step[0])
			g.awaitShown(step[1])
		}
		require.NotEmpty(t, ask())
		require.Equal(t, "home", g.gear.Position())
	})
}

func TestARequestByHandIsNotSupersededByItsOwnFirstTry(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		c.switchesAreHome()
		name := c.switchOf(plan.Restoration)
		start := c.without(c.moverOf(name))
		time.Sleep(5 * time.Second)
		ask := c.repeatable("PUT", "/v1/transfers/"+name+"?wait=1s")
		require.NotEmpty(t, ask())
		start()
		time.Sleep(5 * time.Second)
		require.NotEqual(t, control.Superseded, ask(), "its refusal had it counted as open")
		time.Sleep(5 * time.Second)
		c.without(c.nodeOfSwitch(name))()
		time.Sleep(time.Second)
		require.NotEqual(t, control.Superseded, ask(), "the log has its own status")
	})
}
