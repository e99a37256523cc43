package planner

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Running is a plan that is to be replaced, and the grid as it will be meanwhile.
type Running struct {
	Grid *grid.Grid
	Plan *plan.Plan
}

// solver returns admit, for defaults that can replace the running ones.
func (r *Running) solver(g *grid.Grid, choices optimiser.Options) (func(*study.Study) outcome, error) {
	if err := errors.Join(r.Plan.Fits(g), r.Plan.Fits(r.Grid)); err != nil {
		return nil, fmt.Errorf("the running plan must have both grids' relays, sites and agents: %w", err)
	}
	parts, places := r.Grid.Parts(), placesOf(r.Grid)
	return func(s *study.Study) outcome {
		i := slices.IndexFunc(parts, func(part *grid.Part) bool { return slices.Equal(part.Relays, s.Part.Relays) })
		if i < 0 {
			return outcome{err: errors.New("both grids must list their relays in the same order, and on the same substations")}
		}
		before, err := bounds.Study(parts[i])
		if err != nil {
			return outcome{err: err}
		}
		own := choices
		own.Running = &optimiser.Running{Study: before.Without(r.refuses), Ladders: laddersOf(r.Plan, parts[i], places)}
		return admit(s, own)
	}, nil
}

func (r *Running) refuses(transfer int) bool {
	return r.Plan.Sites[len(r.Grid.Sites)+transfer].Refused != ""
}
