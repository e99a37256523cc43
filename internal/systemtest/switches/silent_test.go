package switches_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// The tie the other way may share a line only in the feeder that is to supply this one.
func TestARestorationNamesTheDeadNodeThatItWaitsFor(t *testing.T) {
	t.Parallel()
	for name, inItsFeeder := range map[string]bool{"an island": true, "the tie the other way": false} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
				dead := "F2-to-F1"
				if inItsFeeder {
					dead = g.SwitchOf(plan.Island)
				}
				g.Without(node.Site(slices.IndexFunc(g.Plan.Sites, func(s plan.Site) bool { return s.Name == dead })))
				time.Sleep(5 * time.Second)
				require.NotEmpty(t, g.Call("PUT", g.Path+"?wait=12s", "").Code)
				require.True(t, g.Alarmed(dead+", which may share a line with "+g.Name))
				require.False(t, g.Alarmed("has not said that it is open"))
			})
		})
	}
}
