package deploy

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Action is what a step of a rollout does to its nodes.
type Action string

// The actions, in their order. With no agent running, every relay goes to its default, which
// needs nothing of any site, and nothing can take it off again until the last step.
const (
	// Withdraw gives the new plan to the transfers that it refuses or the route withholds, once they
	// are not in force. The API cannot reach them, and so permits none, until it has that plan too.
	Withdraw Action = "withdraw"
	// StopAgents ends only when the last lease and promise have: see Quiet.
	StopAgents  Action = "stop-agents"
	LoadRelays  Action = "load-relays"
	ChangeSites Action = "change-sites"
	StartAgents Action = "start-agents"
)

// Quiet is how long after the last agent has stopped a lease or a promise may still run. A site
// that restarted within its promise would be bound anew.
const Quiet = plan.Promise + 2*time.Second

// Step is one step of a rollout. Its nodes may take it in any order and at any pace.
type Step struct {
	Action Action    `json:"action"`
	Nodes  []node.ID `json:"nodes"`
}

// Steps lists the steps from one plan to another, given the route of planner.Changeover.
func Steps(from, to *plan.Plan, route planner.Route) []Step {
	var agents, withdrawn, sites []node.ID
	for _, zone := range to.Zones {
		for i := range zone.Agents {
			agents = append(agents, node.Agent(zone.Index, i))
		}
	}
	for i := range to.Sites {
		if to.Sites[i].Refused != "" && from.Sites[i].Refused == "" || slices.Contains(route.Withheld, i) {
			withdrawn = append(withdrawn, node.Site(i))
		} else {
			sites = append(sites, node.Site(i))
		}
	}
	steps := []Step{{Withdraw, withdrawn}, {StopAgents, agents}}
	for _, wave := range route.Waves {
		step := Step{Action: LoadRelays}
		for _, place := range wave {
			step.Nodes = append(step.Nodes, node.Relay(place.Zone, place.Relay))
		}
		steps = append(steps, step)
	}
	steps = append(steps, Step{ChangeSites, sites}, Step{StartAgents, agents})
	return slices.DeleteFunc(steps, func(s Step) bool { return s.Action == Withdraw && len(s.Nodes) == 0 })
}
