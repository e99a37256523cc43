package inventory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestAServersProcessesAreFewAndEvenAndPartNoSubstation(t *testing.T) {
	for _, c := range []struct{ substations, servers, processes, least, most int }{
		{substations: 1, servers: 3, processes: 3, least: 4, most: 4},
		{substations: 15, servers: 3, processes: 3, least: 60, most: 60},
		{substations: 16, servers: 3, processes: 6, least: 32, most: 32},
		{substations: 31, servers: 3, processes: 9, least: 40, most: 44},
		{substations: 300, servers: 5, processes: 60, least: 60, most: 60},
	} {
		inv, err := parse(t, "version = 1; processes = 'machine'; "+machines(c.servers))
		require.NoError(t, err)
		nodes := utility(c.substations)
		placement, err := inv.Place(nodes)
		require.NoError(t, err)
		stations := StationsOf(nodes)
		processes := placement.AgentProcesses(stations)
		require.Len(t, processes, c.substations*4*3)
		sizes := map[Process]int{}
		for id, process := range processes {
			sizes[process]++
			require.Equal(t, placement[id].Machine, process.Machine)
			require.Equal(t, processes[node.Agent(4*stations[id.Zone()], id.Index())], process, "%v is with its substation", id)
		}
		require.Len(t, sizes, c.processes, "%+v", c)
		for _, size := range sizes {
			require.GreaterOrEqual(t, size, c.least, "%+v", c)
			require.LessOrEqual(t, size, c.most, "%+v", c)
		}
	}
}
