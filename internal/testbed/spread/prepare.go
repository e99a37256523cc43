// Package spread plays one scenario across many machines. Each starts its own share from the same
// prepared files and plays the same timeline, so they exchange only facts: clock readings, who is
// ready and who leads. Their histories are merged and checked afterwards.
package spread

import (
	"encoding/hex"
	"fmt"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/launch"
	"github.com/epochrelay/epochrelay/internal/testbed/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

const (
	// version covers the prepared run, a share's files and what launchers send each other.
	version = 1
	// runFile lies beside the grid and the plan.
	runFile = "run.json"
)

// Run is a prepared run.
type Run struct {
	Version   int                  `json:"version"`
	Secret    launch.Secret        `json:"secret"`
	Options   launch.Options       `json:"options"`
	Scenario  *scenario.Scenario   `json:"scenario"`
	Inventory *inventory.Inventory `json:"inventory"`
	// Stations lists each substation's nodes.
	Stations [][]node.ID `json:"stations"`

	dir       string
	placement inventory.Placement
}

// Prepare writes into dir all that the machines of an inventory need to play a timeline.
func Prepare(t *timeline.Timeline, inv *inventory.Inventory, dir string, options launch.Options) error {
	r := &Run{Version: version, Secret: launch.NewSecret(), Options: options, Scenario: t.Scenario, Inventory: inv}
	for _, station := range t.Stations {
		r.Stations = append(r.Stations, station.Nodes())
	}
	if err := r.place(); err != nil {
		return err
	}
	if err := t.Save(dir); err != nil {
		return err
	}
	return files.ReplaceJSON(filepath.Join(dir, runFile), r, files.Secret)
}

// Load reads a prepared run.
func Load(dir string) (r *Run, err error) {
	r = new(Run)
	if r.dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, runFile)
	if err := rig.LoadJSON(path, r); err != nil {
		return nil, fmt.Errorf("%s holds no prepared run: %w", dir, err)
	}
	if r.Version != version || r.Scenario == nil || r.Inventory == nil || r.Options.Pack < 1 {
		return nil, fmt.Errorf("%s: not a whole run of version %d: prepare it again", path, version)
	}
	return r, r.place()
}

func (r *Run) place() (err error) {
	if r.placement, err = r.Inventory.Place(r.Stations); err != nil {
		return err
	}
	for _, nodes := range r.Stations {
		var first node.ID
		for _, id := range nodes {
			switch {
			case id.Role() == node.RoleAgent:
			case first == 0:
				first = id
			case r.placement[id].Machine != r.placement[first].Machine:
				return fmt.Errorf("%s and %s are on different machines; a substation's relays and sites must be with its simulated grid", first, id)
			}
		}
	}
	return nil
}

// name tells this run's files from those of another.
func (r *Run) name() string {
	name := r.Secret.Derive("name")
	return hex.EncodeToString(name[:8])
}

// shareOf lists the substations that have a node on a machine, and their zones.
func (r *Run) shareOf(machine int) (stations, zones []int) {
	for s, nodes := range r.Stations {
		var own []int
		here := false
		for _, id := range nodes {
			here = here || r.placement[id].Machine == machine
			if id.Role() == node.RoleAgent && id.Index() == 0 {
				own = append(own, id.Zone())
			}
		}
		if here {
			stations, zones = append(stations, s), append(zones, own...)
		}
	}
	return stations, zones
}
