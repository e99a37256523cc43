package pandapower

import (
	"cmp"
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
)

func (b *builder) addLump(r row, line grid.Line, z1, z0 complex128) int {
	line.LengthKm, line.Conductor = draft.LumpKm, b.Conductor(r.name, wires.Sequence(3, z1/draft.LumpKm, z0/draft.LumpKm), nil)
	return b.connect(r, line)
}

// connect adds a line and returns its index. One from a bus to itself carries nothing, and is left out.
func (b *builder) connect(r row, line grid.Line) int {
	const tolerance = 1.1
	from, to := b.Buses[line.From], b.Buses[line.To]
	if max(from.KV, to.KV) > tolerance*min(from.KV, to.KV) {
		r.failf("it joins bus %s at %g kV to bus %s at %g kV", from.Name, from.KV, to.Name, to.KV)
	}
	if line.From == line.To {
		return grid.None
	}
	line.Name, line.Nodes = b.Unique("line", r.title()), grid.ThreePhase()
	b.Lines = append(b.Lines, line)
	return len(b.Lines) - 1
}

// A `line` that is out of service is a tie. The outage case takes its resistance at `endtemp_degree`, or at
// `temperature_degree_celsius` if that gives more. With `std_type` or `q_mm2` it has a `withstand_ka`, as a cable unless its `type`
// is `ol`.
//
//reference:pandapower What is read
func (b *builder) addLine(r row) {
	from, to, km, parallel := r.bus("from_bus"), r.bus("to_bus"), r.number("length_km"), r.parallel()
	if km < 0 {
		r.failf("length_km must not be negative")
	}
	switches := b.switches[switchKey(r)]
	open := b.openEnds(r, from, to)
	openFrom, openTo := open[0] || b.outOfService[r.text("from_bus")], open[1] || b.outOfService[r.text("to_bus")]
	dead := !r.flag("in_service", true) || openFrom && openTo
	leak := r.size("g_us_per_km", 0)
	leak0 := r.size("g0_us_per_km", leak)
	line := b.connect(r, grid.Line{From: from, To: to, LengthKm: max(km, 1e-9), Conductor: b.conductor(r, parallel), Open: dead})
	if line == grid.None {
		return
	}
	for _, s := range switches {
		b.guarded[s.index] = onLine(line, s.bus("bus") == to)
	}
	if dead {
		return
	}
	if openFrom || openTo { // it is live from its other end
		b.OpenEnd(line, openTo)
	}
	for _, bus := range []int{b.Lines[line].From, b.Lines[line].To} {
		halfKm := km * parallel / 2
		b.AddShunt(r.title()+" leakage", bus, grid.Delta(), complex(3e6/(leak*halfKm), 0))
		b.addGrounding(r.title()+" leakage", bus, complex(1e6/(leak0*halfKm), 0))
	}
}

// addGrounding adds a path for zero sequence alone. One that is not finite is an open circuit.
func (b *builder) addGrounding(name string, bus int, ohm complex128) {
	if draft.Finite(ohm) {
		b.Groundings = append(b.Groundings, grid.Grounding{
			Name: b.Unique("grounding", name), Bus: bus, R0Ohm: draft.Round(real(ohm)), X0Ohm: draft.Round(imag(ohm)),
		})
	}
}

func (b *builder) conductor(r row, parallel float64) int {
	z1 := complex(r.size("r_ohm_per_km", r.number("r_ohm_per_km")), r.number("x_ohm_per_km"))
	z0 := z1 * complex(b.supplied.LineZ0Z1, 0)
	if r.size("r0_ohm_per_km", 0)+math.Abs(r.numberOr("x0_ohm_per_km", 0)) > 0 {
		z0 = complex(r.number("r0_ohm_per_km"), r.number("x0_ohm_per_km"))
	} else if b.supplied.LineZ0Z1 == 0 {
		r.lacks("zero sequence of lines (r0_ohm_per_km, x0_ohm_per_km): supply --line-z0z1")
	} else {
		b.Applies(draft.LineZ0Z1, r.String())
	}
	c1 := r.numberOr("c_nf_per_km", 0)
	siemens := func(nanofarads float64) complex128 { return complex(0, 2e-9*math.Pi*b.frequencyHz*nanofarads*parallel) }
	z, y := wires.Sequence(3, z1, z0).Scaled(complex(1/parallel, 0)), wires.Sequence(3, siemens(c1), siemens(r.numberOr("c0_nf_per_km", c1)))
	cold := b.Wire(cmp.Or(r.text("std_type"), r.title()), z, y, b.withstandKA(r))

	// Resistances are given at 20 degrees. The weakest case takes the hotter of the two temperatures.
	const perDegree = 0.004
	rise := max(perDegree*(r.numberOr("endtemp_degree", 20)-20), r.size("alpha", perDegree)*(r.numberOr("temperature_degree_celsius", 20)-20))
	if rise <= 0 {
		return cold
	}
	key := heated{cold, draft.Round(1 + rise)}
	if _, known := b.hot[key]; !known {
		hot := b.Conductors[cold]
		hot.Name, hot.OutageRFactor = b.Unique("conductor", hot.Name), key.factor
		b.hot[key], b.Conductors = len(b.Conductors), append(b.Conductors, hot)
	}
	return b.hot[key]
}

// withstandKA is that of a line that names its conductor. One of several in parallel may carry a whole fault.
func (b *builder) withstandKA(r row) float64 {
	covering := draft.Polymer
	switch {
	case r.size("q_mm2", 0) == 0 && r.text("std_type") == "":
		return 0
	case r.text("type") == "ol":
		covering = draft.Bare
	case b.Buses[r.bus("from_bus")].KV <= grid.LowVoltageKV:
		covering = draft.PVC
	}
	return draft.WithstandKA(r.number("r_ohm_per_km"), covering)
}

// heated is a conductor with the factor on its resistance in the weakest case.
type heated struct {
	conductor int
	factor    float64
}

// An `impedance` is a line, if it is the same both ways and at one voltage. Without `rft0_pu` and `xft0_pu`, its zero sequence is
// its positive one.
//
//reference:pandapower What is read
func (b *builder) addImpedance(r row) {
	from, to := r.bus("from_bus"), r.bus("to_bus")
	series := func(sequence string, otherwise complex128) complex128 {
		part := func(name string, otherwise float64) float64 { return r.numberOr(name+sequence+"_pu", otherwise) }
		z := complex(part("rft", real(otherwise)), part("xft", imag(otherwise)))
		if part("gf", 0) != 0 || part("bf", 0) != 0 || part("gt", 0) != 0 || part("bt", 0) != 0 ||
			b.Buses[from].KV != b.Buses[to].KV || z != complex(part("rtf", real(z)), part("xtf", imag(z))) {
			r.failf("only a series impedance that is the same both ways, at one voltage, is supported")
		}
		return z
	}
	z1 := series("", complex(r.number("rft_pu"), r.number("xft_pu")))
	if !r.has("rft0_pu") || !r.has("xft0_pu") {
		b.Note("impedances with no rft0_pu or xft0_pu have the same value in zero sequence", r.String())
	}
	baseOhm := complex(b.Buses[from].KV*b.Buses[from].KV/r.positive("sn_mva"), 0)
	b.addLump(r, grid.Line{From: from, To: to}, z1*baseOhm, series("0", z1)*baseOhm)
}
