package inventory

import (
	"cmp"
	"fmt"
	"maps"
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
	// Moves counts the hosts that an agent or a relay's node had before.
	Moves uint64 `json:"moves,omitempty"`
	// Host, if it is known, finds a machine that has been renamed.
	Host string `json:"-"`
}

// MachineOf returns the index of a pin's machine, or -1 if that is no longer listed.
func (inv *Inventory) MachineOf(pin Pin) int {
	if i := slices.IndexFunc(inv.Machines, func(m Machine) bool { return m.Name == pin.Machine }); i >= 0 {
		return i
	}
	return inv.HostOf(pin)
}

// HostOf returns the index of the machine that has a pin's host and port, or -1.
func (inv *Inventory) HostOf(pin Pin) int {
	return slices.IndexFunc(inv.Machines, func(m Machine) bool {
		return !m.DialsOut() && m.Host == pin.Host && m.FirstPort <= pin.Port && pin.Port <= m.LastPort
	})
}

// Pins has one for each node.
type Pins map[node.ID]Pin

// Address is where others reach a port of the machine. It is empty if the machine dials out.
func (m *Machine) Address(port int) string {
	if m.DialsOut() {
		return ""
	}
	return net.JoinHostPort(m.Host, strconv.Itoa(port))
}

// ListenAddress is what the machine binds for a port.
func (m *Machine) ListenAddress(port int) string {
	return net.JoinHostPort(cmp.Or(m.Listen, m.Host, "0.0.0.0"), strconv.Itoa(port))
}

// Stations numbers the substation of every zone, from 0.
type Stations map[int]int

// StationsOf numbers substations that are given as lists of their nodes.
func StationsOf(substations [][]node.ID) Stations {
	stations := Stations{}
	for s, nodes := range substations {
		for _, id := range nodes {
			if id.Role() == node.RoleAgent {
				stations[id.Zone()] = s
			}
		}
	}
	return stations
}

// Place gives each node a machine and a port. Unless the inventory names them, the relays and sites
// of one substation go together, and its agents to the machines that follow, so each machine deals
// with few others however large the utility. No two agents of a zone share a machine, and as few as can a centre.
func (inv *Inventory) Place(substations [][]node.ID) (Placement, error) {
	return inv.PlaceAround(substations, StationsOf(substations), nil)
}

// PlaceAround is Place for nodes of which some run already. Each keeps its machine and its port, unless
// the inventory names it elsewhere, or that machine is gone or no longer runs its kind. The relays and sites of a group go together.
func (inv *Inventory) PlaceAround(groups [][]node.ID, stations Stations, pins Pins) (Placement, error) {
	all := slices.Concat(groups...)
	placement, err := inv.named(all)
	if err != nil {
		return nil, err
	}
	held := inv.stay(placement, all, pins)
	if err := inv.placeAgents(placement, all, stations); err != nil {
		return nil, err
	}
	field := inv.running(Field)
	for s, nodes := range groups {
		for _, id := range nodes {
			place, placed := placement[id]
			if !placed {
				if len(field) == 0 {
					return nil, fmt.Errorf("no machine names %s or runs %q", id, Field)
				}
				place.Machine = field[s*len(field)/len(groups)]
				if i := slices.IndexFunc(nodes, func(other node.ID) bool {
					at, ok := held[other]
					return ok && other.Role() != node.RoleAgent && slices.Contains(field, at.Machine)
				}); i >= 0 {
					place.Machine = held[nodes[i]].Machine // with the rest of its substation
				}
			}
			placement[id] = place
		}
	}
	if err := inv.givePorts(placement, all, held); err != nil {
		return nil, err
	}
	return placement, nil
}

// givePorts gives each node its machine's one port, or else one of its own: the one that it has, if it can.
func (inv *Inventory) givePorts(placement Placement, all []node.ID, held Placement) error {
	pinned, given, taken := map[Place]bool{}, map[Place]bool{}, make([]int, len(inv.Machines))
	for _, place := range held {
		pinned[place] = true
	}
	for _, id := range all {
		place, pin := placement[id], held[id]
		m := &inv.Machines[place.Machine]
		keepable := pin.Machine == place.Machine && m.FirstPort < pin.Port && pin.Port <= m.LastPort
		switch {
		case inv.Processes == PerMachine:
			place.Port = m.FirstPort + 1
		case keepable && !given[pin]: // all had the same, if they shared a process
			place.Port = pin.Port
		}
		for fresh := place.Port == 0; fresh; fresh = pinned[place] {
			taken[place.Machine]++
			place.Port = m.FirstPort + taken[place.Machine]
		}
		if place.Port > m.LastPort {
			return fmt.Errorf("machine %s has more nodes than its ports, %d to %d, can serve", m.Name, m.FirstPort, m.LastPort)
		}
		placement[id], given[place] = place, true
	}
	return nil
}

// stay leaves the nodes that no machine names where they are, if they can stay. It returns each pin whose machine is listed.
func (inv *Inventory) stay(placement Placement, all []node.ID, pins Pins) (held Placement) {
	held = inv.held(pins)
	// An agent gives way to one of its zone that is named for its machine.
	taken := map[[2]int]bool{}
	for id, place := range placement {
		if id.Role() == node.RoleAgent {
			taken[[2]int{id.Zone(), place.Machine}] = true
		}
	}
	for _, id := range all {
		kind := Field
		if id.Role() == node.RoleAgent {
			kind = Agents
		}
		_, named := placement[id]
		place, pinned := held[id]
		if named || !pinned || !slices.Contains(inv.Machines[place.Machine].Runs, kind) || kind == Agents && taken[[2]int{id.Zone(), place.Machine}] {
			continue
		}
		placement[id] = Place{Machine: place.Machine}
	}
	return held
}

// held has each pin whose machine is listed.
func (inv *Inventory) held(pins Pins) Placement {
	held := Placement{}
	for id, pin := range pins {
		if machine := inv.MachineOf(pin); machine >= 0 {
			held[id] = Place{machine, pin.Port}
		}
	}
	return held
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

func (inv *Inventory) placeAgents(placement Placement, all []node.ID, stations Stations) error {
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
	centres, substations := inv.centres(), 1
	for _, s := range stations {
		substations = max(substations, s+1)
	}
	// load counts each machine's agents. Zones that are to share machines all go by what it was before the first of them.
	load, before := make([]int, len(inv.Machines)), map[int][]int{}
	for id, place := range placement {
		if id.Role() == node.RoleAgent {
			load[place.Machine]++
		}
	}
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
		first, weighed := z*len(centres)/len(zones)+1+z%neighbours*len(agents), load
		if inv.Processes == PerMachine { // unless they can share a process, and so its datagrams and flushes
			station := stations[agents[0].Zone()]
			if before[station] == nil {
				before[station] = slices.Clone(load)
			}
			first, weighed = station*len(centres)/substations+1, before[station]
		}
		for _, id := range agents {
			if _, placed := placement[id]; placed {
				continue
			}
			machine := inv.apart(centres, slices.Collect(maps.Keys(used)), first, weighed)
			if machine < 0 {
				return fmt.Errorf("zone %d has %d agents, which must be apart, and %d machines run %q", id.Zone(), len(agents), len(inv.running(Agents)), Agents)
			}
			placement[id], used[machine] = Place{Machine: machine}, id
			load[machine]++
		}
	}
	return nil
}
