package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

func TestALeaderThatOnlyTheAPICannotReachMakesWay(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := running(t, network)
		term := *decoded[control.Zone](c, "GET", c.zone, "").Term
		heal := network.cut(operator)
		time.Sleep(30 * time.Second)
		heal()
		time.Sleep(10 * time.Second)
		require.Equal(t, term, *decoded[control.Zone](c, "GET", c.zone, "").Term, "an API that reaches nobody moves no leader")

		c.sever(network, c.leader(), operator)
		c.must("PUT", c.zone+"/hold?wait=30s", "")
	})
}

func TestTwoFollowersThatCannotReachEachOtherAreNoSpare(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := running(t, network)
		ready := func() int { return decoded[control.Zone](c, "GET", c.zone, "").AgentsReady }
		leader := c.leader().Index()
		heal := c.sever(network, c.agents()[(leader+1)%3], c.agents()[(leader+2)%3])
		time.Sleep(20 * time.Second)
		require.Equal(t, 2, ready())
		heal()
		time.Sleep(7 * time.Second)
		require.Equal(t, 3, ready())
	})
}
