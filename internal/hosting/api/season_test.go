package api_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// inSeason has F1 to F5 at one substation, and F6 at another. All have fire risk.
var inSeason = planned("testdata/season.toml")

// duringRedFlag runs a test in both layouts, with every feeder in fast trip for a standing order.
func duringRedFlag(t *testing.T, test func(*testing.T, *amender, *grid.Grid)) {
	t.Parallel()
	layouts := map[string]func(host.World) host.World{"each": func(w host.World) host.World { return w }, "served": func(w host.World) host.World { return served{w} }}
	for name, layout := range layouts {
		t.Run(name, func(t *testing.T) {
			if name == "each" {
				sweeptest.Long(t)
			}
			inBubble(t, func(t *testing.T, w host.World) {
				a := amending(t, layout(w), inSeason)
				g, _ := inSeason()
				a.must("PUT", redFlag, fastTrip)
				test(t, a, g)
			})
		})
	}
}

// withNewCTs returns a grid in which one relay must be loaded.
func withNewCTs(g *grid.Grid, relay string) *grid.Grid {
	next := without(g, "", "")
	next.Relays[slices.IndexFunc(next.Relays, func(r grid.Relay) bool { return r.Name == relay })].CTRatio *= 1.25
	return next
}

func (a *amender) says(want int, args ...string) string {
	a.t.Helper()
	status, said := a.main(args...)
	require.Equal(a.t, want, status, said)
	return said
}

// tryRollout plans the grid that was last written after the running one, and begins to roll that out.
func (a *amender) tryRollout() (status int, said string) {
	running, now := filepath.Join(a.folder, plan.FileName), filepath.Join(a.folder, api.GridFile)
	status, said = a.main("plan", filepath.Join(a.scratch, "grid.toml"), "--out", a.scratch, "--after", running, "--after-grid", now, a.sameScheme())
	if status != 0 {
		return status, said
	}
	return a.main("rollout", "begin", a.dir, "--from", running, "--to", filepath.Join(a.scratch, plan.FileName), "--grid", now, "--inventory", filepath.Join(a.scratch, "inventory.toml"))
}

func (a *amender) waive(status int, feeders ...string) string {
	a.t.Helper()
	return a.says(status, append([]string{
		"ctl", "mode", "normal", "--for-rollout", "--id", "loading", "--by", "Bo", "--api", a.url, "--token-file", filepath.Join(a.folder, api.Operate.TokenFile()),
	}, feeders...)...)
}

// isIn goes by a feeder's devices.
func (c *cluster) isIn(feeder, mode string) bool {
	zone := c.plan.ZoneNamed(feeder)
	number, _ := zone.Takes(mode)
	for r, end := range zone.Ends(number) {
		if relay := &zone.Relays[r]; !relay.IsFuse() && relay.Fallback(c.relays[node.Relay(zone.Index, r)].Group()) != end {
			return false
		}
	}
	return true
}

// stillness returns what requires that no relay of some feeders has done anything since.
func (c *cluster) stillness(feeders ...string) (check func()) {
	running := c.plan
	acts := func() (counts []int64) {
		for _, name := range feeders {
			counts = append(counts, c.acts[running.ZoneNamed(name).Index].Load())
		}
		return counts
	}
	before := acts()
	return func() { require.Equal(c.t, before, acts(), "a relay of %v has moved", feeders) }
}

// unmet says why the red flag is, by the feeders' names.
func (c *cluster) unmet() map[string]string {
	orders, why := c.standingOrders(), map[string]string{}
	i := slices.IndexFunc(orders, func(o control.StandingOrder) bool { return o.ID == "red-flag" })
	require.GreaterOrEqual(c.t, i, 0, "the order is lost")
	for _, part := range orders[i].Unmet {
		why[part.Zone] = part.Why
	}
	return why
}

func (c *cluster) awaitRedFlagAlone() {
	c.await("the red flag to be met, and no other order to stand", func() bool { return len(c.unmet()) == 0 && len(c.standingOrders()) == 1 })
}

// takesOrders requires that of a feeder in fast trip.
func (c *cluster) takesOrders(feeder string) {
	c.must("PUT", "/v1/orders/crew?wait=30s", fmt.Sprintf(`{"mode": "fast-trip", "zones": [%q]}`, feeder))
	c.must("DELETE", "/v1/orders/crew?wait=30s", "")
}

