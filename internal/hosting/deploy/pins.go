package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"slices"
	"strconv"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// installed returns every node's configuration, if its folder has one, and what it keeps. Earlier releases
// kept no pins, and users may have set record_days, so the configurations come first.
func (d *Deployment) installed() (map[node.ID]*nodeconfig.Config, Numbering, error) {
	n := d.Numbering
	n.RecordDays = map[node.ID]int{}
	maps.Copy(n.RecordDays, d.RecordDays)
	configs, pins, hosts := map[node.ID]*nodeconfig.Config{}, inventory.Pins{}, map[node.ID]string{}
	for machine, nodes := range d.Machines {
		read, failures := make([]*nodeconfig.Config, len(nodes)), make([]error, len(nodes))
		_ = files.SideBySide(len(nodes), func(i int) error {
			read[i], failures[i] = d.readConfig(machine, d.ConfigFile(machine, nodes[i]))
			return nil // each failure is judged below
		})
		for i, id := range nodes {
			c, err := read[i], failures[i]
			if errors.Is(err, fs.ErrNotExist) {
				pins[id] = inventory.Pin{Machine: machine, Port: d.Pins[id].Port, Moves: d.Pins[id].Moves}
				continue
			} else if err != nil {
				return nil, n, fmt.Errorf("%w; remove that file to have it written afresh", err)
			}
			_, text, _ := net.SplitHostPort(c.Listen)
			port, err := strconv.Atoi(text)
			if err != nil {
				return nil, n, fmt.Errorf("%s: listen has no port", d.ConfigFile(machine, id))
			}
			configs[id], pins[id] = c, inventory.Pin{Machine: machine, Port: port, Moves: c.Moves}
			if c.RecordDays > 0 {
				n.RecordDays[id] = c.RecordDays
			}
			for _, peer := range c.Peers {
				hosts[peer.ID], _, _ = net.SplitHostPort(peer.Address)
			}
		}
	}
	for id, pin := range pins {
		pin.Host = hosts[id]
		pins[id] = pin
	}
	n.Pins = pins
	return configs, n, nil
}

// readConfig reads the configuration of one of a machine's nodes as it was issued.
func (d *Deployment) readConfig(machine, file string) (*nodeconfig.Config, error) {
	c := new(nodeconfig.Config)
	defer files.Release(file)
	if err := files.ReadJSON(file, c); err != nil {
		return nil, err
	}
	return c, c.JoinAPIs(d.Folder(machine))
}

// movesOn is the count of a node's moves once it is on a machine. Only an agent and a relay's node need it.
func movesOn(inv *inventory.Inventory, machine int, id node.ID, pin inventory.Pin) uint64 {
	counted := id.Role() == node.RoleAgent || id.Role() == node.RoleRelay
	if counted && pin.Machine != "" && (machine != inv.MachineOf(pin) || pin.Host != "" && pin.Host != inv.Machines[machine].Host) {
		return pin.Moves + 1
	}
	return pin.Moves
}

// moves lists the nodes that a placement takes to another machine. It refuses one that takes
// most of a zone's agents off their disks.
func moves(p *plan.Plan, inv *inventory.Inventory, pins inventory.Pins, placement inventory.Placement) ([]node.ID, error) {
	var moved []node.ID
	for _, id := range slices.Sorted(maps.Keys(pins)) {
		// A machine with a new host may have kept its disk, but not if another now has the old one.
		place, placed := placement[id]
		if host := inv.HostOf(pins[id]); placed && (place.Machine != inv.MachineOf(pins[id]) || host >= 0 && host != place.Machine) {
			moved = append(moved, id)
		}
	}
	for _, zone := range p.Zones {
		agents := slices.DeleteFunc(node.Agents(zone), func(id node.ID) bool { return !slices.Contains(moved, id) })
		if zone.Agents-len(agents) < node.Majority(zone.Agents) {
			return nil, fmt.Errorf("it would move %v off their disks at once, and %s would lose its log and its holds. Take one machine away at a time, "+
				"and let its agents recover before the next. If a machine only has a new host, give it its old name, such as %q",
				agents, zone.Name, pins[agents[0]].Machine)
		}
	}
	return moved, nil
}
