package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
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
	// Unseen are the gateways and sites that did not answer the API before the agents stopped.
	Unseen []node.ID `json:"unseen,omitempty"`
	// Numbering is the new plan's.
	Numbering
	// An amendment concerns only some Zones, and gives the machines other nodes.
	Zones     []int                `json:"zones,omitempty"`
	ZoneNames []string             `json:"zone_names,omitempty"`
	Machines  map[string][]node.ID `json:"machines,omitempty"`
	// Changes are its Differences.
	Changes []api.Change `json:"changes,omitempty"`
}

// Idle returns an error while a rollout is under way.
func (d *Deployment) Idle() error {
	if d.Rollout != nil {
		return fmt.Errorf("%s is in the middle of a rollout: %w", d.dir, ErrRollout)
	}
	return nil
}

func (d *Deployment) staged(name string) string { return filepath.Join(d.dir, stagingFolder, name) }

// NextPlan reads the plan that is being rolled out, or last was, numbered as its nodes are.
func (d *Deployment) NextPlan() (*plan.Plan, error) {
	p, err := plan.Load(d.staged(plan.FileName))
	if err != nil {
		return nil, err
	}
	return cmp.Or(d.Rollout, d.Finished).Roster.Number(p), nil
}

// Name is what the grid calls an agent's zone, a relay or a site of the next plan, or one that it has no more.
func (r *Rollout) Name(next *plan.Plan, id node.ID) string {
	if id.Role() == node.RoleAgent {
		return next.Zones[id.Zone()].Name
	}
	switch name := nameOf(next, id); {
	case name != "":
		return name
	case id.Role() == node.RoleRelay:
		return r.Roster.Relays[id.Zone()][id.Index()]
	}
	return strings.TrimPrefix(r.Roster.Sites[id.Index()], "site ")
}

// Leaves reports whether a relay or a site is not in the next plan.
func Leaves(next *plan.Plan, id node.ID) bool { return nameOf(next, id) == "" }

func (r *Rollout) concerns(zone int) bool { return r.Zones == nil || slices.Contains(r.Zones, zone) }

// Begin records a rollout to a plan that has been laid out. It changes no node's configuration, so
// it can be given again until the first step is taken.
func (d *Deployment) Begin(l *Layout, g *grid.Grid, to *plan.Plan, steps []Step) error {
	same := func(a, b []node.ID) bool {
		return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
	}
	if !maps.EqualFunc(l.nodes(), d.Machines, same) {
		return fmt.Errorf("a rollout cannot add, remove or move nodes, as this plan and inventory would; epochrelay amend adds and removes them: %w", ErrRollout)
	}
	configs, _, err := d.installed()
	if err != nil {
		return err
	}
	for i, zone := range to.Zones {
		if c := configs[node.Agent(i, 0)]; c != nil && c.Zone.Name != zone.Name {
			return fmt.Errorf("a rollout cannot rename feeder %q to %q, since its log and its holds are kept under its name: %w", c.Zone.Name, zone.Name, ErrRollout)
		}
	}
	return d.begin(l, g, to, &Rollout{Plan: to.Digest, Steps: steps}, d.Plan)
}

func (d *Deployment) begin(l *Layout, g *grid.Grid, to *plan.Plan, r *Rollout, from string) error {
	machines := d.Machines
	return d.change(func(draft *Deployment) error {
		if d.Rollout != nil && d.Rollout.Taken > 0 {
			return d.Idle()
		}
		if d.Plan != from || !maps.EqualFunc(machines, d.Machines, slices.Equal) {
			return fmt.Errorf("another command has changed %s meanwhile: %w", d.dir, ErrRollout)
		}
		if err := os.MkdirAll(draft.staged(""), 0o700); err != nil {
			return err
		}
		r.Numbering, draft.Rollout, draft.Finished = l.Numbering, r, nil
		if err := cmp.Or(to.Save(draft.staged(plan.FileName)), g.WriteFile(draft.staged(stagedGrid)),
			files.ReplaceJSON(draft.staged(stagedConfigs), l.machines, files.Secret)); err != nil {
			return err
		}
		return draft.tellAPI()
	})
}

// Abandon forgets a rollout of which no step has been taken.
func (d *Deployment) Abandon() error {
	return d.change(func(draft *Deployment) error {
		if d.Rollout != nil && d.Rollout.Taken > 0 {
			return fmt.Errorf("after step 1 there is no way back but to finish: %w", ErrRollout)
		}
		draft.Rollout = nil
		return draft.tellAPI()
	})
}

// NextGrid reads the grid that was given with the rollout.
func (d *Deployment) NextGrid() (*grid.Grid, error) { return grid.ReadFile(d.staged(stagedGrid)) }

// IsNext reports whether a step is the next one.
func (d *Deployment) IsNext(number int) bool { return d.Rollout != nil && number == d.Rollout.Taken+1 }

// Take brings the machines' folders to a step, counted from 1: the next, or the last again. A
// node that must not run has no configuration, so that no restart can bring it back. unseen is from Check.
func (d *Deployment) Take(number int, unseen ...node.ID) error {
	return d.change(func(draft *Deployment) error {
		switch r := d.Rollout; {
		case r == nil && d.Finished != nil && number == d.Finished.Taken:
			return nil
		case r == nil:
			return fmt.Errorf("%s has no rollout under way: %w", d.dir, ErrRollout)
		case number < max(1, r.Taken) || number > min(r.Taken+1, len(r.Steps)):
			return fmt.Errorf("step %d is next, not %d: %w", r.Taken+1, number, ErrRollout)
		}
		r := *d.Rollout
		r.Unseen = slices.Concat(r.Unseen, unseen)
		return draft.take(r, number)
	})
}

func (d *Deployment) take(r Rollout, number int) error {
	var err error
	r.Taken, d.Rollout = number, &r
	switch step := r.Steps[number-1]; step.Action {
	case StopAgents, LoadRelays, ChangeGrid:
		err = d.withhold(step.Nodes)
	case Withdraw, StartAgents:
		err = d.handOut(func(id node.ID) bool { return slices.Contains(step.Nodes, id) })
	case ChangeSites:
		if r.Machines != nil {
			err = d.repopulate(r.Machines)
		}
		// A gateway selects its default by number, so it must not run before its relay is loaded.
		err = errors.Join(err, d.handOut(func(id node.ID) bool { return id.Role() != node.RoleAgent }))
	}
	if number == len(r.Steps) {
		d.Plan, d.Numbering, d.Rollout, d.Finished = r.Plan, r.Numbering, nil, &r
		r.Pins, r.Machines, r.Changes = nil, nil, nil
	}
	return errors.Join(err, d.tellAPI())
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
	if err := files.ReadJSONUpTo(d.staged(stagedConfigs), &machines, files.MaxJSONBytes); err != nil {
		return err
	}
	for machine, configs := range machines {
		machines[machine] = slices.DeleteFunc(configs, func(c *service.Config) bool { return !wanted(c.Node) })
		if slices.ContainsFunc(machines[machine], func(c *service.Config) bool { return c.API != nil }) {
			g, gridErr := d.NextGrid()
			p, planErr := plan.Load(d.staged(plan.FileName))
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
