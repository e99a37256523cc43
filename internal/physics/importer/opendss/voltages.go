package opendss

import (
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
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
				spread(winding.Bus, b.nominal(b.ratedKV[t][w]*b.offLevel(t, reached[i]), b.Buses[reached[i]].KV))
			}
		}
	}
}

// offLevel is what a transformer's ratings must be multiplied by, if it is fed at another level than its own:
// a single-phase unit is often given the line-to-line voltage, which keeps its ratio.
func (b *builder) offLevel(transformer, fedAt int) float64 {
	for w, winding := range b.Transformers[transformer].Windings {
		if ratio := b.Buses[fedAt].KV / b.ratedKV[transformer][w]; winding.Bus == fedAt && (ratio < 0.7 || ratio > 1.4) {
			return ratio
		}
	}
	return 1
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

// rating is the voltage for which an object's leg is made.
type rating struct {
	object *script.Object
	bus    int
	leg    grid.Leg
	kv     float64
}

func (b *builder) rate(o *script.Object, bus int, leg grid.Leg, kv float64) {
	b.ratings = append(b.ratings, rating{o, bus, leg, kv})
}

// checkRatings refuses what is rated for another voltage than its bus has, such as volts for kV, or a
// default that was left. A factor of the square root of 3, or of 2, is common in sound models.
//
// A `kv` must be within 0.4 to 2.5 times what its bus gives. A load or a site that is rated for the wrong one of phase and line
// voltage keeps the impedance that follows, with a note.
//
//reference:opendss What is refused
func (b *builder) checkRatings() {
	const least, most = 0.4, 2.5
	for _, r := range b.ratings {
		busKV := b.Buses[r.bus].KV
		if ratio := lineKV(r.leg, r.kv) / busKV; busKV > 0 && r.leg[0] != r.leg[1] && (ratio < least || ratio > most) {
			r.object.Failf("its kv puts %.5g kV across each phase, which does not suit bus %s at %.5g kV", r.kv, b.Buses[r.bus].Name, busKV)
			b.script.Next(r.object)
		}
	}
}
