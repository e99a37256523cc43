package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// addAPI puts the operator's node on its machine's first port, so that adding it moves no other node.
func (l *Layout) addAPI(planned, p *plan.Plan, inv *inventory.Inventory, pin inventory.Pin, peer func(node.ID) service.Peer) {
	if inv.API == nil {
		return
	}
	machine := inv.APIMachine(pin)
	if pin.Machine != "" && machine != inv.MachineOf(pin) {
		l.moved = append(l.moved, node.Operator(0))
	}
	m := &inv.Machines[machine]
	c := service.Configure(p, node.Operator(0), m.ListenAddress(m.FirstPort), peer)
	c.API, c.Roster = inv.API, l.Roster
	operator := service.Peer{Address: m.Address(m.FirstPort)}
	operator.ID = c.Node
	digests := map[node.ID]string{}
	for _, configs := range l.machines {
		for _, other := range configs {
			if other.Plan != c.Plan {
				digests[other.Node] = other.Plan
			}
			// A gateway only answers it, which lets a rollout look at the relays while no agent runs.
			if other.Admit(operator); other.Node.Role() == node.RoleRelay {
				other.Peers, c.Peers = append(other.Peers, operator), append(c.Peers, peer(other.Node))
			}
		}
	}
	for i := range c.Peers {
		c.Peers[i].Plan = digests[c.Peers[i].ID]
	}
	slices.SortFunc(c.Peers, func(a, b service.Peer) int { return cmp.Compare(a.ID, b.ID) })
	l.machines[m.Name] = append(l.machines[m.Name], c)
	l.api = &apiLayout{machine: m.Name, plan: planned}
}

// apiLayout is what the API's machine gets besides its nodes' files.
type apiLayout struct {
	machine string
	plan    *plan.Plan
	grid    *grid.Grid
}

// ErrNoGrid says that a layout has an API, and has not been given the grid that it draws.
var ErrNoGrid = errors.New("the inventory has [api], which needs the grid that was planned")

// Draw gives the API, if there is one, the grid that was planned.
func (l *Layout) Draw(g *grid.Grid) error {
	if l.api == nil {
		return nil
	}
	if err := l.api.plan.Fits(g); err != nil {
		return fmt.Errorf("the plan is not this grid's: %w", err)
	}
	l.api.grid = g
	return nil
}

func (a *apiLayout) furnish(d *Deployment) error {
	if a == nil {
		return nil
	}
	return api.Furnish(d.Folder(a.machine), a.grid, a.plan)
}
