package deploy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Numbering is what keeps nodes as they are while others come and go. It has no roster until the first amendment.
type Numbering struct {
	Roster *plan.Roster   `json:"roster,omitempty"`
	Pins   inventory.Pins `json:"pins,omitempty"`
}

// Running reads the plan that the folders hold, and its grid. The API's folder has both.
func (d *Deployment) Running() (planner.Running, error) {
	machine, found := d.machineOf(node.Operator(0))
	if !found {
		return planner.Running{}, errors.New("the deployment has no API, and so keeps no grid: add [api] to the inventory, and deploy again with --grid")
	}
	g, p, err := api.ReadUtility(d.Folder(machine), d.Plan)
	return planner.Running{Grid: g, Plan: p}, err
}

func (d *Deployment) machineOf(id node.ID) (string, bool) {
	for machine, nodes := range d.Machines {
		if slices.Contains(nodes, id) {
			return machine, true
		}
	}
	return "", false
}

// Amend begins a rollout along a route of planner.Amend. Only its zones' nodes and the API get new files.
// An inventory's errors are an *InventoryError.
func (d *Deployment) Amend(from, to *plan.Plan, g *grid.Grid, route planner.Route, inv *inventory.Inventory) (*Layout, error) {
	configs, pins, err := d.installed()
	if err != nil {
		return nil, err
	}
	roster := d.Roster.With(from).With(to)
	roster.Digests = make([]string, len(to.Zones))
	for zone := range to.Zones {
		if !route.Concerns(zone) {
			roster.Digests[zone] = d.Roster.Digest(from, zone)
		}
	}
	l, err := lay(to, inv, Numbering{roster, pins})
	if err != nil {
		return nil, &InventoryError{err}
	}
	if l.api == nil {
		return nil, &InventoryError{errors.New("it has no [api], and the deployment has")}
	}
	r, handed := &Rollout{Plan: to.Digest, Steps: Steps(from, to, route, roster), Zones: route.Zones, Machines: l.nodes()}, map[string][]*service.Config{}
	r.Changes, _ = Differences(from, to, route.Zones)
	for _, zone := range route.Zones {
		r.ZoneNames = append(r.ZoneNames, to.Zones[zone].Name)
	}
	for _, machine := range slices.Sorted(maps.Keys(l.machines)) {
		for _, c := range l.machines[machine] {
			switch pin, runs := pins[c.Node]; {
			case runs && pin.Machine != machine || runs && c.API == nil && pin.Port != l.Pins[c.Node].Port:
				return nil, &InventoryError{fmt.Errorf("it would move %s: do that apart from this change, with deploy", c.Node)}
			case c.API != nil || slices.ContainsFunc(c.Zones(), route.Concerns):
				handed[machine] = append(handed[machine], c)
			case configs[c.Node] == nil || !bytes.Equal(keyless(c), keyless(configs[c.Node])):
				return nil, &InventoryError{fmt.Errorf("it would also change %s, which is in none of the zones concerned: do that apart from this change, with deploy", c.Node)}
			}
		}
	}
	for _, name := range api.Files() { // Running has read some, which a later step replaces
		files.Release(filepath.Join(d.Folder(l.api.machine), name))
	}
	l.machines = handed
	return l, d.begin(l, g, to, r, from.Digest)
}

// InventoryError is a fault of the inventory's.
type InventoryError struct{ error }

func keyless(c *service.Config) []byte {
	bare := *c
	bare.Peers, bare.Identity = slices.Clone(c.Peers), service.Identity{}
	for i := range bare.Peers {
		bare.Peers[i].Public, bare.Peers[i].Also = keys.Public{ID: bare.Peers[i].ID}, nil
	}
	text, _ := json.Marshal(&bare) // it was read from JSON, or comes of a valid plan
	return text
}

// repopulate gives the machines an amendment's nodes. Those that have gone lose their keys.
func (d *Deployment) repopulate(machines map[string][]node.ID) error {
	before := *d
	d.Machines = machines
	staying := d.nodes()
	gone := slices.DeleteFunc(before.nodes(), func(id node.ID) bool {
		_, stays := slices.BinarySearch(staying, id)
		return stays
	})
	return errors.Join(d.giveUp(gone, next, old, inUse), d.populate(&before))
}
