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

// BuildPlan plans the scenario's grid, or reads the ready plan that it names.
func (s *Scenario) BuildPlan(g *grid.Grid) (*plan.Plan, error) {
	if s.Grid.Plan == "" {
		p, err := planner.Plan(g, planner.Options{Scheme: s.Grid.Scheme})
		if err != nil {
			return nil, fmt.Errorf("%s: [grid]: %w", s.Path, err)
		}
		return p, nil
	}
	p, err := plan.Load(s.Grid.Plan)
	if err == nil {
		err = fits(p, g)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: [grid] plan: %w", s.Path, err)
	}
	return p, nil
}

// fits reports whether a plan has the grid's nodes. Whether its settings suit the grid is
// for the run to show.
func fits(p *plan.Plan, g *grid.Grid) error {
	if sites := len(g.Sites) + len(g.Transfers); len(p.Zones) != len(g.Feeders) || len(p.Sites) != sites {
		return fmt.Errorf("it has %d feeders and %d sites and transfers, and the grid has %d and %d", len(p.Zones), len(p.Sites), len(g.Feeders), sites)
	}
	for i := range p.Sites {
		if p.Sites[i].Transfer != (i >= len(g.Sites)) || i < len(g.Sites) && p.Sites[i].Name != g.Sites[i].Name {
			return fmt.Errorf("the grid has no site %s in its place", p.Sites[i].Name)
		}
	}
	counted := make([]int, len(g.Feeders))
	for i := range g.Relays {
		r := &g.Relays[i]
		if planned := p.Zones[r.Feeder].Relays; counted[r.Feeder] == len(planned) || planned[counted[r.Feeder]].Name != r.Name {
			return fmt.Errorf("it has no relay %s in its place", r.Name)
		}
		counted[r.Feeder]++
	}
	for i, zone := range p.Zones {
		if len(zone.Relays) != counted[i] || zone.Agents != g.Feeders[i].Agents {
			return fmt.Errorf("feeder %s has other relays or agents in the grid", zone.Name)
		}
	}
	return nil
}
