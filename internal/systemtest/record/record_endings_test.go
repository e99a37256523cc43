package record_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAgentsAreToldWhenTheirZonesKeysEnded(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		at := rig.Amid()
		require.NoError(t, c.Deployment.Revoke(c.Agents()))
		c.Reload(c.Agents()...)
		c.Reload(rig.Operator)
		time.Sleep(5 * time.Second)
		require.False(t, c.Recorded(at).Unsigned)

		for _, id := range c.Agents() { // as if the revocation had come days before those lines
			config := new(nodeconfig.Config)
			require.NoError(t, files.ReadJSON(c.Files[id], config))
			for i := range config.Endings {
				config.Endings[i].At = config.Endings[i].At.AddDate(0, 0, -3)
			}
			require.NoError(t, files.ReplaceJSON(c.Files[id], config, files.Secret))
		}
		c.Reload(c.Agents()...)
		require.True(t, c.Recorded(at).Unsigned)
	})
}
