package switches_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestARestorationNamesTheDeadNodeThatItWaitsFor(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		for _, site := range g.Plan.Zones[0].Sites {
			if site.Name == g.SwitchOf(plan.Island) {
				g.Without(node.Site(site.Index))
			}
		}
		time.Sleep(5 * time.Second)
		require.NotEmpty(t, g.Call("PUT", g.Path+"?wait=12s", "").Code)
		require.True(t, g.Alarmed(g.SwitchOf(plan.Island)+", which may share a line with "+g.SwitchOf(plan.Restoration)))
		require.False(t, g.Alarmed("has not said that it is open"))
	})
}
