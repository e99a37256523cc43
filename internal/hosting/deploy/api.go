package deploy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// addAPIs puts each API's node on its machine's first port, so that adding it moves no other node.
func (l *Layout) addAPIs(planned, p *plan.Plan, inv *inventory.Inventory, pins inventory.Pins, peer func(node.ID) nodeconfig.Peer) {
	addresses := map[node.ID]string{}
	peerOrAPI := func(id node.ID) (found nodeconfig.Peer) {
		if !isAPI(id) {
			return peer(id)
		}
		found.ID, found.Address = id, addresses[id]
		return found
	}
	for _, placed := range inv.PlaceAPIs(pins) {
		m := &inv.Machines[placed.On]
		addresses[placed.Node] = m.Address(m.FirstPort)
		if pin := pins[placed.Node]; pin.Machine != "" && placed.On != inv.MachineOf(pin) {
			l.moved = append(l.moved, placed.Node)
		}
		l.addAPI(p, placed, m, peerOrAPI)
		l.api = &apiLayout{plan: planned}
	}
}

func (l *Layout) addAPI(p *plan.Plan, placed inventory.PlacedAPI, m *inventory.Machine, peer func(node.ID) nodeconfig.Peer) {
	c := nodeconfig.Configure(p, placed.Node, m.ListenAddress(m.FirstPort), peer)
	c.API, c.Roster, c.Turn = placed.API, l.Roster, l.turn()
	operator := peer(c.Node)
	digests := map[node.ID]string{}
	for _, configs := range l.machines {
		for _, other := range configs {
			if other.Plan != c.Plan {
				digests[other.Node] = other.Plan
			}
			// A gateway only answers it, which lets a rollout look at the relays while no agent runs. APIs only hail each other.
			if other.Admit(operator); other.Node.Role() == node.RoleRelay || isAPI(other.Node) {
				other.Peers, c.Peers = append(other.Peers, operator), append(c.Peers, peer(other.Node))
			}
		}
	}
	for i := range c.Peers {
		c.Peers[i].Plan = digests[c.Peers[i].ID]
	}
	slices.SortFunc(c.Peers, func(a, b nodeconfig.Peer) int { return cmp.Compare(a.ID, b.ID) })
	l.machines[m.Name] = append(l.machines[m.Name], c)
}

// apiLayout is what each API's machine gets besides its nodes' files.
type apiLayout struct {
	plan *plan.Plan
	grid *grid.Grid
	// furniture has the files of the two.
	furniture api.Furniture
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
	return Sketch(g, l.api.plan)(l)
}

// Sketch begins the part of Draw that needs no layout, and returns the rest. A large grid takes as long to write out as to lay.
func Sketch(g *grid.Grid, p *plan.Plan) (draw func(*Layout) error) {
	var sketching sync.WaitGroup
	var furniture api.Furniture
	var unfit, unwritten error
	sketching.Go(func() { unfit = p.MadeFor(g) }) // this writes the grid out too
	sketching.Go(func() { furniture, unwritten = api.FurnitureOf(g, p) })
	return func(l *Layout) error {
		sketching.Wait()
		if l.api == nil {
			return nil
		}
		if unfit != nil {
			return fmt.Errorf("the plan is not this grid's: %w", unfit)
		}
		l.api.grid, l.api.furniture = g, furniture
		return unwritten
	}
}

// Generated says that the grid comes of a [grid] table, from which an earlier release may have made another.
func (l *Layout) Generated() {
	if l.api != nil {
		l.api.generated = true
	}
}

func (a *apiLayout) furnish(d *Deployment) (err error) {
	if a == nil {
		return nil
	}
	for _, folder := range d.apiFolders() {
		err = errors.Join(err, a.furniture.Furnish(folder))
	}
	return err
}

// ErrUnplanned says that a grid has been changed since it was planned.
var ErrUnplanned = errors.New("give the grid that was planned, and make other changes with epochrelay amend or rollout")

// suits judges the grid that comes with the running plan. If that does not say which it was made for, it must be the one that the deployment holds,
// unless that may be wrong: an earlier release's rollout left the grid before it, and its deploy took any. Then the proof decides.
func (a *apiLayout) suits(d *Deployment) error {
	folders := d.apiFolders()
	if a == nil || len(folders) == 0 {
		return nil
	}
	file := filepath.Join(folders[0], api.GridFile)
	text, _ := os.ReadFile(file) // reading it as a grid meets the same failure
	if bytes.Equal(text, a.furniture.Grid) {
		return nil
	}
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
		a.furniture, err = api.FurnitureOf(held, a.plan)
		return err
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
		return d.Finished != nil && !d.Finished.Amends()
	}
	staged, err := plan.Load(d.staged(plan.FileName))
	files.Release(d.staged(plan.FileName))
	return err == nil && staged.Digest == d.Plan
}

func isAPI(id node.ID) bool { return id.Role() == node.RoleOperator }

// APIs lists the nodes that serve the API.
func (d *Deployment) APIs() []node.ID {
	return slices.DeleteFunc(d.nodes(), func(id node.ID) bool { return !isAPI(id) })
}

// apiFolders lists their machines' folders, in the same order.
func (d *Deployment) apiFolders() (folders []string) {
	for _, id := range d.APIs() {
		machine := d.machineOf(id)
		folders = append(folders, d.Folder(machine))
	}
	return folders
}

// listAPIs writes the file that a machine's configurations leave their APIs to.
func (d *Deployment) listAPIs(machine string, configs []*nodeconfig.Config) error {
	for _, c := range configs {
		if _, apis := c.SplitAPIs(); len(apis) > 0 {
			return errors.Join(os.MkdirAll(d.Folder(machine), 0o700), nodeconfig.SaveAPIs(d.Folder(machine), apis))
		}
	}
	return nil
}
