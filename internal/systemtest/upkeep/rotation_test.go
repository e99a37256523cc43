package upkeep_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// At each step the agents reload longer than a lease before the other nodes do.
func TestReloadingRotatedKeysMovesNoRelay(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		require.NotEqual(t, c.Defaults(), c.Groups(), "no relay is leased")
		time.Sleep(plan.LongestLease)
		acts := func() (count int64) {
			for zone := range c.Acts {
				count += c.Acts[zone].Load()
			}
			return count
		}
		before, all := acts(), slices.Sorted(maps.Keys(c.Files))
		for _, step := range []func() error{func() error { return c.Deployment.Announce(all) }, c.Deployment.Switch, c.Deployment.Retire} {
			require.NoError(t, step())
			for _, agents := range []bool{true, false} {
				for _, id := range all {
					if agents == (id.Role() == node.RoleAgent) {
						_ = c.Nodes[id].Reload(id)
					}
				}
				time.Sleep(plan.LongestLease + 100*time.Millisecond)
			}
		}
		require.Equal(t, before, acts())

		// With only the new keys, a node is heard only if its peers have taken them.
		c.Stops[rig.Operator]()
		c.Start(rig.Operator)
		c.AwaitGroups(c.Fastest())
	})
}
