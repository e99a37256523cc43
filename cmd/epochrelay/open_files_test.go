package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestServeRefusesTooFewOpenFilesBeforeItTouchesAnyState(t *testing.T) {
	t.Parallel()
	dir, data := t.TempDir(), t.TempDir()
	for zone := range 400 {
		require.NoError(t, os.WriteFile(filepath.Join(dir, nodeconfig.FileName(node.Agent(zone, 0))), nil, 0o600))
	}
	cmd := ownCommand(t, "serve", dir, "--data", data)
	cmd.Path, cmd.Args = "/bin/sh", append([]string{"sh", "-c", `ulimit -n 1024 && exec "$@"`, "sh", cmd.Path}, cmd.Args[1:]...)
	require.Contains(t, startCommand(t, cmd).exits(2), "need 1584 open files, and the process may have 1024")
	left, err := os.ReadDir(data)
	require.NoError(t, err)
	require.Empty(t, left)
}
