package service

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestANoteOutlastsACopyThoughItsGatewayHasNeverRun(t *testing.T) {
	c, log := &nodeconfig.Config{Node: node.Relay(0, 0), Dir: t.TempDir(), Data: filepath.Join(t.TempDir(), "state", "r0.0")}, slog.New(slog.DiscardHandler)
	noteOf(c, log).Leave(3)(false)
	c.Dir = t.TempDir()
	left, _ := noteOf(c, log).Left()
	require.EqualValues(t, 3, left)
	require.NoDirExists(t, c.Data, "it would have the wrong owner")
}
