package upkeep_test

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestCanStopBlamesNoAPIForAZoneThatIsDown(t *testing.T) {
	const symptom = "the other API hears as much, and is not counted"
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.FourFeeders)
		c.Await("a yes", func() bool { return !c.CanStop("control").LastAPI })
		c.Without(c.Agents()...)
		time.Sleep(10 * time.Second)
		require.False(t, c.CanStop("control").LastAPI, symptom)
	})
}

func TestCanStopSeesThatFourAgentsHaveJustSplitInHalves(t *testing.T) {
	const symptom = "the only agent that reaches a majority may go"
	run := rig.WithFiveAgents(t)
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := run(t, n)
		c.Await("a yes", func() bool { return c.Effect("depot") == "" })
		leader := c.Leader()
		others := slices.DeleteFunc(append(c.Agents(), node.Agent(0, 3), node.Agent(0, 4)), func(id node.ID) bool { return id == leader })
		for _, id := range others[:2] {
			c.Sever(n, id, others[2:]...)
		}
		for machine, nodes := range c.Deployment.Machines {
			if slices.Contains(nodes, leader) {
				require.NotEmpty(t, c.CanStop(machine).Zones, symptom)
			}
		}
	})
}

func TestCanStopCountsNoAPIThatHasJustBeenPartedFromAZone(t *testing.T) {
	const symptom = "the parted API is counted"
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.Utility)
		c.URL = c.Urls[0]
		c.Await("a yes", func() bool { return c.CanStop("control").Safe })
		c.Sever(c.Network, node.Operator(1), c.Agents()...)
		require.True(t, c.CanStop("control").LastAPI, symptom)
	})
}

func TestCanStopSparesTheOnlyAPIThatHearsAZone(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.Utility)
		c.URL = c.Urls[1]
		c.Await("a yes", func() bool { return c.CanStop("control").Safe })
		c.Sever(c.Network, node.Operator(1), c.Agents()...)
		require.True(t, c.CanStop("control").LastAPI, "at once")
		time.Sleep(10 * time.Second)
		require.True(t, c.CanStop("control").LastAPI, "though the zone seems down from here")
	})
}

// failingDisk has each write end as a test says, once it has said so.
type failingDisk struct{ fault atomic.Pointer[func() error] }

func (*failingDisk) Wall() time.Time { return time.Now() }

func (d *failingDisk) Plain() bool { return d.fault.Load() == nil }

func (d *failingDisk) Write(write func() error) error {
	if fault := d.fault.Load(); fault != nil {
		return (*fault)()
	}
	return write()
}

func TestCanStopTriesTheDisksThatStay(t *testing.T) {
	for name, takes := range map[string]time.Duration{"it fails": 0, "it hangs": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c, disk := rig.Running(t, w), new(failingDisk)
				id := c.AgentsOn("substation")[0]
				c.Stops[id]()
				stop := c.Launch(id, func(n *service.Node, _ *slog.Logger) (service.Work, error) { return n.AgentWork(disk) })
				time.Sleep(10 * time.Second)
				require.Empty(t, c.Effect("depot"))
				disk.fault.Store(new(func() error {
					time.Sleep(takes)
					return syscall.EIO
				}))
				effect := c.Effect("depot")
				disk.fault.Store(nil)
				time.Sleep(takes)
				mended := c.Effect("depot")
				require.NoError(t, stop())
				require.NotEmpty(t, effect)
				require.Empty(t, mended)
			})
		})
	}
}