// takeSteps does all that is left of a change, and calls after once each step is done.
func (a *amender) takeSteps(after func(deploy.Action)) {
	d := a.open()
	for _, step := range d.Rollout.Steps[d.Rollout.Taken:] {
		a.next(0, "--wait", "30s")
		a.do(step)
		after(step.Action)
	}
	a.plan = a.nextPlan()
}

// A feeder with no relay to load keeps any mode that an operator has ordered. That mode must be proven beside every mixture of
// the other feeders' old and new relays. The new plan must have it too, with the same number and groups. A waiver for such a
// feeder is refused.
//
//reference:rollout Modes and waivers
func TestOnlyTheFeederThatIsLoadedLeavesFastTrip(t *testing.T) {
	duringRedFlag(t, func(t *testing.T, a *amender, g *grid.Grid) {
		stillInFastTrip := a.stillness(g.Feeders[0].Name, "F3", "F4", "F5", "F6")
		a.write(withNewCTs(g, "F2.R2"))
		status, said := a.tryRollout()
		require.Zero(t, status, said)
		require.Contains(t, said, "Left running: 1 other zone")
		require.Contains(t, said, "Must be in normal: F2.")
		said = a.next(2)
		require.Contains(t, said, "F2 is in fast-trip, and cannot keep that")
		require.NotContains(t, said, "F3")
		require.Contains(t, a.waive(2, "F2", "F3"), "F3 may stay in fast-trip")
		require.Contains(t, a.waive(2, "F2", "F6"), "does not concern F6")
		require.True(t, a.isIn("F2", plan.FastTrip))

		a.waive(0, "F2")
		require.Contains(t, a.unmet()["F2"], "the order loading for normal by Bo")
		a.takeSteps(func(action deploy.Action) {
			if action == deploy.StartAgents {
				a.stop(operator)
				return
			}
			a.takesOrders("F6")
			require.True(t, a.isIn("F2", plan.Normal))
			require.Contains(t, a.unmet(), "F2")
			require.NotContains(t, a.unmet(), "F6")
		})
		a.await("F2's return, with no API", func() bool { return a.isIn("F2", plan.FastTrip) })
		a.start(operator)
		a.awaitRedFlagAlone()
		stillInFastTrip()
		a.must("DELETE", redFlag, "")
		require.True(t, a.isIn("F3", plan.Normal))
	})
}

// A waiver ends as soon as its feeder has a leader on the new plan. After an abandoned change, it ends within seconds of the
// feeder having a leader and an API having had its folder.
//
//reference:rollout Modes and waivers
func TestAnAbandonedChangeGivesAFeederItsOrdersBack(t *testing.T) {
	duringRedFlag(t, func(t *testing.T, a *amender, g *grid.Grid) {
		stillInFastTrip := a.stillness("F3", "F6")
		require.Contains(t, a.waive(2, "F2"), "no change of plan")
		a.write(withNewCTs(g, "F2.R2"))
		a.give(0, "")
		a.waive(0, "F2")
		a.next(0)
		agents := a.open().Rollout.Steps[0].Nodes
		a.stop(agents...)
		a.await("the way on", func() bool { return decoded[api.NextStep](a.cluster, "GET", "/v1/rollout/next", "").Ready })
		a.abandon(0)
		a.restart(append(agents, operator)...)
		a.await("F2's return", func() bool { return a.isIn("F2", plan.FastTrip) })
		a.awaitRedFlagAlone()
		stillInFastTrip()
	})
}

// `ctl cancel` ends a waiver at once, if its agents still run. The next step is then refused.
//
//reference:rollout Modes and waivers
func TestNoRelayIsLoadedOnceAWaiverIsCancelled(t *testing.T) {
	duringRedFlag(t, func(t *testing.T, a *amender, g *grid.Grid) {
		a.write(withNewCTs(g, "F2.R2"))
		a.give(0, "")
		a.waive(0, "F2")
		a.must("DELETE", "/v1/orders/loading?wait=30s&by=Bo", "")
		require.True(t, a.isIn("F2", plan.FastTrip))
		a.next(0, "--unchecked")
		a.stop(a.open().Rollout.Steps[0].Nodes...)
		require.Contains(t, a.next(2, "--wait", "20s"), "F2 was ordered into fast-trip")
		a.restart(operator)
		said := a.next(2, "--wait", "20s", "--unheard", "a*")
		require.Contains(t, said, "F2.R1 is on group")
		require.NotContains(t, said, "F3")
	})
}

