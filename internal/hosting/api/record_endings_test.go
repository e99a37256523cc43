package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
)

func TestAgentsAreToldWhenTheirZonesKeysEnded(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		at := amid()
		require.NoError(t, c.deployment.Revoke(c.agents()))
		c.reload(c.agents()...)
		c.reload(operator)
		time.Sleep(5 * time.Second)
		require.False(t, c.recorded(at).Unsigned)

		for _, id := range c.agents() { // as if the revocation had come days before those lines
			config := new(service.Config)
			require.NoError(t, files.ReadJSON(c.files[id], config))
			for i := range config.Endings {
				config.Endings[i].At = config.Endings[i].At.AddDate(0, 0, -3)
			}
			require.NoError(t, files.ReplaceJSON(c.files[id], config, files.Secret))
		}
		c.reload(c.agents()...)
		require.True(t, c.recorded(at).Unsigned)
	})
}
