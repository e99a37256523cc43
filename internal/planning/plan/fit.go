package plan

import (
	"errors"
	"fmt"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// Fits reports whether a plan has the grid's nodes. It does not judge the settings.
func (p *Plan) Fits(g *grid.Grid) error {
	if sites := len(g.Sites) + len(g.Transfers); len(p.Zones) != len(g.Feeders) || len(p.Sites) != sites && len(p.Sites) != sites+len(g.Islands) {
		return fmt.Errorf("it has %s and %d sites and transfers, and the grid has %d and %d", words.Count(len(p.Zones), "feeder"), len(p.Sites), len(g.Feeders), sites)
	}
	for i := range p.Sites {
		if site := &p.Sites[i]; site.Transfer != (i >= len(g.Sites)) || site.Name != siteName(g, i) {
			return fmt.Errorf("the grid has no %s %s in its place, but %s", site.Kind(), site.Name, siteName(g, i))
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

// siteName is that of the site, transfer or island at a place of Plan.Sites.
func siteName(g *grid.Grid, place int) string {
	if place < len(g.Sites) {
		return g.Sites[place].Name
	} else if place -= len(g.Sites); place < len(g.Transfers) {
		return g.Transfers[place].Name
	}
	return g.Islands[place-len(g.Transfers)].Name
}

// MadeFor is Fits, and also refuses a grid other than the one that the plan says it was proven for.
func (p *Plan) MadeFor(g *grid.Grid) error {
	err := p.Fits(g)
	if err == nil && p.Grid != "" && p.Grid != g.Digest() {
		err = errors.New("it was proven for a grid that differs in more than labels, and that plan wrote beside it as " + GridFileName)
	}
	return err
}
