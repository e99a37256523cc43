package scenario

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Build returns the scenario's grid and its plan.
func (s *Scenario) Build() (*grid.Grid, *plan.Plan, error) {
	g, err := s.BuildGrid()
	if err != nil {
		return nil, nil, err
	}
	p, err := s.BuildPlan(g)
	return g, p, err
}

// BuildToPlay is Build, but refuses an event that names a mode which no feeder has, or a server that there is not.
func (s *Scenario) BuildToPlay() (*grid.Grid, *plan.Plan, error) {
	g, p, err := s.Build()
	if err != nil {
		return nil, nil, err
	}
	if err := node.Numbers(p); err != nil {
		return nil, nil, fmt.Errorf("%s: [grid]: %w", s.Path, err)
	}
	needed := MostAgents(p)
	if s.Servers != 0 && s.Servers < needed {
		return nil, nil, fmt.Errorf("%s: servers is %d, but a zone's %d agents need a server each", s.Path, s.Servers, needed)
	}
	for i, e := range s.Events {
		if servers := max(s.Servers, needed); e.Target == Server && e.Only > servers {
			return nil, nil, fmt.Errorf("%s: [[event]] %d: only is %d, but there are %d servers; set servers", s.Path, i+1, e.Only, servers)
		}
		has := func(zone *plan.Zone) bool { return Orderable(zone, e.Name) }
		if e.Name != "" && !slices.ContainsFunc(p.Zones, has) {
			return nil, nil, fmt.Errorf("%s: [[event]] %d: no feeder has a mode %q that can be ordered", s.Path, i+1, e.Name)
		}
	}
	return g, p, nil
}

// MostAgents is the most that any zone has, and so the fewest servers that will do.
func MostAgents(p *plan.Plan) (most int) {
	for _, zone := range p.Zones {
		most = max(most, zone.Agents)
	}
	return most
}

// Orderable reports whether an operator can order a mode in a zone.
func Orderable(zone *plan.Zone, name string) bool {
	number, has := zone.Takes(name)
	return has && number > 0
}

// BuildPlan plans the scenario's grid, or reads the ready plan that it names. For a rollout it
// also completes the Operation.
func (s *Scenario) BuildPlan(g *grid.Grid) (*plan.Plan, error) {
	if s.Operation.Kind == AddSite {
		p, err := s.Operation.prepareAddition(g, planner.Options{Scheme: s.Grid.Scheme, EveryGroup: s.Grid.EveryGroup})
		if err != nil {
			return nil, fmt.Errorf("%s: [operation]: %w", s.Path, err)
		}
		return p, nil
	}
	p, err := s.ownPlan(g)
	if err != nil || s.Operation.Kind != Rollout {
		return p, err
	}
	if p, err = s.Operation.prepareRollout(g, p, s.Grid.EveryGroup); err != nil {
		return nil, fmt.Errorf("%s: [operation]: %w", s.Path, err)
	}
	return p, nil
}

func (s *Scenario) ownPlan(g *grid.Grid) (*plan.Plan, error) {
	if s.Grid.Plan == "" {
		options := planner.Options{Scheme: s.Grid.Scheme, EveryGroup: s.Grid.EveryGroup}
		if s.Grid.Compare && slices.ContainsFunc(s.Events, func(e Event) bool { return e.Kind == ShortCircuit }) {
			options.Compare = planner.BestFixed
		}
		p, err := planner.Plan(g, options)
		if err != nil {
			return nil, fmt.Errorf("%s: [grid]: %w", s.Path, err)
		}
		return p, nil
	}
	p, err := plan.Load(s.Grid.Plan)
	if err == nil {
		err = p.Fits(g)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: [grid] plan: %w", s.Path, err)
	}
	return p, nil
}
