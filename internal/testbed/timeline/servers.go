package timeline

import (
	"fmt"
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// layOut puts the agents on the scenario's servers, or on as few as keep each zone's apart.
//
// Each agent goes to the server that `deploy` would choose. There are as many as `servers` or `--servers` says, or else as many as
// a zone has agents. Across machines, they are those of the inventory that have agents.
//
//reference:testbed Real processes
func (t *Timeline) layOut() {
	count, agents := t.Scenario.Servers, make([][]node.ID, len(t.Stations))
	for i, station := range t.Stations {
		for _, zone := range station.Zones {
			count, agents[i] = max(count, zone.Agents), append(agents[i], node.Agents(zone)...)
		}
	}
	server := inventory.Machine{Runs: []string{inventory.Agents}}
	server.LastPort = 1 // the test bed chooses the ports
	inv := inventory.Inventory{Processes: inventory.PerMachine, Machines: slices.Repeat([]inventory.Machine{server}, count)}
	placement, err := inv.Place(agents)
	if err != nil {
		panic(err) // there are enough servers, and each takes any agent
	}
	t.PlaceAgents(placement)
}

// PlaceAgents takes the machines that have agents for the servers.
func (t *Timeline) PlaceAgents(placement inventory.Placement) {
	used, stations := map[int]bool{}, inventory.Stations{}
	for _, station := range t.Stations {
		for _, id := range station.agents() {
			used[placement[id].Machine], stations[id.Zone()] = true, station.Index
		}
	}
	machines, successions := slices.Sorted(maps.Keys(used)), placement.Successions(stations, nil)
	t.utility.Servers = len(machines)
	for _, station := range t.Stations {
		station.Servers, station.Successions = map[node.ID]int{}, map[int]node.Succession{}
		for _, id := range station.agents() {
			station.Servers[id], _ = slices.BinarySearch(machines, placement[id].Machine)
			station.Successions[id.Zone()] = successions[id.Zone()]
		}
	}
}

// Layout sums up where the agents are.
func (t *Timeline) Layout() string {
	sizes := make([]int, t.utility.Servers)
	for _, station := range t.Stations {
		for _, server := range station.Servers {
			sizes[server]++
		}
	}
	return fmt.Sprintf("%d agents are on %d servers, and the largest has %d", t.utility.Agents, len(sizes), slices.Max(append(sizes, 0)))
}

func (s *Station) agents() []node.ID {
	return slices.DeleteFunc(s.Nodes(), func(id node.ID) bool { return id.Role() != node.RoleAgent })
}

func (s *Station) field() []node.ID {
	return slices.DeleteFunc(s.Nodes(), func(id node.ID) bool { return id.Role() == node.RoleAgent })
}

// onServers returns the station's agents that are on any of some servers.
func (s *Station) onServers(chosen func(server int) bool) []node.ID {
	return slices.DeleteFunc(s.agents(), func(id node.ID) bool { return !chosen(s.Servers[id]) })
}

// wholeTargets is targets for an event that strikes whole servers or substations. Every station picks the same servers.
func (s *Stream) wholeTargets(o *occurrence) []node.ID {
	u := &s.timeline.utility
	switch {
	case o.Target == scenario.Server && o.Only != 0:
		return s.station.onServers(func(server int) bool { return server+1 == o.Only })
	case o.Target == scenario.Server:
		return s.station.onServers(func(server int) bool { return o.dice.rank(server, u.Servers) < o.Count })
	case o.dice.rank(s.station.Index, u.Stations) < o.Count:
		return s.station.field()
	}
	return nil
}
