package upkeep_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestCanStopTriesTheLinkBetweenTheAgentsThatStay(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network)
		c.Await("a yes", func() bool { return c.Effect("depot") == "" })
		for _, id := range c.AgentsOn("control") {
			c.Sever(network, id, c.AgentsOn("substation")...)
		}
		require.NotEmpty(t, c.Effect("depot"), "at once")
	})
}

func TestCanStopNeedsAnAPIThatHearsEveryZone(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.Utility)
		c.URL = c.Urls[0]
		heal := c.Sever(c.Network, node.Operator(1), c.Agents()...)
		time.Sleep(time.Minute)
		require.True(t, c.CanStop("control").LastAPI)
		heal()
		time.Sleep(15 * time.Second)
		require.True(t, c.CanStop("control").Safe)
	})
}
