package inventory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Successions gives each zone the order in which its agents should lead. A substation's zones that share processes get the same.
// Each process comes first for its share of the zones that it has. The zones that prefer one machine divide their second
// choices likewise, so no single survivor gets all of a dead machine's leaders.
func Successions(processes map[node.ID]Process, stations Stations) map[int]node.Succession {
	owed, successions := debts{}, map[int]node.Succession{}
	for _, g := range groupZones(processes, stations) {
		var order node.Succession
		for len(order) < len(g.processes) {
			order = append(order, owed.next(g, order))
		}
		for _, zone := range g.zones {
			successions[zone] = order
		}
	}
	return successions
}

// group is those zones of a substation whose agents, by index, are in the same processes.
type group struct {
	zones     []int
	processes []Process
}

func groupZones(processes map[node.ID]Process, stations Stations) (groups []*group) {
	byZone, found := map[int][]Process{}, map[string]*group{}
	for _, id := range slices.Sorted(maps.Keys(processes)) {
		byZone[id.Zone()] = append(byZone[id.Zone()], processes[id])
	}
	for _, zone := range slices.Sorted(maps.Keys(byZone)) {
		key := fmt.Sprint(stations[zone], byZone[zone])
		if found[key] == nil {
			found[key] = &group{processes: byZone[zone]}
			groups = append(groups, found[key])
		}
		found[key].zones = append(found[key].zones, zone)
	}
	return groups
}

// debts has how many more zones each process, and each machine, should have been given so far.
type debts map[account]float64

// account is kept apart for each rank and, after the first, for each machine that comes first.
type account struct {
	rank, first int
	Process
}

// wholeMachine is the number of the account of all of a machine's processes.
const wholeMachine = -1

// next credits each agent that is not yet in the order with an equal part of the group, and chooses the one that is owed most.
func (d debts) next(g *group, order node.Succession) int {
	first := 0
	if len(order) > 0 {
		first = g.processes[order[0]].Machine
	}
	accounts := func(agent int) (own, machine account) {
		p := g.processes[agent]
		return account{len(order), first, p}, account{len(order), first, Process{p.Machine, wholeMachine}}
	}
	credit := func(agent int, zones float64) {
		own, machine := accounts(agent)
		d[own] += zones
		d[machine] += zones
	}
	owed := func(agent int) float64 {
		own, machine := accounts(agent)
		return d[own] + d[machine]
	}
	var candidates []int
	for agent := range g.processes {
		if !slices.Contains(order, agent) {
			candidates = append(candidates, agent)
			credit(agent, float64(len(g.zones))/float64(len(g.processes)-len(order)))
		}
	}
	chosen := slices.MaxFunc(candidates, func(a, b int) int { return cmp.Compare(owed(a), owed(b)) })
	credit(chosen, -float64(len(g.zones)))
	return chosen
}
