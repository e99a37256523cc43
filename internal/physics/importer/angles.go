package importer

import (
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// alignSources turns sources that run in parallel into phase with the first of them, by the shifts of the banks between.
func alignSources(d *draft.Draft) {
	const clockDeg = 30
	for _, part := range d.Parts() {
		for pending := slices.Clone(part.Sources); len(pending) > 1; {
			alone := *part
			alone.Sources = pending[:1]
			solver := fault.NewNetwork(&alone).NewSolver()
			solver.Set(fault.State{SourcePU: 1})
			flow := solver.Flow()
			closed := func(place int) bool { return !d.Lines[part.Lines[place]].Open }
			joined := part.Reached([]int{d.Sources[pending[0]].Bus}, closed)
			pending = slices.DeleteFunc(pending[1:], func(i int) bool {
				source := &d.Sources[i]
				if !joined[grid.Local(part.Buses, source.Bus)] {
					return false
				}
				offDeg := math.Remainder(cmplx.Phase(flow.Voltage(source.Bus)[0])*180/math.Pi-source.AngleDeg, 360)
				if turnDeg := clockDeg * math.Round(offDeg/clockDeg); turnDeg != 0 {
					source.AngleDeg += turnDeg
					d.Note("as in pandapower's fault study, these sources are taken to be in phase with those that they run beside", source.Name)
				}
				return true
			})
		}
	}
}
