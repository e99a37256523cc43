package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestCanStopTriesTheLinkBetweenTheAgentsThatStay(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := running(t, network)
		c.await("a yes", func() bool { return c.effect("depot") == "" })
		for _, id := range c.agentsOn("control") {
			c.sever(network, id, c.agentsOn("substation")...)
		}
		require.NotEmpty(t, c.effect("depot"), "at once")
	})
}

func TestCanStopNeedsAnAPIThatHearsEveryZone(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, utility)
		c.url = c.urls[0]
		heal := c.sever(c.network, node.Operator(1), c.agents()...)
		time.Sleep(time.Minute)
		require.True(t, c.canStop("control").LastAPI)
		heal()
		time.Sleep(15 * time.Second)
		require.True(t, c.canStop("control").Safe)
	})
}
