package bounds

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// atSource gives legs of a bus by the source's names for their phases. Lines and single units may rename them on the way.
func (t *topology) atSource(bus int, legs []grid.Leg) []grid.Leg {
	if t.names == nil {
		t.traceNames()
	}
	renamed := slices.Clone(legs)
	for i, leg := range legs {
		for end, node := range leg {
			if node.IsPhase() {
				renamed[i][end] = t.names[grid.Local(t.Part.Buses, bus)][node-grid.A]
			}
		}
	}
	return renamed
}

func (t *topology) traceNames() {
	// wires has the pairs of nodes that lead from one bus to another.
	wires := map[[2]int][][2]grid.Node{}
	join := func(a, b int, nodeA, nodeB grid.Node) {
		if nodeA.IsPhase() && nodeB.IsPhase() {
			wires[[2]int{a, b}] = append(wires[[2]int{a, b}], [2]grid.Node{nodeA, nodeB})
			wires[[2]int{b, a}] = append(wires[[2]int{b, a}], [2]grid.Node{nodeB, nodeA})
		}
	}
	for _, index := range t.Part.Lines {
		line := &t.g.Lines[index]
		for wire, node := range line.ToNodes {
			join(line.From, line.To, line.Nodes[wire], node)
		}
	}
	for _, index := range t.Part.Transformers {
		windings := t.g.Transformers[index].Windings
		for _, w := range windings[1:] {
			for unit, leg := range w.Legs {
				if first := windings[0].Legs[unit]; !first.BetweenPhases() && !leg.BetweenPhases() {
					join(windings[0].Bus, w.Bus, first[0], leg[0])
				}
			}
		}
	}
	t.names = slices.Repeat([][3]grid.Node{{grid.A, grid.B, grid.C}}, len(t.Part.Buses))
	for _, bus := range t.wiring.Order {
		if parent := t.wiring.Feed(bus).Parent; parent != grid.None {
			before, own := t.names[grid.Local(t.Part.Buses, parent)], &t.names[grid.Local(t.Part.Buses, bus)]
			*own = before
			for _, wire := range wires[[2]int{parent, bus}] {
				own[wire[1]-grid.A] = before[wire[0]-grid.A]
			}
		}
	}
}
