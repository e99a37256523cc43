package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// ErrNothingToMend says that an inventory is as the rollout under way has it.
var ErrNothingToMend = errors.New("nothing has changed")

// Mending is what a change of the inventory has asked for, beyond a reload.
type Mending struct {
	Restart []node.ID `json:"restart,omitempty"`
}

// Mend lays the rollout under way out again, on an inventory that has been put right. It returns the nodes
// that must restart, where a reload serves the rest. An inventory's errors are an *InventoryError.
func (d *Deployment) Mend(inv *inventory.Inventory) (restart []node.ID, err error) {
	return d.mend(inv, false)
}

// Readdress is Mend, but refuses a change that gives no node another address or link. Such a change would wait for the new plan.
func (d *Deployment) Readdress(inv *inventory.Inventory) (restart []node.ID, err error) {
	restart, err = d.mend(inv, true)
	if errors.Is(err, ErrNothingToMend) {
		err = d.Idle()
	} else if _, unfit := errors.AsType[*InventoryError](err); unfit && !errors.Is(err, ErrRollout) {
		err = fmt.Errorf("for the next plan, %w; %w", err, d.Idle())
	}
	return restart, err
}

func (d *Deployment) mend(inv *inventory.Inventory, mustReaddress bool) (restart []node.ID, err error) {
	to, planErr := plan.Load(d.staged(plan.FileName))
	g, gridErr := d.NextGrid()
	staged, stagedErr := d.stagedConfigs()
	configs, now, err := d.installed()
	if err = cmp.Or(planErr, gridErr, stagedErr, err); err != nil {
		return nil, err
	}
	r := *d.Rollout
	for id, pin := range r.Pins {
		pin.Host = now.Pins[id].Host
		now.Pins[id] = pin
	}
	r.Pins = now.Pins
	l, err := lay(to, inv, g, r.Numbering)
	if err != nil {
		return nil, &InventoryError{err}
	}
	if r.Amends() && !sameNodes(l.nodes(), r.Machines) {
		return nil, &InventoryError{fmt.Errorf("it would move nodes, which can be done only after the last step: %w", ErrRollout)}
	}
	readdressed, restart := readdressAll(configs, inv, r.Pins)
	if err := d.confine(l, &r, configs, r.Pins); err != nil {
		return nil, err
	}
	if maps.EqualFunc(l.machines, staged, func(a, b []*nodeconfig.Config) bool { return slices.EqualFunc(a, b, sameConfig) }) {
		if r.Mended != nil {
			return r.Mended.Restart, nil
		}
		return nil, ErrNothingToMend
	}
	if mustReaddress && len(readdressed) == 0 {
		return nil, ErrNothingToMend
	}
	r.restartNewGear(l.machines)
	var outdated []node.ID
	for _, own := range l.machines {
		for _, c := range own {
			if given := *c; d.hasNext(&given) && !sameConfig(&given, configs[c.Node]) {
				outdated = append(outdated, c.Node)
			}
		}
	}
	r.Mended = &Mending{slices.Compact(slices.Sorted(slices.Values(slices.Concat(restart, outdated))))}
	return r.Mended.Restart, d.changeAsRead(func(draft *Deployment) error {
		r.Numbering, draft.Rollout = l.Numbering, &r
		files.Release(d.staged(stagedConfigs))
		err := cmp.Or(files.ReplaceJSON(draft.staged(stagedConfigs), l.machines, files.Secret), draft.issue(readdressed), draft.readdressAside(inv, now.Pins))
		if err != nil || len(outdated) == 0 {
			return err
		}
		return draft.handOut(func(c *nodeconfig.Config) bool { return draft.hasNext(c) && slices.Contains(outdated, c.Node) })
	})
}

func sameConfig(a, b *nodeconfig.Config) bool {
	return b != nil && slices.Equal(keyless(a), keyless(b))
}

// readdressAll returns, by machine, the configurations that it has changed, and the nodes whose own address is new.
// The steps to come are checked on the nodes that run now, so those must find a replaced machine.
func readdressAll(configs map[node.ID]*nodeconfig.Config, inv *inventory.Inventory, pins inventory.Pins) (changed map[string][]*nodeconfig.Config, restart []node.ID) {
	changed = map[string][]*nodeconfig.Config{}
	for _, id := range slices.Sorted(maps.Keys(configs)) {
		c, machine := configs[id], pins[id].Machine
		was := *c
		if readdress(c, inv, pins) {
			changed[machine] = append(changed[machine], c)
		}
		if was.Peers = c.Peers; !sameConfig(c, &was) {
			restart = append(restart, id)
		}
	}
	return changed, restart
}

// readdress gives a configuration of either plan the hosts that an inventory has, and reports whether that changes it.
func readdress(c *nodeconfig.Config, inv *inventory.Inventory, pins inventory.Pins) bool {
	before := keyless(c)
	if m := inv.MachineOf(pins[c.Node]); m >= 0 {
		c.Listen, c.Moves = inv.Machines[m].ListenAddress(pins[c.Node].Port), movesOn(inv, m, c.Node, pins[c.Node])
		giveLink(c, &inv.Machines[m], c.Metered) // only its plan could show that it may start to save
	}
	for i, peer := range c.Peers {
		if m := inv.MachineOf(pins[peer.ID]); m >= 0 {
			c.Peers[i].Address, c.Peers[i].DialsFrom = inv.Machines[m].Address(pins[peer.ID].Port), inv.Machines[m].DialsFrom()
			c.NoteMoves(&c.Peers[i], movesOn(inv, m, peer.ID, pins[peer.ID]))
		}
	}
	if c.API != nil {
		for _, placed := range inv.PlaceAPIs(pins) {
			if placed.Node == c.Node {
				c.API = placed.API
			}
		}
	}
	return !slices.Equal(before, keyless(c))
}

// readdressAside keeps the way back open.
func (d *Deployment) readdressAside(inv *inventory.Inventory, pins inventory.Pins) error {
	for _, id := range d.nodes() {
		c, err := d.readConfig(pins[id].Machine, d.aside(id))
		if err == nil && readdress(c, inv, pins) {
			err = c.Save(d.aside(id))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
