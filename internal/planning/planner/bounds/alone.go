package bounds

import (
	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// Cables and reactors carry zero sequence too. Where the source is poorly grounded, a ground fault may draw most of its current from them.

// measureReliance marks the busbars whose ground faults draw less with every feeder open, even with no bank to lose.
func (t *topology) measureReliance() {
	var heads, lines []int
	for s, section := range t.tree.Sections {
		if section.Depth == 1 {
			heads, lines = append(heads, s), append(lines, t.relay(s).Line)
		}
	}
	var banks []int
	for i, bank := range t.banks {
		if t.tree.Sections[t.tree.OfBus(bank.bus)].Depth > 0 {
			banks = append(banks, i)
		}
	}
	t.lose(banks, nil)
	amps, state := map[int][]float64{}, t.conditions(false, 0, nil)
	for _, state.Opened = range [...][]int{nil, lines} {
		t.weak.Set(state)
		for _, s := range heads {
			bus := t.wiring.Feed(t.wiring.Beyond(t.relay(s).Line)).Parent
			amps[s] = append(amps[s], phases(t.weak.LinearBus(bus, fault.AG, 0).Silent().Fault).largest())
		}
	}
	for _, s := range heads {
		if amps[s][0] > guard*amps[s][1] {
			t.sections[t.root(s)].relies = true
		}
	}
	t.lose(nil, nil)
}

// aside lists the lines of the relays that branch off a section's way from the source.
func (t *topology) aside(section int) (lines []int) {
	for at := section; t.tree.Sections[at].Parent != grid.None; at = t.tree.Sections[at].Parent {
		for _, other := range t.tree.Sections[t.tree.Sections[at].Parent].Children {
			if other != at {
				lines = append(lines, t.relay(other).Line)
			}
		}
	}
	return lines
}
