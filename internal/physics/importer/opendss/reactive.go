package opendss

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
)

// lumpKm is the length given to a series reactor or capacitor.
const lumpKm = 0.001

func (b *builder) omega() float64 { return 2 * math.Pi * b.script.FrequencyHz }

// addLump adds a reactor or capacitor with the given ohms, in delta, in wye or in series.
func (b *builder) addLump(o *script.Object, ohms wires.Matrix) {
	phases := len(ohms)
	br := branch{construction: o.String(), z: ohms.Scaled(1 / lumpKm), lengthKm: lumpKm}
	if p, given := o.Last("conn"); given && isDelta(p) {
		c := b.connection(o)
		br.from.bus, br.to.bus = c.bus, c.bus
		for _, leg := range c.legs {
			br.from.nodes, br.to.nodes = append(br.from.nodes, leg[0]), append(br.to.nodes, leg[1])
		}
	} else {
		br.from, br.to = b.terminals(o, phases)
	}
	b.addBranch(o, br)
}

// ratedOhm is the reactance in each phase of a bank of the given kvar.
func ratedOhm(o *script.Object, phases int, kvar float64) float64 {
	p, given := o.Last("conn")
	kv := legKV(o.Positive("kv", 12.47), phases, given && isDelta(p))
	return kv * kv * 1000 * float64(phases) / kvar
}

func (b *builder) addReactor(o *script.Object) {
	phases := o.Int("phases", 3, 3)
	var z complex128
	for _, p := range o.Properties {
		switch p.Name {
		case "r", "x":
			setPart(&z, p)
		case "z":
			z = p.Complex()
		case "lmh":
			z = complex(real(z), p.Number()/1000*b.omega())
		case "rcurve", "lcurve":
			p.Failf("impedances that vary with frequency are not supported")
		}
	}
	switch by, _ := o.Last("kvar", "x", "z", "lmh", "z1", "rmatrix", "xmatrix"); by.Name {
	case "z1":
		requireLikePositive(o, "z2", "z1")
		z0 := by.Complex()
		if p, given := o.Last("z0"); given && phases > 1 {
			z0 = p.Complex()
		}
		b.addLump(o, wires.Sequence(phases, by.Complex(), z0))
		return
	case "rmatrix", "xmatrix":
		b.addLump(o, reactorMatrix(o, phases))
		return
	case "kvar", "":
		z = complex(real(z), ratedOhm(o, phases, o.Positive("kvar", 100)))
	}
	if parallel := complex(o.Number("rp", 0), 0); parallel != 0 {
		z = z * parallel / (z + parallel)
	}
	b.addLump(o, wires.Sequence(phases, z, z))
}

func reactorMatrix(o *script.Object, phases int) wires.Matrix {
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
	r, x := read("rmatrix", 1), read("xmatrix", 1i)
	if p, given := o.Last("parallel"); given && p.Bool() {
		return sum(r.Inverse(), x.Inverse()).Inverse()
	}
	return sum(r, x)
}

// step is one stage of a capacitor bank.
type step struct{ kvar, microfarads, r, x, harmonic, on float64 }

func capacitorSteps(o *script.Object) []step {
	steps := []step{{kvar: 1200, on: 1}}
	for _, p := range o.Properties {
		if p.Name == "numsteps" {
			count, first := p.Int(1, 100), steps[0]
			if len(steps) == 1 { // the bank is divided
				first.kvar, first.r, first.x = first.kvar/float64(count), first.r*float64(count), first.x*float64(count)
			}
			steps = slices.Repeat([]step{first}, count)
		}
		if !slices.Contains([]string{"kvar", "cuf", "r", "xl", "harm", "states"}, p.Name) {
			continue
		}
		values := p.Numbers()
		if p.Name == "kvar" && len(values) == 1 { // one rating is every step's
			values = slices.Repeat(values, len(steps))
		}
		for i := range min(len(values), len(steps)) {
			s := &steps[i]
			*map[string]*float64{"kvar": &s.kvar, "cuf": &s.microfarads, "r": &s.r, "xl": &s.x, "harm": &s.harmonic, "states": &s.on}[p.Name] = values[i]
		}
	}
	return steps
}

func (b *builder) addCapacitor(o *script.Object) {
	phases := o.Int("phases", 3, 3)
	by, _ := o.Last("kvar", "cuf", "cmatrix")
	if by.Name == "cmatrix" {
		values := by.Matrix(phases)
		b.addLump(o, wires.Fill(phases, func(i, j int) complex128 { return complex(0, values[i][j]*1e-6*b.omega()) }).Inverse())
		return
	}
	var siemens complex128
	for _, s := range capacitorSteps(o) {
		ohm := ratedOhm(o, phases, s.kvar)
		if by.Name == "cuf" {
			ohm = 1e6 / (b.omega() * s.microfarads)
		}
		if s.harmonic != 0 {
			s.x = ohm / (s.harmonic * s.harmonic)
		}
		if s.on != 0 && !math.IsInf(ohm, 0) {
			siemens += 1 / complex(s.r, s.x-ohm)
		}
	}
	if siemens != 0 {
		b.addLump(o, wires.Sequence(phases, 1/siemens, 1/siemens))
	}
}
