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

// A unit's only capability is `CAP_NET_BIND_SERVICE`, so an API may listen on port 443, and nodes on any UDP port.
//
//reference:deployment Deploying
func TestEveryUnitMayBindALowPortAndNothingMore(t *testing.T) {
	folder := t.TempDir()
	require.NoError(t, writeUnits(folder, []node.ID{node.Operator(0), node.Agent(0, 0)}, true))
	for _, unit := range []string{templateUnit(node.RoleOperator), serveUnit} {
		text, err := os.ReadFile(filepath.Join(folder, unitsFolder, unit))
		require.NoError(t, err)
		require.Contains(t, string(text), "\nCapabilityBoundingSet=CAP_NET_BIND_SERVICE\nAmbientCapabilities=CAP_NET_BIND_SERVICE\n")
	}
}
