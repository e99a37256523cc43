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

// Restore cuts a feeder off, and asks for it to be fed through a tie for a while. It says what it has done.
func (g *Grid) Restore(zone int, now, length time.Duration) string {
	outcome := "the plan has no restoration for this feeder"
	for _, t := range g.switches {
		proven := !t.site.Island && g.mayRestore(t) && t.site.Refused == ""
		switch {
		case !proven || g.zoneOf(t.feeders[0]) != zone:
		case g.busy(t):
			outcome = "no restoration starts, since this feeder or its supplier is part of a transfer or an island"
		default:
			g.timers.Add(now, func() { g.ask(t, &timeline.Transfer{For: length, Restores: true}, now) })
			return fmt.Sprintf("the feeder is cut off, and asks to be fed through %s for %v", t.site.Name, length)
		}
	}
	return outcome
}
