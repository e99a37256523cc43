package bounds

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/planning/planner/wiring"
)

// Terminals gives the ends of an opened line that a transformer keeps live, and for which no fault on a line of their section stands.
// Such a bus has been part of the feeder, and behind a delta that is fed backwards it has no ground.
func Terminals(part *grid.Part, tree *grid.Tree, w *wiring.Wiring, opened int) (ends []fault.Fault) {
	g := part.Grid
	for _, at := range [...]float64{0, 1} {
		end := fault.Fault{Line: opened, At: at, OnBus: true}
		bus := end.Bus(g)
		if g.Lines[opened].Unprotected != "" || grid.Local(part.Buses, bus) < 0 || w.Feed(bus).Transformer == grid.None {
			continue
		}
		if !slices.ContainsFunc(tree.Sections[tree.OfBus(bus)].Lines, func(index int) bool {
			line := &g.Lines[index]
			return line.Unprotected == "" && (line.From == bus || line.To == bus) && len(study.TypesWith(w.Live(index))) == len(study.TypesWith(w.Feed(bus).Live))
		}) {
			ends = append(ends, end)
		}
	}
	return ends
}

// terminalFaults lists those at the stated resistances, on a section's terminals of the lines that the state opens.
func (t *topology) terminalFaults(section int) (faults []fault.Fault) {
	inForce := t.inForce()
	for _, line := range t.Part.Lines {
		if t.given.Lines[line].Open || t.g.InService(line, inForce) {
			continue
		}
		for _, f := range Terminals(t.Part, t.tree, t.wiring, line) {
			bus := f.Bus(t.g)
			for _, f.Type = range t.typesWith(t.wiring.Feed(bus).Live) {
				if f.Ohm = t.limitOhm(f.Type); limiting(f.Type) && t.tree.OfBus(bus) == section && !t.secondary[bus] {
					faults = append(faults, f)
				}
			}
		}
	}
	return faults
}
