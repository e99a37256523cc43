package opendss

import (
	"cmp"
	"math"
	"math/cmplx"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
)

// ungroundedOhm replaces the huge zero-sequence impedances that stand for no ground.
const ungroundedOhm = 1e9

func (b *builder) addSource(o *script.Object) {
	var t terminal
	if _, given := o.Last("bus1"); given || o.Name != "source" {
		t = b.bus1(o, 3, 3)
	} else {
		t = terminal{b.bus("sourcebus"), grid.ThreePhase()}
	}
	if p, given := o.Last("bus2"); given && !b.terminal(p, 3, 3).grounded() {
		p.Failf("a source in series, or with an ungrounded star point, is not supported")
	}
	if o.Int("phases", 3, maxWires) != 3 || !slices.Equal(t.nodes, grid.ThreePhase()) || !strings.HasPrefix(o.Word("sequence", "p"), "p") {
		o.Failf("only three-phase, positive-sequence sources on nodes 1, 2 and 3 are supported")
	}
	kv := o.Positive("basekv", 115)
	source := grid.Source{Name: b.Unique("source", o.Name), Bus: t.bus, KV: draft.Round(kv * o.Positive("pu", 1)), AngleDeg: o.Number("angle", 0)}

	var z1, z0 complex128
	last, given := o.Last("mvasc3", "mvasc1", "isc3", "isc1", "r1", "x1", "r0", "x0", "z1", "z0", "z2", "puz1", "puz0", "puz2")
	switch {
	case b.supplied.SourceMVA > 0:
		z1 = draft.Impedance(kv*kv/b.supplied.SourceMVA, cmp.Or(b.supplied.SourceXR, 10))
		z0 = z1 * complex(cmp.Or(b.supplied.SourceZ0Z1, 1), 0)
	case strings.HasPrefix(o.Word("model", ""), "i"): // ideal
		perUnit := complex(1e-6, 0.001)
		if p, given := o.Last("puzideal"); given {
			perUnit = p.Complex()
		}
		z1 = perUnit * complex(kv*kv/o.Positive("basemva", 100), 0)
		z0 = z1
	case !given:
		b.Note("no source strength is given, so OpenDSS's default of 2000 MVA applies (supply --source-mva)", o.String())
		fallthrough
	case last.Name == "mvasc3" || last.Name == "mvasc1":
		z1, z0 = fromFaultLevels(o, kv*kv/o.Positive("mvasc3", 2000), kv*kv/o.Positive("mvasc1", 2100))
	case last.Name == "isc3" || last.Name == "isc1":
		volts := kv * 1000 / math.Sqrt(3)
		z1, z0 = fromFaultLevels(o, volts/o.Positive("isc3", 10041), volts/o.Positive("isc1", 10543))
	default:
		z1, z0 = givenImpedances(o, kv*kv/o.Positive("basemva", 100))
	}
	if given && (z1 == 0 || !draft.Finite(z1, z0)) {
		last.Failf("its data give no impedance: the one-phase fault level must be under 1.5 times the three-phase; or supply --source-mva")
	}
	if cmplx.Abs(z0) > ungroundedOhm {
		z0 = ungroundedOhm
	}
	draft.SetImpedance(&source, z1, z0)
	b.Sources, b.sourceKV = append(b.Sources, source), append(b.sourceKV, kv)
}

// fromFaultLevels finds the sequence impedances that give |z1| and |2 z1 + z0| / 3.
func fromFaultLevels(o *script.Object, threePhaseOhm, onePhaseOhm float64) (z1, z0 complex128) {
	z1 = draft.Impedance(threePhaseOhm, o.Positive("x1r1", 4))
	direction := draft.Impedance(1, o.Number("x0r0", 3))
	along := 2 * z1 / direction
	size := math.Sqrt(9*onePhaseOhm*onePhaseOhm-imag(along)*imag(along)) - real(along)
	if size <= 0 {
		size = math.NaN()
	}
	return z1, direction * complex(size, 0)
}

func givenImpedances(o *script.Object, baseOhm float64) (z1, z0 complex128) {
	// What is not given stays as for the default source: 2000 and 2100 MVA at 115 kV.
	z1, z0 = complex(1.6038, 6.4151), complex(1.7960, 5.3881)
	zeroGiven := false
	for _, p := range o.Properties {
		scale := complex(1, 0)
		if p.Name[0] == 'p' {
			scale = complex(baseOhm, 0)
		}
		switch p.Name {
		case "r1", "x1":
			setPart(&z1, p)
		case "r0", "x0":
			setPart(&z0, p)
		case "z1", "puz1":
			if z1 = p.Complex() * scale; !zeroGiven {
				z0 = z1
			}
		case "z0", "puz0":
			z0, zeroGiven = p.Complex()*scale, true
		}
	}
	requireLikePositive(o, "z2", "z1")
	requireLikePositive(o, "puz2", "puz1")
	return z1, z0
}

func requireLikePositive(o *script.Object, negative, positive string) {
	if z2, given := o.Last(negative); given {
		if z1, given := o.Last(positive); !given || z1.Complex() != z2.Complex() {
			z2.Failf("a negative-sequence impedance other than %s is not supported", positive)
		}
	}
}

// setPart sets the resistance or the reactance, by the property's first letter.
func setPart(z *complex128, p script.Property) {
	if p.Name[0] == 'r' {
		*z = complex(p.Number(), imag(*z))
	} else {
		*z = complex(real(*z), p.Number())
	}
}
