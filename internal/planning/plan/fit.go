package plan

import (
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
