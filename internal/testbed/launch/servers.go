package launch

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// mostServers is far more than any utility needs.
const mostServers = 1000

// Servers says which process of which server has each agent.
type Servers struct {
	Processes map[node.ID]inventory.Process `json:"processes"`
	// Successions go by zone.
	Successions map[int]node.Succession `json:"successions"`
}

// OnServers lays a timeline's agents out on so many servers.
//
// With `--serve --servers N`, each agent goes to the server that `deploy` would choose among N. A server has one process and one port
// for about every 60 of its agents, and a substation's agents on it stay together. A scenario's failures still strike single nodes.
//
//reference:testbed Real processes
func OnServers(t *timeline.Timeline, count int) (Servers, error) {
	if count < 1 || count > mostServers {
		return Servers{}, fmt.Errorf("it must be from 1 to %d", mostServers)
	}
	server := inventory.Machine{Runs: []string{inventory.Agents}}
	server.LastPort = 1 // the test bed chooses the ports
	inv := inventory.Inventory{Processes: inventory.PerMachine, Machines: slices.Repeat([]inventory.Machine{server}, count)}
	agents := make([][]node.ID, len(t.Stations))
	for i, station := range t.Stations {
		for _, zone := range station.Zones {
			if zone.Agents > count {
				return Servers{}, fmt.Errorf("a zone's %d agents need a server each", zone.Agents)
			}
			agents[i] = append(agents[i], node.Agents(zone)...)
		}
	}
	placement, err := inv.Place(agents)
	if err != nil {
		return Servers{}, err
	}
	return ServersOf(placement, agents), nil
}

// ServersOf lays out the agents of some substations, which have their machines.
func ServersOf(placement inventory.Placement, substations [][]node.ID) Servers {
	stations := inventory.StationsOf(substations)
	processes := placement.AgentProcesses(stations)
	return Servers{processes, inventory.Successions(processes, stations)}
}

// String sums the layout up.
func (s Servers) String() string {
	servers, sizes, largest := map[int]bool{}, map[inventory.Process]int{}, 0
	for _, process := range s.Processes {
		servers[process.Machine] = true
		sizes[process]++
		largest = max(largest, sizes[process])
	}
	return fmt.Sprintf("%d agents are in %d processes on %d servers, and the largest has %d", len(s.Processes), len(sizes), len(servers), largest)
}
