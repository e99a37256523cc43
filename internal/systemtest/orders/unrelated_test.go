package orders_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAnOldOrderOfAnotherAPIStopsNoFastTripAfterARestart(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		require.Empty(t, c.Mode(plan.Normal).Through(c.Client(c.Urls[0])))
		time.Sleep(time.Minute)
		heal := c.Sever(c.Network, node.Operator(1), c.Agents()...)
		reboot(c, node.Operator(1))
		answer := c.Mode(plan.FastTrip).Meanwhile(c.Client(c.Urls[1]))
		time.Sleep(4 * time.Second)
		heal()
		require.Empty(t, <-answer)
		require.True(t, c.TripsFast())
	})
}
