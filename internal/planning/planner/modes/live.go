package modes

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
)

// An island is live if its groups, and every state on the way to them, are safe on the grid too. Its
// relays then move with the boundary closed, so it parts and returns without an outage.

// mostLiveWaves keeps the time short for which an island that has formed by itself is off its groups.
const mostLiveWaves = 4

// enliven looks for groups that suit both sources, on which the same relays trip in the island as on the paths that it has.
func (d *designer) enliven(c *change) {
	home := d.onGrid(c)
	if home == nil {
		return
	}
	ends := c.paths.last()
	for _, d.stepped = range [...]bool{false, true} {
		p, failure := d.target(func(post *bounds.Post) fate {
			switch r := home.place(post); {
			case c.ending.postOf(r) == nil:
				return adapts
			case ends[r][0].Trips():
				return refits
			}
			return rests
		}, home, c.ending)
		if failure == nil {
			p, _, failure = d.arrange(home, p)
		}
		if failure != nil {
			continue
		}
		if o, found := liveOrder(home, c.ending, p, d.trunk); found {
			live := *c
			if live.paths, live.order, live.ordered = p, o, home; len(live.failures()) == 0 {
				c.live = &live
			}
			return
		}
	}
}

// onGrid returns an island's feeder in the normal topology, or nil if it cannot be live.
func (p *part) onGrid(c *change) *world {
	if p.Part.Grid.Islands[c.index].DeadTransfer {
		return nil
	}
	home, _ := p.home(c.feeder, plan.Island, careful)
	return home
}

// liveOrder finds one that is safe on the grid, and breaks no further margin in the island.
func liveOrder(home, island *world, paths paths, choosy []bool) (order, bool) {
	o, stuck := findOrder(paths, slices.Concat(home.hazards(paths), island.furtherMargins(paths)), choosy)
	return o, stuck == nil && o.depth() <= mostLiveWaves
}

// preferLive makes each island live that can be, unless the further groups would cost the part a mode.
//
// An island is made live unless that would change which relays trip in it, take over four waves, or cost another mode its groups.
//
//reference:modes Islands
func (m *Modes) preferLive() {
	admitted := func() int {
		trial := &Modes{part: m.part, others: make([][]*Group, len(m.normal))}
		for i, c := range m.list {
			trial.list = append(trial.list, new(*c))
			trial.admit(trial.list[i])
		}
		return trial.Proven()
	}
	for i, dead := range m.list {
		if dead.live != nil {
			before := admitted()
			if m.list[i] = dead.live; admitted() < before {
				m.list[i] = dead
			}
		}
	}
}
