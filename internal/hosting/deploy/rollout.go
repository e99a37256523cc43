package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/ready"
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
	// Fence is the number of every node's. It is drawn at the first step.
	Fence int `json:"fence,omitempty"`
	// Unseen are the gateways and sites that did not answer the API, and that the operator has answered for.
	Unseen []node.ID `json:"unseen,omitempty"`
	// Home are the switches that normal's defaults do not cover under both plans. Moving are the sites that get other zones.
	Home   []node.ID `json:"home,omitempty"`
	Moving []node.ID `json:"moving,omitempty"`
	// Borne are the islands of Home in which the order is proven too.
	Borne []node.ID `json:"borne,omitempty"`
	// Loadings has each relay that a step loads.
	Loadings map[node.ID]ready.Loading `json:"loadings,omitempty"`
	// Modes has each feeder concerned that has ordered modes, by its name.
	Modes map[string]ready.Modes `json:"modes,omitempty"`
	// Numbering is the new plan's.
	Numbering
	// Zones are those concerned, unless all are in a rollout. Narrowed is as in planner.Route. An amendment gives the Machines other nodes.
	Narrowed  bool                 `json:"narrowed,omitempty"`
	Zones     []int                `json:"zones,omitempty"`
	ZoneNames []string             `json:"zone_names,omitempty"`
	Machines  map[string][]node.ID `json:"machines,omitempty"`
	// Changes are its Differences.
	Changes []api.Change `json:"changes,omitempty"`
	// Mended is set from a change of the inventory until the next step, so that its command can be given again.
	Mended *Mending `json:"mended,omitempty"`
}

// Amends reports whether it is an amendment.
func (r *Rollout) Amends() bool { return r.Zones != nil && !r.Narrowed }

// Idle returns an error while a rollout is under way.
func (d *Deployment) Idle() error {
	if d.Rollout != nil {
		return fmt.Errorf("%s is in the middle of a rollout: %w", d.dir, ErrRollout)
	}
	return nil
}

// Changes reports whether a rollout from or to a plan is under way.
func (d *Deployment) Changes(p *plan.Plan) bool {
	return d.Rollout != nil && (p.Digest == d.Plan || p.Digest == d.Rollout.Plan)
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
	_, name := r.Roster.SiteAt(id.Index())
	return name
}

// Leaves reports whether a relay or a site is not in the next plan.
func Leaves(next *plan.Plan, id node.ID) bool { return nameOf(next, id) == "" }

func (r *Rollout) concerns(zone int) bool { return r.Zones == nil || slices.Contains(r.Zones, zone) }

// has reports whether a step of some action has been taken.
func (r *Rollout) has(action Action) bool {
	return slices.ContainsFunc(r.Steps[:r.Taken], func(s Step) bool { return s.Action == action })
}

// withdraws reports whether a transfer has been given the new plan ahead of the rest.
func (r *Rollout) withdraws(id node.ID) bool {
	return r.has(Withdraw) && slices.Contains(r.Steps[0].Nodes, id)
}

// NextGrid reads the grid that the new plan was made for.
func (d *Deployment) NextGrid() (*grid.Grid, error) { return grid.ReadFile(d.staged(stagedGrid)) }

// IsNext reports whether a step is the next one.
func (d *Deployment) IsNext(number int) bool { return d.Rollout != nil && number == d.Rollout.Taken+1 }

// Take brings the machines' folders to a step, counted from 1: the next, or the last again. A
// node that must not run has no configuration, so that no restart can bring it back. unseen is from Check.
func (d *Deployment) Take(number int, unseen ...node.ID) error {
	return d.changeAsRead(func(draft *Deployment) error {
		switch r := d.Rollout; {
		case r == nil && d.Finished != nil && number == d.Finished.Taken:
			return nil
		case r == nil:
			return fmt.Errorf("%s has no rollout under way: %w", d.dir, ErrRollout)
		case number < max(1, r.Taken) || number > min(r.Taken+1, len(r.Steps)):
			return fmt.Errorf("step %d is next, not %d: %w", r.Taken+1, number, ErrRollout)
		}
		r := *d.Rollout
		r.Unseen = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Unseen, unseen))))
		return draft.take(r, number)
	})
}

func (d *Deployment) take(r Rollout, number int) error {
	var err error
	r.Taken, r.Mended, d.Rollout = number, nil, &r
	step := r.Steps[number-1]
	r.Fence = cmp.Or(r.Fence, drawFence())
	if r.lastWithWayBack() >= number {
		if err := d.setAside(r.unwatched(step)); err != nil {
			return err
		}
	}
	switch step.Action {
	case StopAgents, LoadRelays, ChangeGrid:
		err = d.eachOf(r.unwatched(step), func(machine string, id node.ID) error { return os.RemoveAll(d.ConfigFile(machine, id)) })
	case Withdraw:
		err = d.handOut(d.hasNext)
	case StartAgents:
		err = d.handOut(func(c *nodeconfig.Config) bool { return c.Node.Role() == node.RoleAgent })
	case ChangeSites:
		if r.Machines != nil {
			err = d.repopulate(r.Machines)
		}
		// A gateway selects its default by number, so it must not have the new plan before its relay has.
		err = errors.Join(err, d.handOut(d.hasNext))
	}
	if number == len(r.Steps) {
		d.Plan, d.Numbering, d.Rollout, d.Finished = r.Plan, r.Numbering, nil, &r
		r.Numbering, r.Machines, r.Changes, r.Loadings = Numbering{Roster: r.Roster}, nil, nil, nil
		err = errors.Join(err, os.RemoveAll(d.staged(asideFolder)))
	}
	return errors.Join(err, d.fence(), d.tellAPI())
}

// hasNext reports whether the steps so far give a node other than an agent its staged configuration. A transfer
// that has it only because it is withdrawn keeps its turn, so that it would take the old plan back.
func (d *Deployment) hasNext(c *nodeconfig.Config) bool {
	r := d.Rollout
	if r.has(ChangeSites) {
		return c.Node.Role() != node.RoleAgent
	}
	c.Turn = d.turn(c.Zones()...)
	return r.withdraws(c.Node)
}

func (d *Deployment) stagedConfigs() (machines map[string][]*nodeconfig.Config, err error) {
	err = files.ReadJSONUpTo(d.staged(stagedConfigs), &machines, files.MaxJSONBytes)
	return machines, err
}

// handOut gives some nodes their configurations under the new plan.
func (d *Deployment) handOut(wanted func(*nodeconfig.Config) bool) error {
	machines, err := d.stagedConfigs()
	if err != nil {
		return err
	}
	for machine, configs := range machines {
		machines[machine] = slices.DeleteFunc(configs, func(c *nodeconfig.Config) bool { return !wanted(c) })
		if slices.ContainsFunc(machines[machine], func(c *nodeconfig.Config) bool { return c.API != nil }) {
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
