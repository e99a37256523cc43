package bounds

import (
	"fmt"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// isCompensated says whether a line is a series capacitor.
func isCompensated(g *grid.Grid, line int) bool {
	for wire, row := range g.Conductors[g.Lines[line].Conductor].XOhmPerKm {
		if row[wire] < 0 {
			return true
		}
	}
	return false
}

func hasCompensation(part *grid.Part) bool {
	return slices.ContainsFunc(part.Lines, func(line int) bool { return isCompensated(part.Grid, line) })
}

// endsOf gives the places at both ends of some lines.
func endsOf(lines []int) (places []place) {
	for _, line := range lines {
		places = append(places, place{fault.Fault{Line: line}, grid.None}, place{fault.Fault{Line: line, At: 1}, grid.None})
	}
	return places
}

// A series capacitor that cancels all the reactance before it is refused, since the line beyond resonates.
//
//reference:planning How currents are bounded
func (t *topology) checkResonance() error {
	var lines, machines []int
	for _, sub := range t.sections {
		lines, machines = append(lines, sub.compensated...), append(machines, sub.machines...)
	}
	if len(lines) == 0 {
		return nil
	}
	slices.Sort(lines)
	lines = slices.Compact(lines)
	defer t.set(nil)
	for _, running := range [...][]int{nil, machines} {
		t.set(running)
		for _, p := range endsOf(lines) {
			p.Type = fault.AllPhase
			volts := t.strong.LinearFlow().Silent().Voltage(t.g.Lines[p.Line].From)
			var lead float64
			for phase, amps := range p.solve(t.strong).Silent().Fault {
				lead += imag(amps * cmplx.Conj(volts[phase]))
			}
			if lead > 0 {
				return fmt.Errorf("%w: line %s is a series capacitor that cancels all the reactance before it, so faults beyond it resonate; "+
					"make it smaller, leave it out if every fault bypasses it, or, if it is no capacitor, correct its negative reactance", ErrUnsolvable, t.g.Lines[p.Line].Name)
			}
		}
	}
	return nil
}
