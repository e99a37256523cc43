package truegrid

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// Shade plays a cloud front over the substation's solar sites, one after another, on top of
// whatever the scenario does to them. It returns their number.
func (g *Grid) Shade(now, length time.Duration) int {
	solar := slices.DeleteFunc(slices.Clone(g.sources), func(s *site) bool { return g.part.Grid.Sites[s.inGrid].Kind != grid.Solar })
	light := append(timeline.PlainCloud(), 1)
	for i, s := range solar {
		start := now + length/4*time.Duration(i)/time.Duration(len(solar))
		for sample, share := range light {
			g.timers.Add(start+length*3/4*time.Duration(sample)/time.Duration(len(light)-1), func() {
				if s.shade = 1 - share; s.offered() != s.status {
					g.change(s, s.offered(), g.now)
				}
			})
		}
	}
	return len(solar)
}

// Strike starts a fault on a feeder once the busbar is free, and calls tell with how it ended.
func (g *Grid) Strike(zone int, draws *timeline.Fault, tell func(string)) {
	for _, section := range g.tree.Sections {
		// Parents come first, so this is the relay at the feeder's head.
		if section.Relay != grid.None && g.relay(section.Relay).id.Zone() == zone && len(g.faults.waiting) < mostWaiting {
			g.faults.waiting = append(g.faults.waiting, &waitingFault{Fault: draws, ready: true, below: g.relay(section.Relay), tell: tell})
			return
		}
	}
}

func (g *Grid) describe(f *burningFault, how string) string {
	model := g.part.Grid
	if how == "" {
		by := g.tripped[len(g.tripped)-1]
		how = "cleared by its backup " + model.Relays[by.index].Name
		if by == f.path[0] {
			how = "cleared by its primary " + model.Relays[by.index].Name
		}
	}
	return fmt.Sprintf("%s fault on %s through %.1f Ω: %s after %.3f s", f.Type, model.Lines[f.Line].Name, f.Ohm, how, (g.now - f.struck).Seconds())
}