// Until the first relay is loaded, a step is refused while a feeder has yet to follow a standing order that was given, started
// or ended during the change. A waiver lifts that.
//
//reference:rollout Modes and waivers
func TestOrdersAreTakenDuringAChange(t *testing.T) {
	sweeptest.Long(t)
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, inSeason)
		g, _ := inSeason()
		a.must("PUT", "/v1/zones/F2/mode"+longWait, fastTrip)
		a.must("PUT", "/v1/orders/later", fmt.Sprintf(`{"mode": "fast-trip", "zones": ["F3"], "at": %q}`, time.Now().Add(time.Hour).Format(time.RFC3339)))
		a.write(withNewCTs(g, "F2.R2"))
		a.give(0, "")
		require.Contains(t, a.next(2), "F3 could not follow the standing order later")
		a.waive(0, "F2", "F3")
		a.takeSteps(func(action deploy.Action) {
			if action == deploy.LoadRelays {
				require.Equal(t, control.ModeRefused, a.call("PUT", "/v1/mode"+longWait, fastTrip).code)
				require.True(t, a.isIn("F6", plan.FastTrip))
				require.Contains(t, a.turnedDown("PUT", redFlag, `{"mode": "fast-trip", "zones": ["F4"]}`).Message, "the order red-flag stands")
			}
		})
		a.await("both orders", func() bool { return a.isIn("F2", plan.FastTrip) && a.isIn("F4", plan.FastTrip) })
		require.True(t, a.isIn("F3", plan.Normal))
	})
}

func TestARolloutAlsoConcernsASubstationWhoseInventoryDiffers(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := &amender{scratch: t.TempDir()}
		a.cluster = deployedOn(t, w, inSeason, func(_ *plan.Plan, used *inventory.Inventory) { a.inv = used })
		a.dir = filepath.Dir(filepath.Dir(a.folder))
		g, _ := inSeason()
		a.inv.Devices[len(a.inv.Devices)-1].Address = a.inv.Machines[0].Host + ":5020"
		a.write(withNewCTs(g, "F2.R2"))
		status, said := a.tryRollout()
		require.Zero(t, status, said)
		require.Contains(t, a.open().Rollout.Steps[0].Nodes, node.Agent(5, 0))
	})
}

// Any API whose folder has no change of plan, or another one, cancels a waiver.
//
//reference:rollout Modes and waivers
func TestAWaiverDoesNotPassToTheNextChange(t *testing.T) {
	sweeptest.Long(t)
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, inSeason)
		g, _ := inSeason()
		a.must("PUT", redFlag, fastTrip)
		a.write(withNewCTs(g, "F2.R2"))
		a.give(0, "")
		a.waive(0, "F2")
		a.stop(operator) // so that it never sees a folder with no change
		a.abandon(0)
		a.write(withNewCTs(g, "F3.R2"))
		require.Contains(t, a.give(0, ""), "Must be in normal: F3.")
		a.start(operator)
		a.await("F2's return", func() bool { return a.isIn("F2", plan.FastTrip) })
		a.awaitRedFlagAlone()
	})
}

// Once an API has restarted, it shows only the orders that a running zone has too. It names the stopped zones as `unheard`, and
// `ctl orders` says that it does not know the rest.
//
//reference:rollout Modes and waivers
func TestCtlSaysThatItDoesNotKnowTheOrdersOfAStoppedZone(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, withModes)
		args := []string{"ctl", "orders", "--unmet", "--api", a.url, "--token-file", filepath.Join(a.folder, api.Operate.TokenFile())}
		require.NotContains(t, a.says(0, args...), "not known")
		a.stop(a.agents()...)
		require.Contains(t, a.says(0, args...), "it is not known which other orders stand where no log can be read: "+a.plan.Zones[0].Name+"\n")
	})
}
