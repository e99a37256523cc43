package inventory

import (
	"cmp"
	"fmt"
	"net"
	"path"
	"slices"
	"strconv"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// neighbours is how many zones a busbar usually has.
const neighbours = 4

// Place is a node's machine, by its index in the inventory, and its port.
type Place struct{ Machine, Port int }

// Placement says where each node runs.
type Placement map[node.ID]Place

// Pin is a place that a node has, and should keep.
type Pin struct {
	Machine string `json:"machine"`
	Port    int    `json:"port"`
}

// Pins has one for each node.
type Pins map[node.ID]Pin

// Address is where others reach a port of the machine.
func (m *Machine) Address(port int) string { return net.JoinHostPort(m.Host, strconv.Itoa(port)) }

// ListenAddress is what the machine binds for a port.
func (m *Machine) ListenAddress(port int) string {
	return net.JoinHostPort(cmp.Or(m.Listen, m.Host), strconv.Itoa(port))
}

// Place gives each node a machine and a port. Unless the inventory names them, the relays and sites
// of one substation go together, and its agents to the machines that follow, so each machine deals
// with few others however large the utility. No two agents of a zone share a machine.
func (inv *Inventory) Place(substations [][]node.ID) (Placement, error) {
	return inv.PlaceAround(substations, nil)
}

// PlaceAround is Place for nodes of which some run already. Those keep their ports while they keep their machines.
func (inv *Inventory) PlaceAround(substations [][]node.ID, pins Pins) (Placement, error) {
	all := slices.Concat(substations...)
	placement, err := inv.named(all)
	if err != nil {
		return nil, err
	}
	if err := inv.placeAgents(placement, all); err != nil {
		return nil, err
	}
	field, taken := inv.running(Field), make([]int, len(inv.Machines))
	pinned := map[Pin]bool{}
	for _, pin := range pins {
		pinned[pin] = true
	}
	for s, nodes := range substations {
		for _, id := range nodes {
			place, placed := placement[id]
			if !placed {
				if len(field) == 0 {
					return nil, fmt.Errorf("no machine names %s or runs %q", id, Field)
				}
				place.Machine = field[s*len(field)/len(substations)]
				// A site goes with its first zone, which a new plan may change.
				if i := slices.IndexFunc(field, func(m int) bool { return inv.Machines[m].Name == pins[id].Machine }); i >= 0 && id.Role() == node.RoleSite {
					place.Machine = field[i]
				}
			}
			m := &inv.Machines[place.Machine]
			if pin := pins[id]; pin.Machine == m.Name && pin.Port > m.FirstPort && pin.Port <= m.LastPort {
				place.Port = pin.Port
			}
			for fresh := place.Port == 0; fresh; fresh = pinned[Pin{m.Name, place.Port}] {
				taken[place.Machine]++
				place.Port = m.FirstPort + taken[place.Machine]
			}
			if place.Port > m.LastPort {
				return nil, fmt.Errorf("machine %s has more nodes than its ports, %d to %d, can serve", m.Name, m.FirstPort, m.LastPort)
			}
			placement[id] = place
		}
	}
	return placement, nil
}

func (inv *Inventory) running(kind string) (machines []int) {
	for i := range inv.Machines {
		if slices.Contains(inv.Machines[i].Runs, kind) {
			machines = append(machines, i)
		}
	}
	return machines
}

// named places the nodes that machines name.
func (inv *Inventory) named(all []node.ID) (Placement, error) {
	placement, names := make(Placement, len(all)), make([]string, len(all))
	for i, id := range all {
		names[i] = id.String()
	}
	for machine, m := range inv.Machines {
		for _, pattern := range m.Nodes {
			found := false
			for i, id := range all {
				if matches, _ := path.Match(pattern, names[i]); !matches {
					continue
				}
				if before, ok := placement[id]; ok && before.Machine != machine {
					return nil, fmt.Errorf("machines %s and %s both name %s", inv.Machines[before.Machine].Name, m.Name, id)
				}
				placement[id], found = Place{Machine: machine}, true
			}
			if !found {
				return nil, fmt.Errorf("machine %s: nodes has %q, and the plan has no such node", m.Name, pattern)
			}
		}
	}
	return placement, nil
}

func (inv *Inventory) placeAgents(placement Placement, all []node.ID) error {
	var zones [][]node.ID
	order := map[int]int{}
	for _, id := range all {
		if id.Role() != node.RoleAgent {
			continue
		}
		if _, ok := order[id.Zone()]; !ok {
			order[id.Zone()], zones = len(zones), append(zones, nil)
		}
		zones[order[id.Zone()]] = append(zones[order[id.Zone()]], id)
	}
	machines := inv.running(Agents)
	for z, agents := range zones {
		used := map[int]node.ID{}
		for _, id := range agents {
			if place, ok := placement[id]; ok {
				if other, shared := used[place.Machine]; shared {
					return fmt.Errorf("machine %s has both %s and %s; a zone's agents must be apart", inv.Machines[place.Machine].Name, other, id)
				}
				used[place.Machine] = id
			}
		}
		// Neighbouring zones are busy together, so they do not share machines where there are enough.
		first := z*len(machines)/len(zones) + 1 + z%neighbours*len(agents)
		for _, id := range agents {
			_, placed := placement[id]
			for i := 0; !placed && i < len(machines); i++ {
				if machine := machines[(first+i)%len(machines)]; used[machine] == 0 {
					placement[id], used[machine], placed = Place{Machine: machine}, id, true
				}
			}
			if !placed {
				return fmt.Errorf("zone %d has %d agents, which must be apart, and %d machines run %q", id.Zone(), len(agents), len(machines), Agents)
			}
		}
	}
	return nil
}
