package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// prepareAddition returns the plan to start on, which lacks the operation's site. Without one, it
// takes the largest that can be added.
func (o *Operation) prepareAddition(g *grid.Grid, options planner.Options) (first *plan.Plan, err error) {
	var candidates []int
	for i := range g.Sites {
		if o.Site == "" || o.Site == g.Sites[i].Name {
			candidates = append(candidates, i)
		}
	}
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(g.Sites[b].KVA, g.Sites[a].KVA) })
	err = fmt.Errorf("site: the grid has no site %q", o.Site)
	for _, site := range candidates {
		if first, err = o.add(g, site, options); err == nil {
			break
		}
	}
	return first, err
}

// add numbers the first plan as the whole grid is. The site is in it, and reports to no zone.
func (o *Operation) add(g *grid.Grid, site int, options planner.Options) (*plan.Plan, error) {
	without := *g
	without.Sites = slices.Delete(slices.Clone(g.Sites), site, site+1)
	running, err := planner.Plan(&without, options)
	if err != nil {
		return nil, err
	}
	if o.Next, o.Route, err = planner.Amend(planner.Running{Grid: &without, Plan: running}, g, options); err != nil {
		return nil, err
	}
	roster := new(plan.Roster).With(o.Next)
	for i, transfer := range o.Withheld {
		o.Withheld[i] = roster.Site(&running.Sites[transfer])
	}
	first := roster.Number(running)
	if first.Sites[site] = o.Next.Sites[site]; len(first.Sites[site].Zones) == 0 || !reflect.DeepEqual(first.Sites, o.Next.Sites) {
		return nil, errors.New("the site must report to a zone, and leave the other sites and the transfers as they are")
	}
	first.Sites[site].Zones = nil
	return first, first.Seal()
}
