package bounds

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// samplesPerSection is how many faults stand for a section in the objective.
const samplesPerSection = 60

// pick lays weights end to end, and returns the one that a share of their total falls in.
func pick(upTo []float64, share float64) (index int, along float64) {
	at := share * upTo[len(upTo)-1]
	index, _ = slices.BinarySearch(upTo[1:], at)
	return index, (at - upTo[index]) / (upTo[index+1] - upTo[index])
}

// samples spreads faults evenly over a section's length, types and resistances.
func (t *topology) samples(section int) []study.Sample {
	lines := slices.DeleteFunc(t.ownLines(section), func(line int) bool { return t.g.Lines[line].LengthKm <= 0 })
	if len(lines) == 0 {
		return nil
	}
	kmUpTo := []float64{0}
	for i, line := range lines {
		kmUpTo = append(kmUpTo, kmUpTo[i]+t.g.Lines[line].LengthKm)
	}
	limits, samples := &t.g.Limits, make([]study.Sample, samplesPerSection)
	nominal := (limits.MinSourcePU + limits.MaxSourcePU) / 2 / limits.MaxSourcePU
	var types []fault.Type
	var shareUpTo []float64
	for i, last := 0, -1; i < len(samples); i++ {
		// Multiples of two unrelated irrationals fill the cube evenly.
		_, typeDraw := math.Modf(0.5 + float64(i)*0.7548776662)
		_, ohmDraw := math.Modf(0.5 + float64(i)*0.5698402910)
		line, along := pick(kmUpTo, (float64(i)+0.5)/samplesPerSection)
		if line != last {
			last, types, shareUpTo = line, study.TypesWith(t.wiring.Live(lines[line])), append(shareUpTo[:0], 0)
			for j, kind := range types {
				shareUpTo = append(shareUpTo, shareUpTo[j]+kind.Likelihood())
			}
		}
		kind, _ := pick(shareUpTo, typeDraw)
		f := fault.Fault{Type: types[kind], Line: lines[line], At: along, Ohm: ohmDraw * limits.PhaseFaultOhm}
		if f.Type.Grounded() {
			f.Ohm = ohmDraw * limits.GroundFaultOhm
		}
		amps := t.loaded.Linear(f).Base(t.tree.Sections[section].Relay)
		samples[i].Weight = kmUpTo[len(lines)] / samplesPerSection
		for _, kind := range study.Kinds() {
			samples[i].Amps[kind] = nominal * seen(kind, amps).largest()
		}
	}
	return samples
}
