package opendss

import (
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// setVoltages gives each bus its nominal voltage, which OpenDSS leaves implicit. It spreads from the
// sources along lines, and crosses a transformer only where no line leads.
func (b *builder) setVoltages() {
	neighbours := make([][]int, len(b.Buses))
	for _, line := range b.Lines {
		if !line.Open {
			neighbours[line.From] = append(neighbours[line.From], line.To)
			neighbours[line.To] = append(neighbours[line.To], line.From)
		}
	}
	transformersAt := make([][]int, len(b.Buses))
	for i, t := range b.Transformers {
		for _, w := range t.Windings {
			transformersAt[w.Bus] = append(transformersAt[w.Bus], i)
		}
	}
	var reached []int
	spread := func(start int, kv float64) {
		for stack := []int{start}; len(stack) > 0; {
			bus := stack[len(stack)-1]
			if stack = stack[:len(stack)-1]; b.Buses[bus].KV == 0 {
				b.Buses[bus].KV = kv
				reached, stack = append(reached, bus), append(stack, neighbours[bus]...)
			}
		}
	}
	for i, source := range b.Sources {
		spread(source.Bus, b.sourceKV[i])
	}
	for i := 0; i < len(reached); i++ {
		for _, t := range transformersAt[reached[i]] {
			for w, winding := range b.Transformers[t].Windings {
				spread(winding.Bus, b.nominal(b.ratedKV[t][w], b.Buses[reached[i]].KV))
			}
		}
	}
}

// nominal returns the voltage on the other side or the declared base that a rating is close to, or else the rating.
func (b *builder) nominal(ratedKV, otherSideKV float64) float64 {
	best, off := draft.Round(ratedKV), 0.1
	if math.Abs(otherSideKV/ratedKV-1) < off {
		return otherSideKV
	}
	for _, base := range b.script.VoltageBasesKV {
		if by := math.Abs(base/ratedKV - 1); by < off {
			best, off = base, by
		}
	}
	return best
}
