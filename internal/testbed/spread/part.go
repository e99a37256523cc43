package spread

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// crew is the machines that share a substation's field. The first has its grid.
type crew struct {
	machines []int
	// relays are the nodes that may leave the first, and staying counts those that may not.
	relays  []node.ID
	staying int
}

func (c *crew) load() float64 { return float64(c.staying+len(c.relays)) / float64(len(c.machines)) }

// part moves relays' nodes to the machines that run only the field, and have been given nothing.
// Each helps one substation, whichever has the most nodes for a machine.
func part(t *timeline.Timeline, inv *inventory.Inventory, placement inventory.Placement) {
	used := map[int]bool{}
	for _, place := range placement {
		used[place.Machine] = true
	}
	var crews []*crew
	for _, station := range t.Stations {
		if grid := placement[world.Starter(station)].Machine; len(inv.Machines[grid].Nodes) == 0 {
			crews = append(crews, newCrew(station, grid, placement))
		}
	}
	for i, m := range inv.Machines {
		if spare := !used[i] && slices.Equal(m.Runs, []string{inventory.Field}); spare && len(crews) > 0 {
			busiest := slices.MaxFunc(crews, func(a, b *crew) int { return cmp.Compare(a.load(), b.load()) })
			busiest.machines = append(busiest.machines, i)
		}
	}
	for _, c := range crews {
		c.share(inv, placement)
	}
}

func newCrew(station *timeline.Station, grid int, placement inventory.Placement) *crew {
	c := &crew{machines: []int{grid}}
	for _, id := range station.Nodes() {
		switch {
		case placement[id].Machine != grid:
		case id.Role() == node.RoleRelay:
			c.relays = append(c.relays, id)
		default:
			c.staying++
		}
	}
	return c
}

// share deals the relays out one at a time, so that every feeder's burst falls on the machines in the same shares.
// The nodes that stay are counted bit by bit, or the first feeders would have no relay beside them.
func (c *crew) share(inv *inventory.Inventory, placement inventory.Placement) {
	dealt := make([]int, len(c.machines))
	for done, id := range c.relays {
		loads := slices.Clone(dealt)
		loads[0] += c.staying * (done + 1) / len(c.relays)
		i := slices.Index(loads, slices.Min(loads))
		dealt[i]++
		m := &inv.Machines[c.machines[i]]
		if port := m.FirstPort + dealt[i]; i > 0 && port <= m.LastPort {
			placement[id] = inventory.Place{Machine: c.machines[i], Port: port}
		}
	}
}

// together checks that the machine with a substation's grid has every node that cannot be apart from it.
//
// A substation's grid, its devices and its sites' nodes go to one machine, with one more port for the operator that begins its
// zones. So one clock times each change, each switch and each trip.
//
//reference:testbed Across machines
func together(station *timeline.Station, placement inventory.Placement, byProtocol bool) error {
	starter := world.Starter(station)
	for _, id := range station.Nodes() {
		switch {
		case placement[id].Machine == placement[starter].Machine:
		case id.Role() == node.RoleSite:
			return fmt.Errorf("%s and %s are on different machines; a substation's sites must be with its operator, which has its simulated grid", id, starter)
		case id.Role() == node.RoleRelay && byProtocol:
			return fmt.Errorf("%s and %s are on different machines; with --devices, a substation's relays must be with its operator, which has its simulated grid", id, starter)
		}
	}
	return nil
}
