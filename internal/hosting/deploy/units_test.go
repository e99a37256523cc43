package deploy

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// The unit gives `serve` a `GOMAXPROCS` of 1, or of 2 on a machine with over 100 agents.
//
//reference:deployment Deploying
func TestOnlyAMachineWithManyAgentsGetsASecondProcessor(t *testing.T) {
	unit := func(count int, id func(zone, index int) node.ID) string {
		folder, nodes := t.TempDir(), make([]node.ID, count)
		for zone := range nodes {
			nodes[zone] = id(zone, 0)
		}
		require.NoError(t, writeUnits(folder, nodes, true))
		text, err := os.ReadFile(filepath.Join(folder, unitsFolder, serveUnit))
		require.NoError(t, err)
		return string(text)
	}
	require.Contains(t, unit(100, node.Agent), "GOMAXPROCS=1\n")
	require.Contains(t, unit(101, node.Agent), "GOMAXPROCS=2\n")
	require.Contains(t, unit(300, node.Relay), "GOMAXPROCS=1\n")
}
