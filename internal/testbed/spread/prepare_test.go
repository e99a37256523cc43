package spread

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/launch"
)

// `prepare --serve` puts a substation's zones on the same agents' machines. Each of those runs its agents in one process,
// and each substation's field has one. `play` takes `--serve` too, and keeps the prepared places. Give it to every machine or
// to none.
func TestServedZonesOfASubstationShareThreeMachines(t *testing.T) {
	var inv inventory.Inventory
	for i := range 9 {
		m := inventory.Machine{Name: fmt.Sprint("m", i), Runs: []string{inventory.Agents}}
		m.FirstPort, m.LastPort = 7000, 7100
		inv.Machines = append(inv.Machines, m)
	}
	var agents []node.ID
	for i := range 9 {
		agents = append(agents, node.Agent(i/3, i%3))
	}
	placement, err := place(inv, [][]node.ID{agents}, launch.Options{Serve: true})
	require.NoError(t, err)
	places := map[inventory.Place]bool{}
	for id, at := range placement {
		require.Equal(t, placement[node.Agent(0, id.Index())].Machine, at.Machine)
		places[at] = true
	}
	require.Len(t, places, 3, "each process has one port")
}
