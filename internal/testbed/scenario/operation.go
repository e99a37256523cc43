package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// Procedure is a change that operators make to a running system.
type Procedure string

// The procedures.
const (
	// Rollout takes the system to another plan. If the scenario has standing orders, the operator gives waivers, and a feeder with
	// nothing to load keeps its mode.
	Rollout Procedure = "rollout"
	// AddSite amends the plan for one more site.
	AddSite Procedure = "add_site"
	// RotateKeys gives every node a new key.
	RotateKeys Procedure = "rotate_keys"
	// ReplaceAgent replaces a machine that has one agent of each zone.
	ReplaceAgent Procedure = "replace_agent"
	// RestartAgents restarts the agents in turn.
	RestartAgents Procedure = "restart_agents"
)

// Procedures lists them all.
func Procedures() []Procedure {
	return []Procedure{Rollout, AddSite, RotateKeys, ReplaceAgent, RestartAgents}
}

// Blunder is a wrong way of carrying out a procedure, there to show that the checks can fail.
type Blunder string

// The blunders.
const (
	// AgentsRunning loads the relays without first stopping the agents.
	AgentsRunning Blunder = "agents_running"
	// WrongOrder loads the waves of relays last to first.
	WrongOrder Blunder = "wrong_order"
	// NoWithdrawal goes on making the transfers that the route withholds.
	NoWithdrawal Blunder = "no_withdrawal"
	// NoOverlap replaces keys in one step.
	NoOverlap Blunder = "no_overlap"
)

// Operation is the [operation] table. Its Kind is empty if there is none.
type Operation struct {
	// Kind is the procedure.
	Kind Procedure `key:"kind"`
	// At is when it starts.
	At time.Duration `key:"at"`
	// Pace is how long a step takes to reach the nodes, by default 1 s. A node that is cut off is waited for.
	Pace time.Duration `key:"pace"`
	// Blunder is a wrong way of doing it, to show that the checks can fail.
	Blunder Blunder `key:"blunder"`
	// Then lists procedures that follow the first. None is a rollout.
	Then []Procedure
	// LoadGrowth is the share of extra load that a rollout's new plan allows for. It is halved until there is a safe order.
	LoadGrowth float64 `key:"load_growth"`
	// Scheme is that of the new plan: `leases`, `independent` or `fixed`. The default is the running plan's.
	Scheme planner.Scheme `key:"scheme"`
	// Backwards starts on the new plan, and rolls out the grid's own.
	Backwards bool `key:"backwards"`
	// After makes the new plan as `plan --after` does. Only then may the rollout withhold transfers.
	After bool `key:"after"`
	// Site is the one that `add_site` connects, by default the largest that can be added. The run starts on a plan without it.
	Site string `key:"site"`
	// BuildPlan sets the plan to roll out, and the route to it.
	Next *plan.Plan
	planner.Route
}

// All lists the procedures in order.
func (o *Operation) All() []Procedure {
	if o.Kind == "" {
		return nil
	}
	return append([]Procedure{o.Kind}, o.Then...)
}

func (s *Scenario) readOperation(t *table) {
	if len(t.values) == 0 {
		return
	}
	t.require("kind")
	o := &s.Operation
	o.Kind = choice(t, "kind", Procedures()...)
	o.At, o.Pace = t.duration("at", 0, s.Duration), cmp.Or(t.duration("pace", time.Millisecond, longestRun), time.Second)
	switch o.Kind {
	case Rollout:
		o.LoadGrowth, o.Scheme, o.Backwards = t.share("load_growth"), choice(t, "scheme", planner.Leases, planner.Independent, planner.Fixed), t.flag("backwards")
		o.After, o.Blunder = t.flag("after"), choice(t, "blunder", AgentsRunning, WrongOrder, NoWithdrawal)
	case AddSite:
		o.Site, o.Blunder = t.text("site"), choice(t, "blunder", AgentsRunning, WrongOrder)
	case RotateKeys:
		o.Blunder = choice(t, "blunder", NoOverlap)
	default:
	}
}

// InRealTime refuses what only virtual time can play.
func (s *Scenario) InRealTime() error {
	if i := slices.IndexFunc(s.Events, func(e Event) bool { return e.On != "" }); i >= 0 {
		return fmt.Errorf("%s: [[event]] %d: on: only sim aims a failure", s.Path, i+1)
	}
	if i := slices.IndexFunc(s.Events, func(e Event) bool { return e.Kind == Hold }); i >= 0 {
		return fmt.Errorf("%s: [[event]] %d: kind: only sim places holds", s.Path, i+1)
	}
	return nil
}

// prepareRollout makes the other plan, and returns the one to start on. The load growth is
// halved until the plans have the same sites and a safe order of change. The last resort is none,
// and a switch budget, so that even plans with the same groups differ.
func (o *Operation) prepareRollout(g *grid.Grid, own *plan.Plan, everyGroup bool) (*plan.Plan, error) {
	const amplePerDay = 100_000
	options := planner.Options{Scheme: cmp.Or(o.Scheme, planner.Scheme(own.Scheme)), EveryGroup: everyGroup}
	if o.After {
		if o.Backwards {
			return nil, errors.New("after and backwards cannot both be set")
		}
		options.After, options.Afresh = &planner.Running{Grid: g, Plan: own}, true
	}
	var failure error
	for _, share := range [...]float64{1, 0.5, 0.25, 0.125, 0.0625, 0} {
		grown := *g
		if grown.Limits.MaxLoad *= 1 + share*o.LoadGrowth; share == 0 {
			grown.Relays = slices.Clone(g.Relays)
			for i := range grown.Relays {
				grown.Relays[i].DailySwitches = amplePerDay
			}
		}
		other, err := planner.Plan(&grown, options)
		switch {
		case err != nil:
			failure = err
			continue
		case other.Digest == own.Digest || !reflect.DeepEqual(other.Sites, own.Sites):
			failure = errors.New("the other plan must differ, but not in its sites or transfers")
			continue
		}
		first := own
		if o.Next = other; o.Backwards {
			first, o.Next = other, own
		}
		if o.Route, err = planner.Changeover(g, first, o.Next); err == nil && len(o.Inherited) > 0 {
			err = fmt.Errorf("the plan to start on must suit the grid, but %v", &o.Inherited[0])
		}
		if err == nil && (o.After || len(o.Withheld) == 0) {
			o.Kept = (&planner.Running{Grid: g, Plan: first}).Narrow(o.Route, g, &planner.Running{Grid: g, Plan: o.Next}, nil).Kept
			return first, nil
		}
		failure = cmp.Or(err, errors.New("the only safe order withholds transfers, which needs after = true"))
	}
	return nil, failure
}
