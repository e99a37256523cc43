package clients_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestACallerWithNoTokenCannotFillTheLog(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, log := rig.Deployed(t, w, nil), new(rig.LineCount)
		c.Logs = map[node.ID]slog.Handler{rig.Operator: slog.NewTextHandler(log, nil)}
		c.Start(rig.Operator)
		for range 250 {
			c.Call("GET", "/v1/utility", "", "Authorization", "")
		}
		require.Equal(t, 100, strings.Count(log.String(), "code=unauthenticated"))
		time.Sleep(10 * time.Second)
		c.Call("GET", "/v1/utility", "", "Authorization", "")
		require.Contains(t, log.String(), "unlogged=150")
	})
}
