package upkeep_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/filestest"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// recopied copies the files that match a pattern over themselves, and returns them.
func recopied(t *testing.T, pattern ...string) []string {
	paths, _ := filepath.Glob(filepath.Join(pattern...))
	require.NotEmpty(t, paths)
	filestest.Recopy(t, paths...)
	return paths
}

func TestWhatWasCopiedToAMachineIsOnDiskOnceItsNodesRunOnIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Deployed(t, w, nil)
		installed := recopied(t, c.Deployment.Folder("*"), "*.*")
		c.Run()
		require.Empty(t, filestest.Unsynced(t, installed...), "after a start")

		filestest.Recopy(t, installed...)
		for id, d := range c.Nodes {
			require.NoError(t, d.Reload(id))
		}
		require.Empty(t, filestest.Unsynced(t, installed...), "after a reload")

		time.Sleep(10 * time.Second)
		agent := node.Agent(0, 0)
		c.Stops[agent]()
		folder := filepath.Join(c.Data, agent.String())
		found, err := disk.Read(folder)
		require.NoError(t, err)
		require.NoError(t, disk.PutBack(folder, found.Blob, time.Now()))
		earlier := filepath.Join(folder, "record", "2020-01-01.jsonl") // the agent appends to today's
		require.NoError(t, os.WriteFile(earlier, []byte("\n"), 0o600))
		restored := append(recopied(t, folder, "record", "context", "*"), earlier)
		c.Start(agent)
		require.Empty(t, filestest.Unsynced(t, restored...), "after a restore")
	})
}
