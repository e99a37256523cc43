// Package spread plays one scenario across many machines. Each starts its own share from the same
// prepared files and plays the same timeline, so they exchange only facts: clock readings, who is
// ready, who leads, and what passes between a relay and a node that is apart from it. Their histories are merged and checked afterwards.
package spread

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/launch"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

const (
	// version covers the prepared run, a share's files and what launchers send each other.
	version = 3
	// oldest is the oldest whose played shares can still be merged. Their history is of version 1.
	oldest = 2
	// PlayFolder holds all that the machines read: a file for each, and one for each substation.
	PlayFolder = "play"
)

// terms are what the whole run and each of its shares hold.
type terms struct {
	Version  int                `json:"version"`
	Secret   launch.Secret      `json:"secret"`
	Options  launch.Options     `json:"options"`
	Scenario *scenario.Scenario `json:"scenario"`
}

func (t *terms) validate(path string) error {
	if t.Version < oldest || t.Version > version || t.Scenario == nil || t.Options.Pack < 1 {
		return fmt.Errorf("%s: not a whole run of version %d: prepare it again", path, version)
	}
	return nil
}

// name tells this run's files from those of another.
func (t *terms) name() string {
	name := t.Secret.Derive("name")
	return hex.EncodeToString(name[:8])
}

// Run is a prepared run.
type Run struct {
	terms
	// Machines are named in the inventory's order.
	Machines []string `json:"machines"`

	dir string
}

// Prepare writes into dir all that the machines of an inventory need to play a timeline.
//
// `prepare` takes the flags of `run`, but no scenario with an `[operation]`.
//
//reference:testbed Across machines
func Prepare(t *timeline.Timeline, inv *inventory.Inventory, dir string, options launch.Options) error {
	r := &Run{terms: terms{Version: version, Secret: launch.NewSecret(), Options: options, Scenario: t.Scenario}}
	if t.Scenario.Operation.Kind != "" {
		return fmt.Errorf("%s: [operation] is played only on one machine", t.Scenario.Path)
	}
	shares, err := deal(t, inv, r.terms)
	if err != nil {
		return err
	}
	play := filepath.Join(dir, PlayFolder)
	if err := t.Save(dir); err != nil {
		return err
	}
	if err := os.MkdirAll(play, 0o750); err != nil {
		return err
	}
	if err := t.SaveStations(play); err != nil {
		return err
	}
	for i, share := range shares {
		r.Machines = append(r.Machines, inv.Machines[i].Name)
		if err := files.ReplacePacked(shareFile(dir, r.Machines[i]), share, files.Secret); err != nil {
			return err
		}
	}
	return files.ReplaceJSON(filepath.Join(dir, history.PreparedFile), r, files.Secret)
}

// Load reads a prepared run.
func Load(dir string) (*Run, error) {
	r, path := &Run{dir: dir}, filepath.Join(dir, history.PreparedFile)
	if err := files.ReadJSON(path, r); err != nil {
		return nil, fmt.Errorf("%s holds no prepared run: %w", dir, err)
	}
	return r, r.validate(path)
}

// place puts nodes where a deployment of that layout would. The agents of a server's process share a port. Every other node
// gets one of its own: a process uses its first node's, and an emulated device that of its node.
//
// A zone's agents always go to different machines. Each node takes one UDP port, and each machine its first for itself. With
// `--devices`, the emulators take the same numbers in TCP, on loopback.
//
//reference:testbed Across machines
func place(inv inventory.Inventory, stations [][]node.ID, options launch.Options) (inventory.Placement, error) {
	if options.Serve {
		inv.Processes = inventory.PerMachine
	}
	placement, err := inv.Place(stations)
	if err != nil || inv.Processes != inventory.PerMachine {
		return placement, err
	}
	taken, ports := make([]int, len(inv.Machines)), map[int]int{}
	for _, id := range slices.Concat(stations...) {
		at := placement[id]
		m := &inv.Machines[at.Machine]
		shares := options.Serve && !options.AgentsApart && id.Role() == node.RoleAgent
		at.Port = ports[at.Machine]
		if !shares || at.Port == 0 {
			taken[at.Machine]++
			at.Port = m.FirstPort + taken[at.Machine]
		}
		if shares {
			ports[at.Machine] = at.Port
		}
		if at.Port > m.LastPort {
			return nil, fmt.Errorf("machine %s has more nodes than its ports, %d to %d, can serve", m.Name, m.FirstPort, m.LastPort)
		}
		placement[id] = at
	}
	return placement, nil
}

// deal places the nodes, and gives each machine its share.
func deal(t *timeline.Timeline, inv *inventory.Inventory, common terms) ([]*Share, error) {
	var stations [][]node.ID
	for _, station := range t.Stations {
		stations = append(stations, world.Nodes(station))
	}
	placement, err := place(*inv, stations, common.Options)
	if err != nil {
		return nil, err
	}
	t.PlaceAgents(placement)
	byProtocol := len(common.Options.Devices) > 0
	if !byProtocol {
		part(t, inv, placement)
	}
	shares := make([]*Share, len(inv.Machines))
	for i := range shares {
		shares[i] = newShare(common, inv, i)
	}
	for s, nodes := range stations {
		if err := together(t.Stations[s], placement, byProtocol); err != nil {
			return nil, err
		}
		hosts := map[int]bool{}
		for _, id := range nodes {
			hosts[placement[id].Machine] = true
		}
		for host := range hosts {
			share := shares[host]
			share.Stations = append(share.Stations, s)
			for _, id := range nodes {
				place := placement[id]
				share.Placement[id], share.Machines[place.Machine] = place, &inv.Machines[place.Machine]
			}
		}
	}
	return shares, nil
}
