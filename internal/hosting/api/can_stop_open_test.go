package api_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestCanStopBlamesNoAPIForAZoneThatIsDown(t *testing.T) {
	const symptom = "the other API hears as much, and is not counted"
	bugtest.Open(t, symptom)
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
	bugtest.Open(t, symptom)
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
	bugtest.Open(t, symptom)
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, utility)
		c.url = c.urls[0]
		c.await("a yes", func() bool { return c.canStop("control").Safe })
		c.sever(c.network, node.Operator(1), c.agents()...)
		require.True(t, c.canStop("control").LastAPI, symptom)
	})
}
