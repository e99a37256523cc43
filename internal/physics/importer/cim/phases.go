package cim

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// This file says which phases equipment has, and which row or place each of a line's wires takes.

// phasesAt gives the phases that all of some equipment's terminals have.
//
// Equipment that lists no phases of its own has those of its terminals, or else all three. It is refused if it lists one that its terminal lacks.
//
//reference:cim What is read
func phasesAt(o *object) []grid.Node {
	nodes := grid.ThreePhase()
	for _, terminal := range o.all("Terminal") {
		if terminal.has("phases") {
			stated := terminal.phases("phases")
			nodes = slices.DeleteFunc(nodes, func(n grid.Node) bool { return !slices.Contains(stated, n) })
		}
	}
	if len(nodes) == 0 {
		o.failf("its terminals have no phase in common")
		return grid.ThreePhase()
	}
	return nodes
}

// requirePhases refuses terminals that lack one of some phases.
func requirePhases(nodes []grid.Node, terminals ...*object) {
	for _, terminal := range terminals {
		if !terminal.has("phases") {
			continue
		}
		stated := terminal.phases("phases")
		for _, node := range withoutNeutrals(nodes) {
			if !slices.Contains(stated, node) {
				terminal.failf("its phases lack %c, which its equipment has", "ABC"[node-grid.A])
			}
		}
	}
}

func withoutNeutrals(nodes []grid.Node) []grid.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n grid.Node) bool { return !n.IsPhase() })
}

// wire is one of a line's, which has no object if the line lists no phases.
type wire struct {
	*object
	node   grid.Node
	number float64
	// at is the index of its row or its place.
	at int
}

// matchWires gives each of a line's wires one of the numbered rows or places that another object has.
//
// Each `ACLineSegmentPhase` takes the row or the `WirePosition` that has its `sequenceNumber`, and a tank's ends take their ratings by
// `endNumber`. Wires that fill all the rows or places with other numbers, as OpenDSS gives a triplex, go in the order of those, with a note.
// If none has a number, the order is A, B, C, N.
//
//reference:cim What is read
func (b *builder) matchWires(line *object, phases []*object, other *object, numbers []float64) []wire {
	wires := b.numberWires(line, phases, numbers[0])
	for i := range wires {
		w := &wires[i]
		w.at = slices.Index(numbers, w.number)
		switch {
		case len(wires) == len(numbers) && w.at != i:
			w.at = i
			b.Note("the sequenceNumbers of these lines' phases are not those of their rows or places, so only their order counts", line.name())
		case w.at < 0:
			line.failf("%.100s has no row or place %g", other, w.number)
			return nil
		}
	}
	return wires
}

// numberWires gives a line's wires in the order of their numbers. It counts from the first, if they have none.
func (b *builder) numberWires(line *object, phases []*object, first float64) (wires []wire) {
	if slices.ContainsFunc(phases, func(phase *object) bool { return phase.has("sequenceNumber") }) {
		for i, number := range numbersOf(phases, "sequenceNumber") {
			wires = append(wires, wire{object: phases[i], node: phases[i].phase("phase"), number: number})
		}
		return wires
	}
	for _, phase := range phases {
		wires = append(wires, wire{object: phase, node: phase.phase("phase")})
	}
	if len(phases) == 0 {
		for _, node := range phasesAt(line) {
			wires = append(wires, wire{node: node})
		}
	} else if len(phases) > 1 {
		b.Note("the phases of these lines have no sequenceNumber, and are taken in the order A, B, C, N", line.name())
	}
	slices.SortStableFunc(wires, func(v, w wire) int { return cmp.Compare(v.node, w.node) })
	for i := range wires {
		wires[i].number = first + float64(i)
	}
	return wires
}

// numbersOf gives the numbers of some parts, and refuses one that is missing or repeated. A lone part needs none.
func numbersOf(parts []*object, name string) (numbers []float64) {
	if len(parts) == 1 {
		return []float64{parts[0].numberOr(name, 1)}
	}
	for _, part := range parts {
		number := part.number(name)
		if twin := slices.Index(numbers, number); twin >= 0 {
			part.failf("%.100s has the same %s", parts[twin], name)
		}
		numbers = append(numbers, number)
	}
	return numbers
}
