package deploy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/ready"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Action is what a step of a rollout does to its nodes.
type Action string

// The actions, in their order. With no agent running, every relay goes to its default, which
// needs nothing of any site, and nothing can take it off again until the last step.
const (
	// Withdraw gives the new plan to the transfers that it refuses, or begins or ceases to log, or that the route withholds,
	// once they are not in force. The API permits none of them until it has that plan too.
	Withdraw Action = "withdraw"
	// StopAgents ends only when the last lease and promise have: see ready.Quiet.
	StopAgents Action = "stop-agents"
	LoadRelays Action = "load-relays"
	// ChangeGrid, in an amendment, is the work in the field. Its nodes are those that come and go.
	ChangeGrid  Action = "change-grid"
	ChangeSites Action = "change-sites"
	StartAgents Action = "start-agents"
)

// Step is one step of a rollout. Its nodes may take it in any order and at any pace.
type Step struct {
	Action Action    `json:"action"`
	Nodes  []node.ID `json:"nodes"`
}

// Steps lists the steps from one plan to another, given the planner's route. The roster, if any, must have both plans.
func Steps(from, to *plan.Plan, route planner.Route, roster *plan.Roster) []Step {
	var waves []Step
	for _, wave := range route.Waves {
		step := Step{Action: LoadRelays}
		for _, place := range wave {
			if roster != nil {
				zone := from.Zones[place.Zone]
				place.Zone = roster.Zone(zone)
				place.Relay = roster.Relay(place.Zone, zone.Relays[place.Relay].Name)
			}
			step.Nodes = append(step.Nodes, node.Relay(place.Zone, place.Relay))
		}
		waves = append(waves, step)
	}
	withheld := slices.Clone(route.Withheld)
	for i := 0; roster != nil && i < len(withheld); i++ {
		withheld[i] = roster.Site(&from.Sites[withheld[i]])
	}
	route.Zones = concerned(from, to, route, roster)
	from, to = roster.Number(from), roster.Number(to)
	amends := route.Amends()
	var stopped, agents, withdrawn, restarted, field []node.ID
	for _, zone := range to.Zones {
		if !route.Concerns(zone.Index) {
			continue
		}
		agents = append(agents, node.Agents(zone)...)
		if comes := from.Zones[zone.Index].Retired && !zone.Retired; !comes {
			stopped = append(stopped, node.Agents(zone)...)
		}
		for i := 0; route.Zones != nil && i < len(zone.Relays); i++ {
			if zone.Relays[i].Vacant() != from.Zones[zone.Index].Relays[i].Vacant() {
				field = append(field, node.Relay(zone.Index, i))
			}
			if !zone.Relays[i].IsFuse() {
				restarted = append(restarted, node.Relay(zone.Index, i))
			}
		}
	}
	for i := range to.Sites {
		site := &to.Sites[i]
		if site.Vacant() != from.Sites[i].Vacant() {
			field = append(field, node.Site(i))
		}
		switch {
		case site.Vacant() || route.Zones != nil && !slices.ContainsFunc(site.Zones, route.Concerns):
		case from.Sites[i].Vacant():
			restarted = append(restarted, node.Site(i))
		case (site.Control == plan.Switched) != (from.Sites[i].Control == plan.Switched): // only one of the plans logs its permit
			fallthrough
		case site.Refused != "" && from.Sites[i].Refused == "" || from.NormalCovers(i) && !to.NormalCovers(i) || slices.Contains(withheld, i):
			withdrawn = append(withdrawn, node.Site(i))
		default:
			restarted = append(restarted, node.Site(i))
		}
	}
	steps := slices.Concat([]Step{{Withdraw, withdrawn}, {StopAgents, stopped}}, waves, []Step{{ChangeGrid, field}, {ChangeSites, restarted}, {StartAgents, agents}})
	return slices.DeleteFunc(steps, func(s Step) bool {
		return s.reversible() && len(s.Nodes) == 0 || s.Action == ChangeGrid && !amends
	})
}

// Instruction says what the last step taken asks of its operators.
func (r *Rollout) Instruction() string {
	every, each := "every agent", "Start or restart every relay's gateway, and restart the API. Restart each site"
	if r.Zones != nil {
		every, each = "these agents, and no others", "Restart the API, and stop any node whose file has gone. Start or restart these nodes and no others: each site"
	}
	return map[Action]string{
		Withdraw:   "These transfers must stay in their normal position during the rollout, which no step can check. Restart the node of each:",
		StopAgents: fmt.Sprintf("Stop %s, and leave the API and the gateways running. The next step waits %v for leases and promises to end.", every, ready.Quiet),
		LoadRelays: "For each of these relays, in any order: load all of its groups, other modes' too, and its stamp from the new groups.csv\n" +
			"in one change, with normal's default active, and as the group that its heartbeat logic falls back to.\n" +
			"The next step reads the stamps, and no settings, so compare those with groups.csv yourself.",
		ChangeGrid: "Make the grid the new one, and stop the nodes that go. Bypass a relay that goes. Load a new relay and its stamp from the new groups.csv,\n" +
			"with normal's default active, and then put it in service. Switch a feeder that goes off. Switch a new one on only once all of its relays are loaded.\n" +
			"Connect a new site last. No step checks this work in the field.",
		ChangeSites: each + ", once its inverter is no longer\nlimited. Give any site that has no device its status again, and each transfer its position.",
		StartAgents: "Start " + every + ", each on the disk that it had. That is the last step. A relay that is new, or whose settings have changed,\n" +
			"stays on its default until it is commissioned. Begin a new feeder with ctl begin, and give it its orders.\n" +
			"Repeat any order or cancelling that was answered as being in NO zone's log.",
	}[r.Steps[r.Taken-1].Action]
}

// Task says what the last step taken asks for a relay that it loads, or is empty.
func (r *Rollout) Task(id node.ID) string {
	loading := r.Loadings[id.Principal()]
	switch {
	case id.IsStandby():
		return "its standby: stop, start or leave it as you do " + id.Principal().String()
	case loading.Step != r.Taken:
		return ""
	}
	var tasks []string
	if loading.Stamp != plan.NoStamp || loading.Witness == ready.OldGateway { // under a plan with none it must show 0
		tasks = append(tasks, fmt.Sprint("stamp ", loading.Stamp))
	}
	if !loading.Changes {
		tasks = append(tasks, "its settings stay")
	}
	switch {
	case r.Steps[r.Taken-1].Action != LoadRelays:
	case loading.Witness == ready.OldGateway:
		tasks = append(tasks, "leave its gateway running")
	default:
		tasks = append(tasks, "stop its gateway first, and leave it stopped")
	}
	if loading.NeedsWord() {
		tasks = append(tasks, "name it with --loaded at the next step")
	}
	return strings.Join(tasks, "; ")
}
