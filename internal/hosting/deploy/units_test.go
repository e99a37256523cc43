package deploy

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// The unit gives `serve` a `GOMAXPROCS` of 1 for each 16 agents or 640 relays that the machine has, up to 32. It runs that many
// event loops, or as many as it has cores. They share its port and its log. A reload does not change their number.
func TestAMachineGetsProcessorsByItsZones(t *testing.T) {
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
	require.Contains(t, unit(31, node.Agent), "GOMAXPROCS=1\n")
	require.Contains(t, unit(32, node.Agent), "GOMAXPROCS=2\n")
	require.Contains(t, unit(600, node.Agent), "GOMAXPROCS=32\n")
	require.Contains(t, unit(2500, node.Relay), "GOMAXPROCS=3\n")
}

func TestASubstationGetsAProcessorForEachTwoLargeFeeders(t *testing.T) {
	loops := func(feeders, relays int) int {
		var nodes []node.ID
		for r := range feeders * relays {
			nodes = append(nodes, node.Relay(r/relays, r%relays))
		}
		return service.Divide(nodes).Loops
	}
	require.Equal(t, []int{3, 1, 1, 2}, []int{loops(6, 40), loops(6, 10), loops(3, 40), loops(32, 40)})
}

// A unit's only capability is `CAP_NET_BIND_SERVICE`, so an API may listen on port 443, and nodes on any UDP port.
func TestEveryUnitMayBindALowPortAndNothingMore(t *testing.T) {
	folder := t.TempDir()
	require.NoError(t, writeUnits(folder, []node.ID{node.Operator(0), node.Agent(0, 0)}, true))
	for _, unit := range []string{templateUnit(node.RoleOperator), serveUnit} {
		text, err := os.ReadFile(filepath.Join(folder, unitsFolder, unit))
		require.NoError(t, err)
		require.Contains(t, string(text), "\nCapabilityBoundingSet=CAP_NET_BIND_SERVICE\nAmbientCapabilities=CAP_NET_BIND_SERVICE\n")
	}
}

func TestALargeMachinesUnitAllowsForItsFilesItsStartAndItsLog(t *testing.T) {
	nodes := make([]node.ID, 3600)
	for zone := range nodes {
		nodes[zone] = node.Agent(zone, 0)
	}
	for _, line := range []string{"LimitNOFILE=524288", "TimeoutStartSec=9min", "LogRateLimitBurst=80000"} {
		require.Contains(t, machineUnit(nodes), "\n"+line+"\n")
	}
	require.Equal(t, 3*3600+384, service.OpenFiles(nodes))
}
