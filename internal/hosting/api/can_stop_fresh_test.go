package api_test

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
)

func TestCanStopBlamesNoAPIForAZoneThatIsDown(t *testing.T) {
	const symptom = "the other API hears as much, and is not counted"
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, fourFeeders)
		c.await("a yes", func() bool { return !c.canStop("control").LastAPI })
		c.without(c.agents()...)
		time.Sleep(10 * time.Second)
		require.False(t, c.canStop("control").LastAPI, symptom)
	})
}

func TestCanStopSeesThatFourAgentsHaveJustSplitInHalves(t *testing.T) {
	const symptom = "the only agent that reaches a majority may go"
	run := withFiveAgents(t)
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := run(t, n)
		c.await("a yes", func() bool { return c.effect("depot") == "" })
		leader := c.leader()
		others := slices.DeleteFunc(append(c.agents(), node.Agent(0, 3), node.Agent(0, 4)), func(id node.ID) bool { return id == leader })
		for _, id := range others[:2] {
			c.sever(n, id, others[2:]...)
		}
		for machine, nodes := range c.deployment.Machines {
			if slices.Contains(nodes, leader) {
				require.NotEmpty(t, c.canStop(machine).Zones, symptom)
			}
		}
	})
}

func TestCanStopCountsNoAPIThatHasJustBeenPartedFromAZone(t *testing.T) {
	const symptom = "the parted API is counted"
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, utility)
		c.url = c.urls[0]
		c.await("a yes", func() bool { return c.canStop("control").Safe })
		c.sever(c.network, node.Operator(1), c.agents()...)
		require.True(t, c.canStop("control").LastAPI, symptom)
	})
}

func TestCanStopSparesTheOnlyAPIThatHearsAZone(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, utility)
		c.url = c.urls[1]
		c.await("a yes", func() bool { return c.canStop("control").Safe })
		c.sever(c.network, node.Operator(1), c.agents()...)
		require.True(t, c.canStop("control").LastAPI, "at once")
		time.Sleep(10 * time.Second)
		require.True(t, c.canStop("control").LastAPI, "though the zone seems down from here")
	})
}

// failingDisk has each write end as a test says, once it has said so.
type failingDisk struct{ fault atomic.Pointer[func() error] }

func (*failingDisk) Wall() time.Time { return time.Now() }

func (d *failingDisk) Write(write func() error) error {
	if fault := d.fault.Load(); fault != nil {
		return (*fault)()
	}
	return write()
}

func TestCanStopTriesTheDisksThatStay(t *testing.T) {
	for name, takes := range map[string]time.Duration{"it fails": 0, "it hangs": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c, disk := running(t, w), new(failingDisk)
				id := c.agentsOn("substation")[0]
				c.stops[id]()
				stop := c.launch(id, func(n *service.Node, _ *slog.Logger) (service.Work, error) { return n.AgentWork(disk) })
				time.Sleep(10 * time.Second)
				require.Empty(t, c.effect("depot"))
				disk.fault.Store(new(func() error {
					time.Sleep(takes)
					return syscall.EIO
				}))
				effect := c.effect("depot")
				disk.fault.Store(nil)
				time.Sleep(takes)
				mended := c.effect("depot")
				require.NoError(t, stop())
				require.NotEmpty(t, effect)
				require.Empty(t, mended)
			})
		})
	}
}
