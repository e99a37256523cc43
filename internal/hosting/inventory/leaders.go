package inventory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Successions gives each zone the order in which its agents should lead. A substation's zones that share machines get the same.
// Each machine comes first for its share of the zones that it has. The zones that prefer one machine divide their second
// choices likewise, so no single survivor gets all of a dead machine's leaders.
//
// A zone keeps the succession that it has, so that a new feeder changes no other's files. New zones make up for what that leaves uneven.
func (p Placement) Successions(stations Stations, kept map[int]node.Succession) map[int]node.Succession {
	owed, successions, groups := debts{}, map[int]node.Succession{}, p.groupZones(stations)
	for _, g := range groups {
		for _, zone := range g.zones {
			if order := kept[zone]; len(order) > 0 && order.Fits(len(g.machines)) {
				successions[zone], g.kept = order, order
			}
		}
	}
	// The new ones come last. Taking turns in the order of their loops gives each loop of a machine its share too, however many it has.
	slices.SortStableFunc(groups, func(a, b *group) int {
		return cmp.Or(cmp.Compare(len(b.kept), len(a.kept)), cmp.Compare(a.spot(), b.spot()))
	})
	for _, g := range groups {
		var order node.Succession
		for len(order) < len(g.machines) {
			order = append(order, owed.next(g, order))
		}
		for _, zone := range g.zones {
			if successions[zone] == nil {
				successions[zone] = order
			}
		}
	}
	return successions
}

// group is those zones of a substation whose agents, by index, are on the same machines.
type group struct {
	zones, machines []int
	// kept is the succession that one of them has already.
	kept node.Succession
}

func (g *group) spot() uint32 { return host.SpotOf(node.Agent(g.zones[0], 0)) }

func (p Placement) groupZones(stations Stations) (groups []*group) {
	byZone, found := map[int][]int{}, map[string]*group{}
	for _, id := range slices.Sorted(maps.Keys(p)) {
		if id.Role() == node.RoleAgent {
			byZone[id.Zone()] = append(byZone[id.Zone()], p[id].Machine)
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(byZone)) {
		key := fmt.Sprint(stations[zone], byZone[zone])
		if found[key] == nil {
			found[key] = &group{machines: byZone[zone]}
			groups = append(groups, found[key])
		}
		found[key].zones = append(found[key].zones, zone)
	}
	return groups
}

// debts has how many more zones each machine should have been given so far.
type debts map[account]float64

// account is kept apart for each rank and, after the first, for each machine that comes first.
type account struct{ rank, first, machine int }

// next credits each agent that is not yet in the order with an equal part of the group, and chooses the one that is owed most.
func (d debts) next(g *group, order node.Succession) int {
	first := 0
	if len(order) > 0 {
		first = g.machines[order[0]]
	}
	accountOf := func(agent int) account { return account{len(order), first, g.machines[agent]} }
	var candidates []int
	for agent := range g.machines {
		if !slices.Contains(order, agent) {
			candidates = append(candidates, agent)
			d[accountOf(agent)] += float64(len(g.zones)) / float64(len(g.machines)-len(order))
		}
	}
	chosen := slices.MaxFunc(candidates, func(a, b int) int { return cmp.Compare(d[accountOf(a)], d[accountOf(b)]) })
	if g.kept != nil {
		chosen = g.kept[len(order)]
	}
	d[accountOf(chosen)] -= float64(len(g.zones))
	return chosen
}
