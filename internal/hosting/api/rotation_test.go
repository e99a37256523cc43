package api_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// At each step the agents reload longer than a lease before the other nodes do.
func TestReloadingRotatedKeysMovesNoRelay(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		require.NotEqual(t, c.defaults(), c.groups(), "no relay is leased")
		time.Sleep(plan.LongestLease)
		acts := func() (count int64) {
			for zone := range c.acts {
				count += c.acts[zone].Load()
			}
			return count
		}
		before, all := acts(), slices.Sorted(maps.Keys(c.files))
		for _, step := range []func() error{func() error { return c.deployment.Announce(all) }, c.deployment.Switch, c.deployment.Retire} {
			require.NoError(t, step())
			for _, agents := range []bool{true, false} {
				for _, id := range all {
					if agents == (id.Role() == node.RoleAgent) {
						_ = c.nodes[id].Reload(id)
					}
				}
				time.Sleep(plan.LongestLease + 100*time.Millisecond)
			}
		}
		require.Equal(t, before, acts())

		// With only the new keys, a node is heard only if its peers have taken them.
		c.stops[operator]()
		c.start(operator)
		c.awaitGroups(c.fastest())
	})
}
