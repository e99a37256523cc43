package inventory

import (
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// zonesPerProcess is about the most that one process should serve. One loop runs them all, and they all stop if it dies.
const zonesPerProcess = 60

// Process is one of a machine's processes for agents. Each machine numbers its own from 0.
type Process struct{ Machine, Number int }

// AgentProcesses divides each machine's agents among as few processes as will do, of nearly equal size. It never parts a substation's
// agents on one machine, so that they share their datagrams and syncs. A process may so be over its size by less than one substation.
func (p Placement) AgentProcesses(stations Stations) map[node.ID]Process {
	agents, totals := map[int]map[int][]node.ID{}, map[int]int{}
	for id, place := range p {
		if id.Role() != node.RoleAgent {
			continue
		}
		if agents[place.Machine] == nil {
			agents[place.Machine] = map[int][]node.ID{}
		}
		station := stations[id.Zone()]
		agents[place.Machine][station] = append(agents[place.Machine][station], id)
		totals[place.Machine]++
	}
	processes := map[node.ID]Process{}
	for machine, byStation := range agents {
		total, dealt := totals[machine], 0
		count := (total + zonesPerProcess - 1) / zonesPerProcess
		for _, station := range slices.Sorted(maps.Keys(byStation)) {
			together := byStation[station]
			// A substation goes to the process whose even share has its middle.
			number := (dealt + len(together)/2) * count / total
			for _, id := range together {
				processes[id] = Process{machine, number}
			}
			dealt += len(together)
		}
	}
	return processes
}
