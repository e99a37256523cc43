package deploy

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/ready"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// keepsStampsApart refuses a change in which a relay would show the same stamp before and after it is loaded.
func (c *Change) keepsStampsApart() error {
	from, to := c.From.Loadings(), c.To.Loadings()
	for _, name := range slices.Sorted(maps.Keys(to)) {
		if was, is := from[name], to[name]; is.Stamp != plan.NoStamp && is.Stamp == was.Stamp && is.Entered != was.Entered {
			stamps := is.Stamps()
			other := slices.DeleteFunc(stamps[:], func(s plan.Stamp) bool { return s == is.Stamp })[0]
			return fmt.Errorf("%s has other settings in the new plan, but the same stamp, %d. Plan again with --after, "+
				"or for a table of your own give it the stamp %d and verify that again: %w", name, is.Stamp, other, ErrRollout)
		}
	}
	return nil
}

// loadings says how the steps can tell that each relay has been loaded. running has the nodes' present configurations, and next those under the new plan.
func (c *Change) loadings(r *Rollout, running map[node.ID]*nodeconfig.Config, next map[string][]*nodeconfig.Config) map[node.ID]ready.Loading {
	from, to, loadings := c.From.Loadings(), c.To.Loadings(), map[node.ID]ready.Loading{}
	steps, rewired := map[node.ID]int{}, planner.Rewired(c.From.Grid, c.To.Grid)
	for i, step := range r.Steps {
		for _, id := range step.Nodes {
			if step.Action == LoadRelays || step.Action == ChangeGrid {
				steps[id] = i + 1
			}
		}
	}
	for _, config := range slices.Concat(slices.Collect(maps.Values(next))...) {
		if config.Relay == nil || config.Node.IsStandby() || steps[config.Node] == 0 {
			continue
		}
		was, is, before := from[config.Name], to[config.Name], running[config.Node]
		loading := ready.Loading{Name: config.Name, Step: steps[config.Node], Stamp: is.Stamp, Default: config.Relay.Default}
		loading.Changes = was.Entered != is.Entered || rewired[config.Name]
		tells := was.Stamp != is.Stamp || !loading.Changes
		switch {
		case before != nil && before.Device != nil && before.Device.ReadsStamp() && tells:
			loading.Witness = ready.OldGateway
		case before == nil && config.Spec().Stamp != plan.NoStamp:
			loading.Witness = ready.NewGateway
		}
		loadings[config.Node] = loading
	}
	return loadings
}

// unwatched are those of a step's nodes that must not run after it. A gateway that reads a stamp can tell that its relay has been loaded, and stays up.
func (r *Rollout) unwatched(step Step) []node.ID {
	return slices.DeleteFunc(slices.Clone(step.Nodes), func(id node.ID) bool { return r.Loadings[id.Principal()].Witness == ready.OldGateway })
}

// SelectNext is Select among the nodes that the rollout under way will leave.
func (d *Deployment) SelectNext(patterns []string) ([]node.ID, error) {
	next := *d
	if d.Rollout != nil && d.Rollout.Machines != nil {
		next.Machines = d.Rollout.Machines
	}
	return next.Select(patterns)
}

// unchecked names the relays whose stamp no gateway reads.
func (l *Layout) unchecked() (nodes []node.ID) {
	for _, c := range slices.Concat(slices.Collect(maps.Values(l.machines))...) {
		if c.Relay != nil && !c.Node.IsStandby() && c.Spec().Stamp == plan.NoStamp {
			nodes = append(nodes, c.Node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// Unread lists the relays that the last step taken has loaded, and of which only the operator can say so.
func (r *Rollout) Unread() []node.ID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.Loadings)), func(id node.ID) bool { return r.Loadings[id].Step != r.Taken || !r.Loadings[id].NeedsWord() })
}

// Changed is when the deployment was last written, which is no earlier than its last step.
func (d *Deployment) Changed() (time.Time, error) {
	info, err := os.Stat(filepath.Join(d.dir, manifestFile))
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}
