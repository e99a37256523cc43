package deploy

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Numbering is what nodes keep while the plan and the inventory change. It has no roster until the first amendment.
type Numbering struct {
	Roster *plan.Roster   `json:"roster,omitempty"`
	Pins   inventory.Pins `json:"pins,omitempty"`
	// Retired has the count of moves of each standby that has been removed. One that is added again goes on from there.
	Retired map[node.ID]uint64 `json:"retired,omitempty"`
	// Turns has, for each zone, the number of the last change of plan that concerned it.
	Turns []int `json:"turns,omitempty"`
	// Loads counts the times that a relay has needed commissioning again. Its pass is for one count only.
	Loads map[node.ID]int `json:"loads,omitempty"`
	// RecordDays has those agents' that are not the default.
	RecordDays map[node.ID]int `json:"record_days,omitempty"`
	// Successions go by zone.
	Successions map[int]node.Succession `json:"successions,omitempty"`
	// Served says that a machine's nodes share one process and one port.
	Served bool `json:"served,omitempty"`
	// RestartsChecked says that no profile of it can date from when sole_writer allowed an inverter a shorter restart.
	RestartsChecked bool `json:"restarts_checked,omitempty"`
}

func (n *Numbering) processes() inventory.Processes {
	if n.Served {
		return inventory.PerMachine
	}
	return inventory.PerNode
}

// turn is the last change of plan that concerned a node of some zones, or with none the last of all.
func (n *Numbering) turn(zones ...int) int {
	switch {
	case len(n.Turns) == 0, len(zones) > 0 && zones[0] >= len(n.Turns): // a feeder that comes has had none
		return 0
	case len(zones) == 0:
		return slices.Max(n.Turns)
	}
	return n.Turns[zones[0]]
}

var errNoAPI = errors.New("it has no [api], and the deployment has")

// Running reads the plan that the folders hold, and its grid. The API's folder has both.
func (d *Deployment) Running() (planner.Running, error) {
	folders := d.apiFolders()
	if len(folders) == 0 {
		return planner.Running{}, errors.New("the deployment has no API, and so keeps no grid: add [api] to the inventory, and deploy again with --grid")
	}
	g, p, err := api.ReadUtility(folders[0], d.Plan)
	return planner.Running{Grid: g, Plan: p}, err
}

func (d *Deployment) machineOf(id node.ID) string {
	for machine, nodes := range d.Machines {
		if slices.Contains(nodes, id) {
			return machine
		}
	}
	return ""
}

func keyless(c *nodeconfig.Config) []byte {
	bare := *c
	bare.Machine, bare.Succession = "", nil // an earlier release wrote neither
	bare.Peers, bare.Identity, bare.Also, bare.Losses, bare.Endings = slices.Clone(c.Peers), nodeconfig.Identity{}, nil, nil, nil
	for i := range bare.Peers {
		bare.Peers[i].Public, bare.Peers[i].Also = keys.Public{ID: bare.Peers[i].ID}, nil
	}
	text, _ := json.Marshal(&bare) // it was read from JSON, or comes of a valid plan
	return text
}

// repopulate gives the machines other nodes. Those that have gone lose their keys.
func (d *Deployment) repopulate(machines map[string][]node.ID) error {
	before := *d
	d.Machines = machines
	staying := d.nodes()
	gone := slices.DeleteFunc(before.nodes(), func(id node.ID) bool {
		_, stays := slices.BinarySearch(staying, id)
		return stays
	})
	d.noteDepartures(&before, gone)
	return errors.Join(d.giveUp(gone, next, old, inUse), d.populate(&before))
}
