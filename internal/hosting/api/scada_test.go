package api_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/scada"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestSCADAGoesStaleOnlyWithTheLastAPI(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, withModes)
		c.tokens[api.Operate] = c.hire("scada", users.Reader).tokens[api.Operate]
		var losses lineCount
		outstation, err := scada.Open(t.Context(), c.client(c.urls[:]...), plan.FastTrip, slog.New(slog.NewTextHandler(&losses, &slog.HandlerOptions{Level: slog.LevelError})))
		require.NoError(t, err)
		listener, err := w.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go outstation.Serve(t.Context(), listener, new(scada.Door))
		for i := range c.urls {
			c.stops[node.Operator(i)]()
			time.Sleep(4 * time.Second)
			require.EqualValues(t, i, losses.Load())
		}
	})
}
