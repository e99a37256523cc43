package opendss

import (
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
)

// addLump adds a reactor or capacitor with the given ohms, in delta, in wye or in series.
//
// A `Reactor` or a `Capacitor` becomes shunts, or a line if it is in series.
//
//reference:opendss The network
func (b *builder) addLump(o *script.Object, ohms wires.Matrix) {
	phases := len(ohms)
	br := branch{construction: o.String(), z: ohms.Scaled(1 / draft.LumpKm), lengthKm: draft.LumpKm}
	if inDelta(o) {
		conductors := min(phases+1, 3)
		t := b.bus1(o, phases, conductors)
		br.from.bus, br.to.bus = t.bus, t.bus
		for i := range phases {
			br.from.nodes, br.to.nodes = append(br.from.nodes, t.nodes[i]), append(br.to.nodes, t.nodes[(i+1)%conductors])
		}
	} else {
		requireSecondEnd(o)
		br.from, br.to = b.terminals(o, phases)
	}
	b.addBranch(o, br)
}

// requireSecondEnd refuses a bank that was in delta, where OpenDSS forgets its second end, until that is given again.
func requireSecondEnd(o *script.Object) {
	lost, wye, given := false, true, false
	for _, p := range o.All() {
		if p.Name == "conn" {
			wye = !isDelta(p)
		}
		given = given || p.Name == "bus2"
		lost = !wye || lost && (p.Name != "bus1" || given) && p.Name != "bus2"
	}
	if lost {
		o.Failf("it was in delta, so OpenDSS leaves it unconnected; give its buses again after conn=wye")
	}
}

func inDelta(o *script.Object) bool {
	p, given := o.Last("conn")
	return given && isDelta(p)
}

// ratedOhm is the reactance in each phase of a bank of the given kvar.
func ratedOhm(phases int, delta bool, kv, kvar float64) float64 {
	kv = legKV(kv, phases, delta)
	return kv * kv * 1000 * float64(phases) / kvar
}

// rateBank has a shunt bank's voltage checked, if its impedance follows from that.
func (b *builder) rateBank(o *script.Object, phases int) {
	leg := grid.Leg{grid.A, grid.B}
	if !inDelta(o) {
		if from, to := b.terminals(o, phases); to.grounded() {
			leg[1] = grid.Ground
		} else if from.bus != to.bus {
			return
		} else {
			leg = grid.Leg{from.nodes[0], to.nodes[0]}
		}
	}
	b.rate(o, b.bus1(o, phases, phases).bus, leg, legKV(o.Positive("kv", 12.47), phases, inDelta(o)))
}

// coil is a reactor as its properties leave it.
type coil struct {
	by               string // "kvar", "x", "z1" or "matrix"
	phases           int
	delta            bool
	kv, kvar, baseHz float64
	z                complex128
	sequence         [3]complex128
	given            [3]bool
}

func (c *coil) set(p script.Property) {
	switch p.Name {
	case "basefreq":
		c.baseHz = p.Positive()
	case "phases":
		c.phases = p.Int(1, 3)
	case "conn":
		c.delta = isDelta(p)
	case "kv":
		c.kv = p.Positive()
	case "kvar":
		c.by, c.kvar = "kvar", p.Positive()
	case "r":
		setPart(&c.z, p)
	case "x":
		c.by, c.z = "x", complex(real(c.z), p.Number())
	case "z":
		c.by, c.z = "x", p.Complex()
	case "lmh":
		c.by, c.z = "x", complex(real(c.z), p.Number()/1000*2*math.Pi*c.baseHz)
	case "z0", "z1", "z2":
		if setSequence(&c.sequence, &c.given, int(p.Name[1]-'0'), p.Complex()); p.Name == "z1" {
			c.by = "z1"
		}
	case "rmatrix", "xmatrix":
		p.Replace()
		c.by = "matrix"
	}
}

func (b *builder) addReactor(o *script.Object) {
	c, ratio := coil{by: "kvar", phases: 3, kv: 12.47, kvar: 100, baseHz: o.FrequencyHz}, b.frequencyRatio(o)
	for _, p := range o.All() {
		c.set(p)
	}
	if b.isCutOff(o, c.phases) {
		return
	}
	if b.noteDefault(o, "x", "kvar", "z", "lmh", "z1", "xmatrix"); c.delta && (c.by == "z1" || c.by == "matrix") {
		o.Failf("sequence values and matrices cannot be in delta")
	}
	switch c.by {
	case "z1":
		if c.sequence[2] != c.sequence[1] {
			o.Failf("a negative-sequence impedance other than z1 is not supported")
		} else if c.phases != 3 {
			o.Failf("OpenDSS misreads sequence values for fewer than three phases; give r and x")
		}
		b.addLump(o, wires.Sequence(c.phases, atRatio(c.sequence[1], ratio), atRatio(c.sequence[0], ratio)))
		return
	case "matrix":
		b.addLump(o, reactorMatrix(o, c.phases, ratio))
		return
	case "kvar":
		c.z = complex(real(c.z), ratedOhm(c.phases, c.delta, c.kv, c.kvar))
		b.rateBank(o, c.phases)
	}
	z := atRatio(c.z, ratio)
	if parallel := complex(o.Number("rp", 0), 0); parallel != 0 {
		z = z * parallel / (z + parallel)
	}
	if p, given := o.Last("parallel"); given && p.Bool() {
		p.Failf("OpenDSS heeds it only with matrices; give rp")
	}
	b.addLump(o, wires.Sequence(c.phases, z, z))
}

func reactorMatrix(o *script.Object, phases int, ratio float64) wires.Matrix {
	read := func(name string, unit complex128) wires.Matrix {
		p, given := o.Last(name)
		if !given {
			return wires.Sequence(phases, 0, 0)
		}
		values := p.Matrix(phases)
		return wires.Fill(phases, func(i, j int) complex128 { return complex(values[i][j], 0) * unit })
	}
	sum := func(a, b wires.Matrix) wires.Matrix {
		return wires.Fill(phases, func(i, j int) complex128 { return a[i][j] + b[i][j] })
	}
	r, x := read("rmatrix", 1), read("xmatrix", complex(0, ratio))
	if p, given := o.Last("parallel"); given && p.Bool() {
		return sum(r.Inverse(), x.Inverse()).Inverse()
	}
	return sum(r, x)
}
