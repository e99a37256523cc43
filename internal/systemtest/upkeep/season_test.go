package upkeep_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// tryRollout plans the grid that was last written after the running one, and begins to roll that out.
func tryRollout(a *rig.Amender) (status int, said string) {
	running, now := filepath.Join(a.Folder, plan.FileName), filepath.Join(a.Folder, api.GridFile)
	status, said = a.Main("plan", filepath.Join(a.Scratch, "grid.toml"), "--out", a.Scratch, "--after", running, "--after-grid", now, a.SameScheme())
	if status != 0 {
		return status, said
	}
	return a.Main("rollout", "begin", a.Dir, "--from", running, "--to", filepath.Join(a.Scratch, plan.FileName), "--grid", now, "--inventory", filepath.Join(a.Scratch, "inventory.toml"))
}

func awaitRedFlagAlone(c *rig.Cluster) {
	c.Await("the red flag to be met, and no other order to stand", func() bool { return len(c.Unmet()) == 0 && len(c.StandingOrders()) == 1 })
}

// A feeder with no relay to load keeps any mode that an operator has ordered. That mode must be proven beside every mixture of
// the other feeders' old and new relays. The new plan must have it too, with the same number and groups. A waiver for such a
// feeder is refused.
func TestOnlyTheFeederThatIsLoadedLeavesFastTrip(t *testing.T) {
	rig.DuringRedFlag(t, func(t *testing.T, a *rig.Amender, g *grid.Grid) {
		stillInFastTrip := a.Stillness(g.Feeders[0].Name, "F3", "F4", "F5", "F6")
		a.Write(rig.WithNewCTs(g, "F2.R2"))
		status, said := tryRollout(a)
		require.Zero(t, status, said)
		require.Contains(t, said, "Left running: 1 other zone")
		require.Contains(t, said, "Must be in normal: F2.")
		said = a.Next(2)
		require.Contains(t, said, "F2 is in fast-trip, and cannot keep that")
		require.NotContains(t, said, "F3")
		require.Contains(t, a.Waive(2, "F2", "F3"), "F3 may stay in fast-trip")
		require.Contains(t, a.Waive(2, "F2", "F6"), "does not concern F6")
		require.True(t, a.IsIn("F2", plan.FastTrip))

		a.Waive(0, "F2")
		require.Contains(t, a.Unmet()["F2"], "the order loading for normal by Bo")
		a.TakeSteps(func(action deploy.Action) {
			if action == deploy.StartAgents {
				a.Stop(rig.Operator)
				return
			}
			a.TakesOrders("F6")
			require.True(t, a.IsIn("F2", plan.Normal))
			require.Contains(t, a.Unmet(), "F2")
			require.NotContains(t, a.Unmet(), "F6")
		})
		a.Await("F2's return, with no API", func() bool { return a.IsIn("F2", plan.FastTrip) })
		a.Start(rig.Operator)
		awaitRedFlagAlone(a.Cluster)
		stillInFastTrip()
		a.Must("DELETE", rig.RedFlag, "")
		require.True(t, a.IsIn("F3", plan.Normal))
	})
}

// A waiver ends as soon as its feeder has a leader on the new plan. After an abandoned change, it ends within seconds of the
// feeder having a leader and an API having had its folder.
func TestAnAbandonedChangeGivesAFeederItsOrdersBack(t *testing.T) {
	rig.DuringRedFlag(t, func(t *testing.T, a *rig.Amender, g *grid.Grid) {
		stillInFastTrip := a.Stillness("F3", "F6")
		require.Contains(t, a.Waive(2, "F2"), "no change of plan")
		a.Write(rig.WithNewCTs(g, "F2.R2"))
		a.Give(0, "")
		a.Waive(0, "F2")
		a.Next(0)
		agents := a.Open().Rollout.Steps[0].Nodes
		a.Stop(agents...)
		a.Await("the way on", func() bool { return rig.Decoded[api.NextStep](a.Cluster, "GET", "/v1/rollout/next", "").Ready })
		abandon(a, 0)
		a.Restart(append(agents, rig.Operator)...)
		a.Await("F2's return", func() bool { return a.IsIn("F2", plan.FastTrip) })
		awaitRedFlagAlone(a.Cluster)
		stillInFastTrip()
	})
}

