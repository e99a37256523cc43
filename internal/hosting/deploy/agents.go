package deploy

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Agent is one of a deployment's, as it is placed now.
type Agent struct {
	ID      node.ID
	Machine string
	// Retired says that its feeder has been removed, so that it keeps only a record.
	Retired bool
	moves   uint64
	keys    []string
}

// Agents lists them in the order of their names.
func (d *Deployment) Agents() (agents []Agent, err error) {
	configs, n, err := d.installed()
	if err != nil {
		return nil, err
	}
	for _, id := range d.nodes() {
		if id.Role() != node.RoleAgent {
			continue
		}
		a := Agent{ID: id, Machine: n.Pins[id].Machine, moves: n.Pins[id].Moves}
		if c := configs[id]; c != nil && c.Zone != nil {
			a.Retired = c.Zone.Retired
		}
		for _, state := range []string{inUse, old} {
			if key, err := d.public(state, id); err == nil {
				a.keys = append(a.keys, service.KeyLabel(key))
			}
		}
		agents = append(agents, a)
	}
	return agents, nil
}

// HasLeft reports whether the agent has had another machine or key since it stored a state. Earlier releases
// counted no moves, and the first named no key either.
func (a *Agent) HasLeft(stored durable.Label) bool {
	return stored.Moves < a.moves || stored.Key != "" && a.keys != nil && !slices.Contains(a.keys, stored.Key)
}
