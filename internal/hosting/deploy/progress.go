package deploy

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/ready"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// mostNamed keeps a whole utility's step short enough for the console to poll.
const mostNamed = 200

// Gate returns the check before the rollout's next step.
func (d *Deployment) Gate() (*ready.Gate, error) {
	next, err := d.NextPlan()
	now, openErr := Open(d.dir)
	if err = cmp.Or(err, openErr); err != nil {
		return nil, err
	}
	if err := d.sameAs(now); err != nil {
		return nil, err
	}
	return d.gate(next), nil
}

func (d *Deployment) gate(next *plan.Plan) *ready.Gate {
	r := d.Rollout
	g := &ready.Gate{Step: r.Taken + 1, Deployment: d.Deployment, From: d.Plan, To: r.Plan, Turn: r.turn(), Zones: r.Zones, Unseen: r.Unseen, Home: r.Home, Moving: r.Moving, Taken: map[node.ID]int{}}
	g.Fence, g.Modes, g.Loadings = r.Fence, r.Modes, map[node.ID]ready.Loading{}
	g.Needs = map[Action]ready.Stage{
		Withdraw: ready.Normal, StopAgents: ready.Withdrawn, LoadRelays: ready.Stopped, ChangeGrid: ready.Stopped, ChangeSites: ready.Stopped, StartAgents: ready.Restarted,
	}[r.Steps[r.Taken].Action]
	g.Turning = g.Needs == ready.Stopped && (r.Taken == 0 || r.Steps[r.Taken-1].reversible())
	for i, step := range r.Steps {
		for _, id := range step.Nodes {
			if i < r.Taken && g.Needs == ready.Stopped {
				g.Taken[id] = i + 1
			}
			if loading, loads := r.Loadings[id]; loads && loading.Step <= r.Taken {
				g.Loadings[id] = loading
			}
			switch {
			case step.Action == Withdraw:
				g.Withdrawn = append(g.Withdrawn, id)
			case step.Action != ChangeGrid:
			case Leaves(next, id):
				if g.Going = append(g.Going, id); id.Role() == node.RoleSite {
					kind, name := r.Roster.SiteAt(id.Index())
					g.Gone = append(g.Gone, ready.Site{Node: id, Kind: kind, Name: name})
				}
			}
		}
	}
	for i := range next.Sites {
		if site := &next.Sites[i]; slices.ContainsFunc(site.Zones, r.concerns) {
			g.Sites = append(g.Sites, ready.Site{Node: node.Site(i), Kind: site.Kind(), Name: site.Name})
			// While there is a way back, that gives a formed island its own groups.
			if g.Needs == ready.Stopped && !g.Turning && site.Island && site.Refused == "" &&
				(slices.Contains(r.Borne, node.Site(i)) || r.Steps[r.Taken].Action == ChangeSites) {
				g.Borne = append(g.Borne, node.Site(i))
			}
		}
	}
	return g
}

// tellAPI lets the control room see how the rollout stands, and check it.
func (d *Deployment) tellAPI() error {
	folders := d.apiFolders()
	var progress *api.Rollout
	var gate *ready.Gate
	if d.Rollout != nil && len(folders) > 0 {
		next, err := d.NextPlan()
		if err != nil {
			return err
		}
		progress, gate = d.Rollout.progress(next), d.gate(next)
	}
	var err error
	for _, folder := range folders {
		err = errors.Join(err, api.Announce(folder, progress, gate))
	}
	return err
}

func (r *Rollout) progress(next *plan.Plan) *api.Rollout {
	progress := &api.Rollout{Plan: r.Plan, Taken: r.Taken, Zones: r.ZoneNames, Changes: r.Changes}
	for _, step := range r.Steps {
		progress.Steps = append(progress.Steps, string(step.Action))
	}
	if r.Taken == 0 {
		progress.Instruction = "No step has been taken, and nothing that runs has been touched."
		return progress
	}
	nodes := r.Steps[r.Taken-1].Nodes
	progress.Instruction, progress.MoreNodes = strings.ReplaceAll(r.Instruction(), "\n", " "), max(0, len(nodes)-mostNamed)
	for _, id := range nodes[:len(nodes)-progress.MoreNodes] {
		progress.Nodes = append(progress.Nodes, api.NamedNode{Node: id, Name: r.Name(next, id), Task: r.Task(id)})
	}
	return progress
}
