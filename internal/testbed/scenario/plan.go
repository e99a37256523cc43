package scenario

import (
	"fmt"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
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

// BuildPlan plans the scenario's grid, or reads the ready plan that it names. For a rollout it
// also completes the Operation.
func (s *Scenario) BuildPlan(g *grid.Grid) (*plan.Plan, error) {
	p, err := s.ownPlan(g)
	if err != nil || s.Operation.Kind != Rollout {
		return p, err
	}
	if p, err = s.Operation.prepareRollout(g, p); err != nil {
		return nil, fmt.Errorf("%s: [operation]: %w", s.Path, err)
	}
	return p, nil
}

func (s *Scenario) ownPlan(g *grid.Grid) (*plan.Plan, error) {
	if s.Grid.Plan == "" {
		p, err := planner.Plan(g, planner.Options{Scheme: s.Grid.Scheme})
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
