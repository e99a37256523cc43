package service

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// **A node's `plans-NODE.json`** has a key `version`.
func TestTheFirstVersionOfANodesPlansIsRead(t *testing.T) {
	data := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(data, "plans.json"), []byte(`{"version": 1, "newest": {"ours": {"turn": 2, "plan": "b"}}}`), 0o600))
	claim := func(deployment string, turn int, plan string) error {
		return claimTurn(&nodeconfig.Config{Node: node.Relay(0, 0), Data: data, Identity: nodeconfig.Identity{Deployment: deployment}, Turn: turn, Plan: plan})
	}
	require.ErrorContains(t, claim("ours", 1, "a"), "has since been given plan b")
	require.NoError(t, claim("theirs", 1, "a"))
	require.NoError(t, claim("ours", 3, "a"), "a plan may be rolled out again")
	require.Error(t, claim("ours", 2, "b"))
}

func TestABackupFromAnEarlierReleaseBringsNoPlanBack(t *testing.T) {
	data := t.TempDir()
	claim := func(deployment string, turn int, plan string) error {
		return claimTurn(&nodeconfig.Config{Node: node.Relay(0, 0), Data: data, Identity: nodeconfig.Identity{Deployment: deployment, Upgraded: deployment != ""}, Turn: turn, Plan: plan})
	}
	require.NoError(t, claim("", 0, "a"))
	require.NoError(t, claim("ours", 0, "a"))
	require.NoError(t, claim("", 0, "a"))
	require.NoError(t, claim("ours", 1, "b"))
	require.Error(t, claim("", 0, "a"))
	require.Error(t, claim("named anew", 0, "a"))
	require.NoError(t, claim("another", 0, "c"))
}

func TestNodesThatShareADataFolderChangePlanOneByOne(t *testing.T) {
	data := t.TempDir()
	claim := func(relay, turn int, plan string) error {
		return claimTurn(&nodeconfig.Config{Node: node.Relay(0, relay), Data: data, Identity: nodeconfig.Identity{Deployment: "ours"}, Turn: turn, Plan: plan})
	}
	require.NoError(t, claim(0, 1, "b"))
	require.NoError(t, claim(1, 0, "a"))
	require.Error(t, claim(0, 0, "a"))
}
