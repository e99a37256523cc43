package api_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// rotate takes some steps of a rotation of the first feeder's agents' keys, with a reload after each.
func (c *cluster) rotate(steps int) {
	d := c.deployment
	for _, step := range []func() error{func() error { return d.Announce(c.agents()) }, d.Switch, d.Retire}[:steps] {
		require.NoError(c.t, step())
		for id, running := range c.nodes {
			require.NoError(c.t, running.Reload(id))
		}
	}
}

func (c *cluster) requireSoundRecord(at time.Time) record.Stay {
	c.t.Helper()
	stay := c.recorded(at)
	require.Empty(c.t, stay.Doubt)
	require.Equal(c.t, plan.FastTrip, stay.Mode)
	require.NotContains(c.t, string(c.must("GET", "/v1/history?from="+at.UTC().Format(time.RFC3339), "")), "edited or damaged")
	return stay
}

func TestARestartInARotationSpoilsNoRecord(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		at := amid()
		c.rotate(2)
		c.restart(c.agents()...)
		time.Sleep(10 * time.Second)
		require.False(t, c.requireSoundRecord(at).Unsigned)
	})
}

func TestKeysThatARestoreHasLostSpoilNoRecord(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c, survivor := runningModes(t, w), node.Agent(0, 2)
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		early, restore := amid(), c.archive()
		time.Sleep(time.Second)
		c.rotate(3)
		c.restart(c.agents()...) // so that a leader signs with its new key
		time.Sleep(5 * time.Second)
		late := amid()
		restore(func(id node.ID) bool { return id == survivor })
		c.beginRestored()
		time.Sleep(30 * time.Second)
		c.stops[survivor]()
		require.NoError(t, os.RemoveAll(filepath.Join(c.data, survivor.String())))
		c.start(survivor)
		time.Sleep(30 * time.Second)
		require.False(t, c.requireSoundRecord(early).Unsigned)
		require.True(t, c.requireSoundRecord(late).Unsigned)
	})
}
