package upkeep_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/daemon"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// reloadMachines reloads every machine, and returns the nodes that have a new life for that.
func reloadMachines(c *rig.Cluster) (started []node.ID) {
	for _, s := range c.Servers {
		require.NoError(c.T, s.Reload())
		for id := range s.Statuses() {
			life, _ := s.Lives.Load(id)
			if c.Nodes[id] == nil || c.Nodes[id].Node != life {
				started = append(started, id)
				c.Nodes[id] = &daemon.Daemon{Runner: s.Runner, Node: life.(*service.Node)}
			}
		}
	}
	return started
}

// carryOutByReloads stops and starts no node but the API.
func (c *changer) carryOutByReloads(next *grid.Grid, planFile string) bool {
	steps := c.Open().Rollout.Steps
	to, err := c.Open().NextPlan()
	require.NoError(c.T, err)
	c.clearTheWay(next, steps[0])
	require.Empty(c.T, reloadMachines(c.Cluster))
	holding := c.copyOf(c.planned)
	for _, step := range steps {
		c.Next(0, "--wait", "30s")
		c.Open()
		var due []node.ID
		switch step.Action {
		case deploy.Withdraw, deploy.StartAgents:
			due = step.Nodes
		case deploy.ChangeSites:
			due = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(step.Nodes, maps.Keys(c.Relays)))))
			c.Restart(rig.Operator)
		default:
		}
		require.ElementsMatch(c.T, due, reloadMachines(c.Cluster), step.Action)
		for i := 0; step.Action == deploy.LoadRelays && i < len(step.Nodes); i++ {
			c.loadSafely(step.Nodes[i], to, holding)
		}
	}
	c.adopt(next, planFile, to)
	return true
}

// Under `serve`, reloads carry out every step, though a node that you stopped yourself needs `start`. If a machine is reloaded
// for `change-sites` while its inverters are limited, they stay so for about 14 s more.
func TestReloadsAloneCarryOutChangesOfPlanUnderServe(t *testing.T) {
	sweeptest.Long(t)
	changeAtRandom(t, func(w host.World) host.World { return rig.Served{World: w} }, (*changer).carryOutByReloads)
}

func TestNoChangeOfPlanChangesTheProcesses(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, rig.Served{World: w}, rig.Utility)
		g, _ := rig.Utility()
		a.Inv.Processes = inventory.PerNode
		a.Write(rig.Without(g, g.Sites[1].Name, ""))
		require.Contains(t, a.Give(2, ""), `it has processes = "node", and the deployment "machine"`)
	})
}

func TestALeadersPanicCostsItsNeighboursNothing(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, rig.Served{World: w})
		c.Must("PUT", c.Relay+"/hold?by=Ada&id=job-1", "")
		time.Sleep(10 * time.Second)
		leader, acts := c.Leader(), c.Acts[0].Load()+c.Acts[1].Load()
		c.Nodes[leader].Node.Post(func(node.Time) { panic("broken") })
		time.Sleep(10 * time.Second)
		for _, s := range c.Servers {
			for id, status := range s.Statuses() {
				require.Equal(t, service.Running, status.State, id)
				require.Equal(t, id == leader, status.Failures > 0, id)
			}
		}
		require.Equal(t, acts, c.Acts[0].Load()+c.Acts[1].Load(), "a relay moved")
		c.Stops[slices.DeleteFunc(c.Agents(), func(id node.ID) bool { return id == leader })[0]]()
		c.Must("PUT", c.Relay+"/hold?by=Bo&id=job-2&wait=30s", "") // which takes the one that panicked
		require.Len(t, c.HoldsOf(0), 2)
	})
}
