package deploy

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// What a rollout has yet to hand out is kept apart from the machines' folders.
const (
	stagingFolder = "rollout"
	stagedConfigs = "nodes.json"
	stagedGrid    = "grid.toml"
)

// ErrRollout says that a command does not suit the state of the deployment's rollout.
var ErrRollout = errors.New("see epochrelay rollout status")

// Rollout is a change of plan that is under way.
type Rollout struct {
	// Plan is the new plan's digest.
	Plan  string `json:"plan"`
	Steps []Step `json:"steps"`
	// Taken counts the steps that the machines' folders show.
	Taken int `json:"taken"`
}

// Idle returns an error while a rollout is under way.
func (d *Deployment) Idle() error {
	if d.Rollout != nil {
		return fmt.Errorf("%s is in the middle of a rollout: %w", d.dir, ErrRollout)
	}
	return nil
}

func (d *Deployment) staged(name string) string { return filepath.Join(d.dir, stagingFolder, name) }

// NextPlan reads the plan that is being rolled out.
func (d *Deployment) NextPlan() (*plan.Plan, error) { return plan.Load(d.staged(plan.FileName)) }

// Begin records a rollout to a plan that has been laid out. It changes no machine's folder, so
// it can be given again until the first step is taken.
func (d *Deployment) Begin(l *Layout, g *grid.Grid, to *plan.Plan, steps []Step) error {
	if d.Rollout != nil && d.Rollout.Taken > 0 {
		return d.Idle()
	}
	same := func(configs []*service.Config, nodes []node.ID) bool {
		return slices.EqualFunc(configs, nodes, func(c *service.Config, id node.ID) bool { return c.Node == id })
	}
	if !maps.EqualFunc(l.machines, d.Machines, same) {
		return fmt.Errorf("a rollout cannot add, remove or move nodes, as this plan and inventory would: %w", ErrRollout)
	}
	if err := os.MkdirAll(d.staged(""), 0o700); err != nil {
		return err
	}
	d.Rollout = nil // what is staged is about to change
	if err := d.save(); err != nil {
		return err
	}
	err := errors.Join(to.Save(d.staged(plan.FileName)), g.WriteFile(d.staged(stagedGrid)), files.ReplaceJSON(d.staged(stagedConfigs), l.machines, files.Public))
	if err != nil {
		return err
	}
	d.Rollout = &Rollout{Plan: to.Digest, Steps: steps}
	return d.save()
}

func (d *Deployment) save() error {
	return errors.Join(keys.Sync(d.dir), files.ReplaceJSON(filepath.Join(d.dir, manifestFile), d, files.Public), keys.Sync(d.dir))
}

// Take brings the machines' folders to a step, counted from 1: the next, or the last again. A
// node that must not run has no configuration, so that no restart can bring it back.
func (d *Deployment) Take(number int) error {
	r := d.Rollout
	if r == nil {
		return fmt.Errorf("%s has no rollout under way: %w", d.dir, ErrRollout)
	}
	if number < max(1, r.Taken) || number > r.Taken+1 {
		return fmt.Errorf("step %d is next, not %d: %w", r.Taken+1, number, ErrRollout)
	}
	var err error
	switch step := r.Steps[number-1]; step.Action {
	case StopAgents, LoadRelays:
		err = d.withhold(step.Nodes)
	case Withdraw, StartAgents:
		err = d.handOut(func(id node.ID) bool { return slices.Contains(step.Nodes, id) })
	case ChangeSites:
		// A gateway selects its default by number, so it must not run before its relay is loaded.
		err = d.handOut(func(id node.ID) bool { return id.Role() != node.RoleAgent })
	}
	if err != nil {
		return err
	}
	if r.Taken = number; number == len(r.Steps) {
		d.Plan, d.Rollout = r.Plan, nil
	}
	return d.save()
}

func (d *Deployment) withhold(nodes []node.ID) error {
	for machine, own := range d.Machines {
		for _, id := range own {
			if slices.Contains(nodes, id) {
				if err := os.RemoveAll(d.ConfigFile(machine, id)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// handOut gives some nodes their configurations under the new plan.
func (d *Deployment) handOut(wanted func(node.ID) bool) error {
	var machines map[string][]*service.Config
	if err := files.ReadJSON(d.staged(stagedConfigs), &machines); err != nil {
		return err
	}
	for machine, configs := range machines {
		machines[machine] = slices.DeleteFunc(configs, func(c *service.Config) bool { return !wanted(c.Node) })
		if slices.ContainsFunc(machines[machine], func(c *service.Config) bool { return c.API != nil }) {
			g, gridErr := grid.ReadFile(d.staged(stagedGrid))
			p, planErr := d.NextPlan()
			if err := errors.Join(gridErr, planErr); err != nil {
				return err
			}
			if err := api.Furnish(d.Folder(machine), g, p); err != nil {
				return err
			}
		}
	}
	return d.issue(machines)
}
