package failures_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestALeaderThatOnlyTheAPICannotReachMakesWay(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network)
		term := *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Term
		heal := network.Cut(rig.Operator)
		time.Sleep(30 * time.Second)
		heal()
		time.Sleep(10 * time.Second)
		require.Equal(t, term, *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Term, "an API that reaches nobody moves no leader")

		c.Sever(network, c.Leader(), rig.Operator)
		c.Must("PUT", c.Zone+"/hold?wait=30s", "")
	})
}

func TestTwoFollowersThatCannotReachEachOtherAreNoSpare(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network)
		ready := func() int { return rig.Decoded[describe.Zone](c, "GET", c.Zone, "").AgentsReady }
		leader := c.Leader().Index()
		heal := c.Sever(network, c.Agents()[(leader+1)%3], c.Agents()[(leader+2)%3])
		time.Sleep(20 * time.Second)
		require.Equal(t, 2, ready())
		heal()
		time.Sleep(7 * time.Second)
		require.Equal(t, 3, ready())
	})
}
