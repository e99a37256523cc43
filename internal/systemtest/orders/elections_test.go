package orders_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAnElectionAloneLeavesAFeederInItsMode(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningSideSteps(t, w)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		told := len(c.Events("mode"))
		for i := range 8 {
			time.Sleep(2*time.Second + time.Duration(i)*200*time.Millisecond)
			c.Depose()
		}
		require.Len(t, c.Events("mode"), told)
		require.Empty(t, c.Events("silent"))
	})
}

func TestAnAPIThatMissedAVisitShowsThePersonThatTheLogHas(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		links, head := rig.NewNetwork(w), node.Relay(0, 0)
		c := rig.RunningSideSteps(t, links)
		leader := c.Leader()
		heal := links.Cut(rig.Operator)
		c.Turn(head, "local on")
		time.Sleep(5 * time.Second)
		c.Without(head, leader)
		time.Sleep(5 * time.Second)
		heal()
		time.Sleep(5 * time.Second)
		require.True(t, c.RelaysShown()[0].Local)
	})
}
