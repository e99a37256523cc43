package api_test

import (
	"context"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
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
)

// served is a world in which a cluster has a process for each machine.
type served struct{ host.World }

// server is the one process of a machine's nodes.
type server struct {
	*service.Folder
	runner *service.Runner
	// lives has each node's latest.
	lives sync.Map
}

// serverOf returns that of a machine's folder, which it starts with no nodes if need be.
func (c *cluster) serverOf(dir string) *server {
	if s := c.servers[dir]; s != nil {
		return s
	}
	process, err := service.NewProcessIn(c.world)
	require.NoError(c.t, err)
	s := &server{runner: service.NewRunner(process)}
	s.Folder, err = service.OpenFolder(s.runner, dir, "", func(id node.ID) service.Member {
		m := c.member(id)
		m.Build = func(n *service.Node, log *slog.Logger) (service.Work, error) {
			s.lives.Store(id, n)
			return n.NewWork(log)
		}
		return m
	})
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- s.runner.Serve(ctx) }()
	c.t.Cleanup(func() {
		cancel()
		require.NoError(c.t, <-ended)
	})
	c.servers[dir] = s
	return s
}

// serve starts a node in its machine's process.
func (c *cluster) serve(id node.ID) (stop func() error) {
	s := c.serverOf(filepath.Dir(c.files[id]))
	require.NoError(c.t, s.Start([]string{id.String()}))
	life, _ := s.lives.Load(id)
	c.nodes[id] = &daemon.Daemon{Runner: s.runner, Node: life.(*service.Node)}
	return func() error { return <-s.runner.Stop(id) }
}

// reloadMachines reloads every machine, and returns the nodes that have a new life for that.
func (c *cluster) reloadMachines() (started []node.ID) {
	for _, s := range c.servers {
		require.NoError(c.t, s.Reload())
		for id := range s.Statuses() {
			life, _ := s.lives.Load(id)
			if c.nodes[id] == nil || c.nodes[id].Node != life {
				started = append(started, id)
				c.nodes[id] = &daemon.Daemon{Runner: s.runner, Node: life.(*service.Node)}
			}
		}
	}
	return started
}

// carryOutByReloads stops and starts no node but the API.
func (c *changer) carryOutByReloads(next *grid.Grid, planFile string) bool {
	steps := c.open().Rollout.Steps
	to, err := c.open().NextPlan()
	require.NoError(c.t, err)
	c.clearTheWay(next, steps[0])
	require.Empty(c.t, c.reloadMachines())
	holding := c.copyOf(c.planned)
	for _, step := range steps {
		c.next(0, "--wait", "30s")
		c.open()
		var due []node.ID
		switch step.Action {
		case deploy.Withdraw, deploy.StartAgents:
			due = step.Nodes
		case deploy.ChangeSites:
			due = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(step.Nodes, maps.Keys(c.relays)))))
			c.restart(operator)
		default:
		}
		require.ElementsMatch(c.t, due, c.reloadMachines(), step.Action)
		for i := 0; step.Action == deploy.LoadRelays && i < len(step.Nodes); i++ {
			c.loadSafely(step.Nodes[i], to, holding)
		}
	}
	c.adopt(next, planFile, to)
	return true
}

// Under `serve`, reloads carry out every step, though a node that you stopped yourself needs `start`. If a machine is reloaded
// for `change-sites` while its inverters are limited, they stay so for about 14 s more.
//
//reference:rollout During a change
func TestReloadsAloneCarryOutChangesOfPlanUnderServe(t *testing.T) {
	sweeptest.Long(t)
	changeAtRandom(t, func(w host.World) host.World { return served{w} }, (*changer).carryOutByReloads)
}

func TestNoChangeOfPlanChangesTheProcesses(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, served{w}, utility)
		g, _ := utility()
		a.inv.Processes = inventory.PerNode
		a.write(without(g, g.Sites[1].Name, ""))
		require.Contains(t, a.give(2, ""), `it has processes = "node", and the deployment "machine"`)
	})
}

func TestALeadersPanicCostsItsNeighboursNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, served{w})
		c.must("PUT", c.relay+"/hold?by=Ada&id=job-1", "")
		time.Sleep(10 * time.Second)
		leader, acts := c.leader(), c.acts[0].Load()+c.acts[1].Load()
		c.nodes[leader].Node.Post(func(node.Time) { panic("broken") })
		time.Sleep(10 * time.Second)
		for _, s := range c.servers {
			for id, status := range s.Statuses() {
				require.Equal(t, service.Running, status.State, id)
				require.Equal(t, id == leader, status.Failures > 0, id)
			}
		}
		require.Equal(t, acts, c.acts[0].Load()+c.acts[1].Load(), "a relay moved")
		c.stops[slices.DeleteFunc(c.agents(), func(id node.ID) bool { return id == leader })[0]]()
		c.must("PUT", c.relay+"/hold?by=Bo&id=job-2&wait=30s", "") // which takes the one that panicked
		require.Len(t, c.holdsOf(0), 2)
	})
}
