package pandapower

import (
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// negligibleOhm is more than the contacts of a switch or a fuse have.
const negligibleOhm = 0.001

// A `switch` between buses is a line with `z_ohm`. On a line or a transformer it opens only its own end, so the rest stays live and
// is protected.
//
//reference:pandapower What is read
func (b *builder) addSwitch(r row) {
	closed, bus, ohm := r.flag("closed", true), r.bus("bus"), r.size("z_ohm", 0)
	switch kind := r.text("et"); kind {
	case "b":
		z, open := draft.Impedance(ohm, 1/b.switchRX), !closed || !r.live() || b.outOfService[r.text("element")]
		if line := b.addLump(r, grid.Line{From: bus, To: r.bus("element"), Open: open}, z, z); line != grid.None {
			b.guarded[r.index] = onLine(line, false)
		}
	case "l", "t", "t3":
		if ohm > negligibleOhm {
			r.failf("z_ohm is supported only between two buses")
		}
		key := [2]string{kind, r.text("element")}
		b.switches[key] = append(b.switches[key], r)
	default:
		r.failf("et must be b, l, t or t3, not %.20q", kind)
	}
}

func switchKey(element row) [2]string {
	return [2]string{map[string]string{"line": "l", "trafo": "t", "trafo3w": "t3"}[element.name], element.index}
}

// openEnds claims an element's switches, and says at which of its buses one is open.
func (b *builder) openEnds(element row, buses ...int) []bool {
	open := make([]bool, len(buses))
	for _, r := range b.switches[switchKey(element)] {
		switch end := slices.Index(buses, r.bus("bus")); {
		case r.flag("closed", true):
		case end < 0:
			r.failf("bus %s is at no end of %s", r.text("bus"), element)
		default:
			open[end] = true
		}
	}
	delete(b.switches, switchKey(element))
	return open
}

func (b *builder) refuseStraySwitches() {
	for _, key := range slices.SortedFunc(maps.Keys(b.switches), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		b.switches[key][0].failf("no element of kind %s has the index %.20s", key[0], key[1])
	}
}
