package pandapower

import (
	"cmp"
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
)

// lumpKm is the length given to a switch or a lumped impedance.
const lumpKm = 0.001

func (b *builder) addSwitch(r row) {
	closed := r.flag("closed", true)
	if r.text("et") != "b" {
		if !closed {
			b.opened[[2]string{r.text("et"), r.text("element")}] = true
		}
		return
	}
	z := draft.Impedance(r.numberOr("z_ohm", 0), 0.5) // pandapower's default R/X for switches is 2
	b.addLump(r, grid.Line{From: r.bus("bus"), To: r.bus("element"), Open: !closed || !r.live() || b.outOfService[r.text("element")]}, z, z)
}

func (b *builder) addLump(r row, line grid.Line, z1, z0 complex128) {
	line.LengthKm, line.Conductor = lumpKm, b.Conductor(r.name, wires.Sequence(3, z1/lumpKm, z0/lumpKm), nil)
	b.connect(r, line)
}

func (b *builder) connect(r row, line grid.Line) {
	if line.From != line.To {
		line.Name, line.Nodes = b.Unique("line", r.title()), grid.ThreePhase()
		b.Lines = append(b.Lines, line)
	}
}

func (b *builder) addLine(r row) {
	z1 := complex(r.number("r_ohm_per_km"), r.number("x_ohm_per_km"))
	z0 := z1 * complex(b.supplied.LineZ0Z1, 0)
	if r.numberOr("r0_ohm_per_km", 0) != 0 || r.numberOr("x0_ohm_per_km", 0) != 0 {
		z0 = complex(r.number("r0_ohm_per_km"), r.number("x0_ohm_per_km"))
	} else if b.supplied.LineZ0Z1 == 0 {
		r.lacks("zero sequence of lines (r0_ohm_per_km, x0_ohm_per_km): supply --line-z0z1")
	}
	c1 := r.numberOr("c_nf_per_km", 0)
	siemens := func(nanofarads float64) complex128 { return complex(0, 2e-9*math.Pi*b.frequencyHz*nanofarads) }
	parallel := complex(max(r.numberOr("parallel", 1), 1), 0)
	z, y := wires.Sequence(3, z1, z0), wires.Sequence(3, siemens(c1), siemens(r.numberOr("c0_nf_per_km", c1)))
	b.connect(r, grid.Line{
		From: r.bus("from_bus"), To: r.bus("to_bus"), LengthKm: max(r.number("length_km"), 1e-9),
		Conductor: b.Conductor(cmp.Or(r.text("std_type"), r.title()), z.Scaled(1/parallel), y.Scaled(parallel)),
		Open:      !r.live() || b.opened[[2]string{"l", r.index}],
	})
}

func (b *builder) addImpedance(r row) {
	from, to := r.bus("from_bus"), r.bus("to_bus")
	z1 := complex(r.number("rft_pu"), r.number("xft_pu"))
	shunted := r.numberOr("gf_pu", 0) != 0 || r.numberOr("bf_pu", 0) != 0 || r.numberOr("gt_pu", 0) != 0 || r.numberOr("bt_pu", 0) != 0
	if shunted || b.Buses[from].KV != b.Buses[to].KV || z1 != complex(r.numberOr("rtf_pu", real(z1)), r.numberOr("xtf_pu", imag(z1))) {
		r.failf("only a series impedance that is the same both ways, at one voltage, is supported")
	}
	z0 := complex(r.numberOr("rft0_pu", real(z1)), r.numberOr("xft0_pu", imag(z1)))
	baseOhm := complex(b.Buses[from].KV*b.Buses[from].KV/r.positive("sn_mva"), 0)
	b.addLump(r, grid.Line{From: from, To: to}, z1*baseOhm, z0*baseOhm)
}
