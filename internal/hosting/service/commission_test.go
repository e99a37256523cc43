package service

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// While the relay is on other modes' groups, Ctrl-C is ignored, and its own default is noted in a `.commissioning` file in the data
// folder. If that cannot be written, the note lies beside the folder, or else beside the configuration. The next test refuses to
// take another mode's group for the relay's own.
func TestANoteOfARelaysDefaultLastsUntilItIsBack(t *testing.T) {
	n := noteOf(&nodeconfig.Config{Node: node.Relay(0, 0), Dir: t.TempDir(), Data: filepath.Join(t.TempDir(), "missing")}, slog.New(slog.DiscardHandler))
	for _, c := range []struct {
		back bool
		want plan.Group
	}{{false, 3}, {true, plan.Inactive}} {
		n.Leave(3)(c.back)
		left, _ := n.Left()
		require.Equal(t, c.want, left)
	}
}

func TestANoteOutlastsACopyOfTheMachinesFolderButNotItsPlan(t *testing.T) {
	c, log := &nodeconfig.Config{Node: node.Relay(0, 0), Dir: t.TempDir(), Data: t.TempDir(), Plan: "a"}, slog.New(slog.DiscardHandler)
	noteOf(c, log).Leave(3)(false)
	c.Dir = t.TempDir()
	left, _ := noteOf(c, log).Left()
	require.EqualValues(t, 3, left)
	c.Plan = "b"
	left, _ = noteOf(c, log).Left()
	require.Equal(t, plan.Inactive, left)
}
