package clients_test

import (
	"bufio"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAStreamBeginsWithAnIDToResumeFrom(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		client, err := api.NewClient(c.URL, c.Tokens[api.Operate], "")
		require.NoError(t, err)
		stream, err := client.Do(t.Context(), "GET", "/v1/events/stream", nil)
		require.NoError(t, err)
		defer func() { _ = stream.Close() }()
		lines := bufio.NewScanner(stream)
		for _, want := range []string{`^id: [1-9]\d*$`, `^$`} {
			require.True(t, lines.Scan())
			require.Regexp(t, want, lines.Text())
		}
	})
}
