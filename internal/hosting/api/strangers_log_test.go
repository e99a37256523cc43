package api_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestACallerWithNoTokenCannotFillTheLog(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c, log := deployed(t, w, nil), new(lineCount)
		c.logs = map[node.ID]slog.Handler{operator: slog.NewTextHandler(log, nil)}
		c.start(operator)
		for range 250 {
			c.call("GET", "/v1/utility", "", "Authorization", "")
		}
		require.Equal(t, 100, strings.Count(log.String(), "code=unauthenticated"))
		time.Sleep(10 * time.Second)
		c.call("GET", "/v1/utility", "", "Authorization", "")
		require.Contains(t, log.String(), "unlogged=150")
	})
}
