package record_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// rotate takes some steps of a rotation of the first feeder's agents' keys, with a reload after each.
func rotate(c *rig.Cluster, steps int) {
	d := c.Deployment
	for _, step := range []func() error{func() error { return d.Announce(c.Agents()) }, d.Switch, d.Retire}[:steps] {
		require.NoError(c.T, step())
		for id, running := range c.Nodes {
			require.NoError(c.T, running.Reload(id))
		}
	}
}

func requireSoundRecord(c *rig.Cluster, at time.Time) query.Stay {
	c.T.Helper()
	stay := c.Recorded(at)
	require.Empty(c.T, stay.Doubt)
	require.Equal(c.T, plan.FastTrip, stay.Mode)
	require.NotContains(c.T, string(c.Must("GET", "/v1/history?from="+at.UTC().Format(time.RFC3339), "")), "edited or damaged")
	return stay
}

func TestARestartInARotationSpoilsNoRecord(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		at := rig.Amid()
		rotate(c, 2)
		c.Restart(c.Agents()...)
		time.Sleep(10 * time.Second)
		require.False(t, requireSoundRecord(c, at).Unsigned)
	})
}

func TestKeysThatARestoreHasLostSpoilNoRecord(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, survivor := rig.RunningModes(t, w), node.Agent(0, 2)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		early, restore := rig.Amid(), c.Archive()
		time.Sleep(time.Second)
		rotate(c, 3)
		c.Restart(c.Agents()...) // so that a leader signs with its new key
		time.Sleep(5 * time.Second)
		late := rig.Amid()
		restore(func(id node.ID) bool { return id == survivor })
		c.BeginRestored()
		time.Sleep(30 * time.Second)
		c.Stops[survivor]()
		require.NoError(t, os.RemoveAll(filepath.Join(c.Data, survivor.String())))
		c.Start(survivor)
		time.Sleep(30 * time.Second)
		require.False(t, requireSoundRecord(c, early).Unsigned)
		require.True(t, requireSoundRecord(c, late).Unsigned)
	})
}
