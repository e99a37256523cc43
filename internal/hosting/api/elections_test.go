package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// depose stalls the first zone's leader until another leads.
func (c *cluster) depose() {
	leader := c.leader()
	defer c.freeze(leader)()
	c.await("another leader", func() bool { return c.leader() != leader })
}

func TestAnElectionAloneLeavesAFeederInItsMode(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningSideSteps(t, w)
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		told := len(c.events("mode"))
		for i := range 8 {
			time.Sleep(2*time.Second + time.Duration(i)*200*time.Millisecond)
			c.depose()
		}
		require.Len(t, c.events("mode"), told)
		require.Empty(t, c.events("silent"))
	})
}

func TestAnAPIThatMissedAVisitShowsThePersonThatTheLogHas(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		links, head := newNetwork(w), node.Relay(0, 0)
		c := runningSideSteps(t, links)
		leader := c.leader()
		heal := links.cut(operator)
		c.turn(head, "local on")
		time.Sleep(5 * time.Second)
		c.without(head, leader)
		time.Sleep(5 * time.Second)
		heal()
		time.Sleep(5 * time.Second)
		require.True(t, c.relaysShown()[0].Local)
	})
}
