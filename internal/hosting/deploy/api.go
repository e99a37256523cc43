package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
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
	c.API, c.Roster, c.Turn = inv.API, l.Roster, l.turn()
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
	// generated says that the grid was made from a [grid] table, and superseded that the deployment's own has been kept for that reason.
	generated, superseded bool
}

// ErrNoGrid says that a layout has an API, and has not been given the grid that it draws.
var ErrNoGrid = errors.New("the inventory has [api], which needs the grid that was planned")

// Draw gives the API, if there is one, the grid that was planned.
func (l *Layout) Draw(g *grid.Grid) error {
	if l.api == nil {
		return nil
	}
	if err := l.api.plan.MadeFor(g); err != nil {
		return fmt.Errorf("the plan is not this grid's: %w", err)
	}
	l.api.grid = g
	return nil
}

// Generated says that the grid comes of a [grid] table, from which an earlier release may have made another.
func (l *Layout) Generated() {
	if l.api != nil {
		l.api.generated = true
	}
}

func (a *apiLayout) furnish(d *Deployment) error {
	if a == nil {
		return nil
	}
	return api.Furnish(d.Folder(a.machine), a.grid, a.plan)
}

// ErrUnplanned says that a grid has been changed since it was planned.
var ErrUnplanned = errors.New("give the grid that was planned, and make other changes with epochrelay amend or rollout")

// suits judges the grid that comes with the running plan. If that does not say which it was made for, it must be the one that the deployment holds,
// unless that may be wrong: an earlier release's rollout left the grid before it, and its deploy took any. Then the proof decides.
func (a *apiLayout) suits(d *Deployment) error {
	if a == nil {
		return nil
	}
	machine, _ := d.machineOf(node.Operator(0))
	file := filepath.Join(d.Folder(machine), api.GridFile)
	held, err := grid.ReadFile(file)
	if files.Release(file); err != nil || held.Digest() == a.grid.Digest() {
		return nil //nolint:nilerr // there is nothing to compare it with
	}
	if a.plan.Grid != "" {
		// Such a relay can leave the plan's digest as it was, and must not keep its pass.
		if names := slices.Sorted(maps.Keys(planner.Rewired(held, a.grid))); len(names) > 0 {
			return fmt.Errorf("%s has new CTs or a new type: %w", names[0], ErrUnplanned)
		}
		return nil
	}
	rolledOut, heldSuits := d.rolledOut(), planner.Suits(held, a.plan) == nil
	switch flaw := planner.Suits(a.grid, a.plan); {
	case a.generated && !rolledOut && a.plan.Fits(held) == nil:
		a.grid, a.superseded = held, true
	case flaw != nil && (heldSuits || !rolledOut):
		return fmt.Errorf("the grid has changed, or an earlier release's proof was false, for %w: %w. If this is that grid, give a copy of %s for now, and then roll out a new plan for this one",
			flaw, ErrUnplanned, file)
	case heldSuits && !rolledOut:
		return fmt.Errorf("the grid has changed from %s: %w", file, ErrUnplanned)
	}
	return nil
}

// rolledOut reports whether the last change was a rollout. The first release, which kept no pins, left only its staged plan.
func (d *Deployment) rolledOut() bool {
	if d.Finished != nil || d.Pins != nil {
		return d.Finished != nil && d.Finished.Zones == nil
	}
	staged, err := plan.Load(d.staged(plan.FileName))
	files.Release(d.staged(plan.FileName))
	return err == nil && staged.Digest == d.Plan
}

// carryTokens lets clients keep their tokens when the API gets another folder.
func (d *Deployment) carryTokens(before *Deployment) error {
	from, had := before.machineOf(node.Operator(0))
	to, has := d.machineOf(node.Operator(0))
	if !had || !has || from == to {
		return nil
	}
	err := os.MkdirAll(d.Folder(to), 0o700)
	for _, level := range []api.Access{api.Read, api.Operate} {
		if failure := os.Rename(filepath.Join(d.Folder(from), level.TokenFile()), filepath.Join(d.Folder(to), level.TokenFile())); !errors.Is(failure, fs.ErrNotExist) {
			err = cmp.Or(err, failure)
		}
	}
	return err
}
