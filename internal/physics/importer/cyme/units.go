package cyme

import "slices"

// units are those of one file, each in metres.
type units struct {
	// span is that of a line's length, and of a wire's place on its pole.
	span float64
	// gauge is that of a wire's diameter and its GMR.
	gauge float64
	// rated is the length for which ohms and siemens are given.
	rated float64
}

// Each file says whether it is `[SI]` or `[IMPERIAL]`. Lengths and places on a pole are then in metres or feet, a wire's diameter and
// GMR in centimetres or inches, and impedances for a kilometre or a mile.
//
//reference:cyme What is read
var (
	metric   = units{span: 1, gauge: 0.01, rated: 1000}
	imperial = units{span: 0.3048, gauge: 0.0254, rated: 1609.344}
)

// perKm turns a value for the row's rated length into one for a kilometre.
func (r *row) perKm() complex128 { return complex(1000/r.units.rated, 0) }

// An imperial export is refused if its values suit other units: if a wire's GMR is under a twentieth of its diameter, as one in feet
// would be, or if no overhead line has 0.25 ohm of reactance, as none has in 1,000 feet.
//
//reference:cyme What is refused
func (b *builder) checkImperial() {
	const leastGMRShare, leastOhmPerMile = 0.05, 0.25
	isUsed := func(r *row) bool { return r.used && r.units == imperial }
	for _, wire := range b.tables["CONDUCTOR"] {
		if isUsed(wire) && wire.number("GMR") < leastGMRShare*wire.number("Diameter") {
			wire.failf("GMR", "it is too small to be in inches, as its diameter is; export in SI units")
		}
	}
	overhead := slices.DeleteFunc(slices.Clone(b.tables["LINE"]), func(r *row) bool { return !isUsed(r) || r.number("X1") == 0 })
	if len(overhead) > 0 && !slices.ContainsFunc(overhead, func(r *row) bool { return r.number("X1") >= leastOhmPerMile }) {
		overhead[0].failf("X1", "no overhead line has enough reactance for a mile; export in SI units")
	}
	if _, isImperial := b.tables["IMPERIAL"]; isImperial {
		b.Notes = append(b.Notes, "imperial units are taken to be feet, inches for a wire's diameter and GMR, and ohms per mile")
	}
}