// `ctl cancel` ends a waiver at once, if its agents still run. The next step is then refused.
func TestNoRelayIsLoadedOnceAWaiverIsCancelled(t *testing.T) {
	rig.DuringRedFlag(t, func(t *testing.T, a *rig.Amender, g *grid.Grid) {
		a.Write(rig.WithNewCTs(g, "F2.R2"))
		a.Give(0, "")
		a.Waive(0, "F2")
		a.Must("DELETE", "/v1/orders/loading?wait=30s&by=Bo", "")
		require.True(t, a.IsIn("F2", plan.FastTrip))
		a.Next(0, "--unchecked")
		a.Stop(a.Open().Rollout.Steps[0].Nodes...)
		require.Contains(t, a.Next(2, "--wait", "20s"), "F2 was ordered into fast-trip")
		a.Restart(rig.Operator)
		said := a.Next(2, "--wait", "20s", "--unheard", "a*")
		require.Contains(t, said, "F2.R1 is on group")
		require.NotContains(t, said, "F3")
	})
}

// Until the first relay is loaded, a step is refused while a feeder has yet to follow a standing order that was given, started
// or ended during the change. A waiver lifts that.
func TestOrdersAreTakenDuringAChange(t *testing.T) {
	sweeptest.Long(t)
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.InSeason)
		g, _ := rig.InSeason()
		a.Must("PUT", "/v1/zones/F2/mode"+rig.LongWait, rig.FastTrip)
		a.Must("PUT", "/v1/orders/later", fmt.Sprintf(`{"mode": "fast-trip", "zones": ["F3"], "at": %q}`, time.Now().Add(time.Hour).Format(time.RFC3339)))
		a.Write(rig.WithNewCTs(g, "F2.R2"))
		a.Give(0, "")
		require.Contains(t, a.Next(2), "F3 could not follow the standing order later")
		a.Waive(0, "F2", "F3")
		a.TakeSteps(func(action deploy.Action) {
			if action == deploy.LoadRelays {
				require.Equal(t, reply.ModeRefused, a.Call("PUT", "/v1/mode"+rig.LongWait, rig.FastTrip).Code)
				require.True(t, a.IsIn("F6", plan.FastTrip))
				require.Contains(t, a.TurnedDown("PUT", rig.RedFlag, `{"mode": "fast-trip", "zones": ["F4"]}`).Message, "the order red-flag stands")
			}
		})
		a.Await("both orders", func() bool { return a.IsIn("F2", plan.FastTrip) && a.IsIn("F4", plan.FastTrip) })
		require.True(t, a.IsIn("F3", plan.Normal))
	})
}

func TestARolloutAlsoConcernsASubstationWhoseInventoryDiffers(t *testing.T) {
	sweeptest.Long(t)
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := &rig.Amender{Scratch: t.TempDir()}
		a.Cluster = rig.DeployedOn(t, w, rig.InSeason, func(_ *plan.Plan, used *inventory.Inventory) { a.Inv = used })
		a.Dir = filepath.Dir(filepath.Dir(a.Folder))
		g, _ := rig.InSeason()
		a.Inv.Devices[len(a.Inv.Devices)-1].Address = a.Inv.Machines[0].Host + ":5020"
		a.Write(rig.WithNewCTs(g, "F2.R2"))
		status, said := tryRollout(a)
		require.Zero(t, status, said)
		require.Contains(t, a.Open().Rollout.Steps[0].Nodes, node.Agent(5, 0))
	})
}

// Any API whose folder has no change of plan, or another one, cancels a waiver.
func TestAWaiverDoesNotPassToTheNextChange(t *testing.T) {
	sweeptest.Long(t)
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.InSeason)
		g, _ := rig.InSeason()
		a.Must("PUT", rig.RedFlag, rig.FastTrip)
		a.Write(rig.WithNewCTs(g, "F2.R2"))
		a.Give(0, "")
		a.Waive(0, "F2")
		a.Stop(rig.Operator) // so that it never sees a folder with no change
		abandon(a, 0)
		a.Write(rig.WithNewCTs(g, "F3.R2"))
		require.Contains(t, a.Give(0, ""), "Must be in normal: F3.")
		a.Start(rig.Operator)
		a.Await("F2's return", func() bool { return a.IsIn("F2", plan.FastTrip) })
		awaitRedFlagAlone(a.Cluster)
	})
}

// Once an API has restarted, it shows only the orders that a running zone has too. It names the stopped zones as `unheard`, and
// `ctl orders` says that it does not know the rest.
func TestCtlSaysThatItDoesNotKnowTheOrdersOfAStoppedZone(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.WithModes)
		args := []string{"ctl", "orders", "--unmet", "--api", a.URL, "--token-file", filepath.Join(a.Folder, api.Operate.TokenFile())}
		require.NotContains(t, a.Says(0, args...), "not known")
		a.Stop(a.Agents()...)
		require.Contains(t, a.Says(0, args...), "it is not known which other orders stand where no log can be read: "+a.Plan.Zones[0].Name+"\n")
	})
}
