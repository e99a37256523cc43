package cim

import (
	"cmp"
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// core is a transformer's magnetising admittance in both sequences, per unit.
type core struct {
	y1, y0 complex128
	// statesZero is set if the file gives the zero sequence, even as 0.
	statesZero bool
}

// readCore adds up what the ends give. Exporters differ in the sign of a susceptance.
func readCore(t *grid.Transformer, ends []end) (c core) {
	inductive := func(y complex128) complex128 { return complex(real(y), -math.Abs(imag(y))) }
	for _, e := range ends {
		base := complex(1000*e.kv*e.kv/t.KVA, 0)
		y1, y0, statesZero := e.rating.pair("g", "b")*base, e.rating.pair("g0", "b0")*base, e.rating.has("b0")
		if own := e.rating.optional("TransformerCoreAdmittance"); own != nil {
			y1, y0, statesZero = own.pair("g", "b")*base, cmp.Or(own.pair("g0", "b0")*base, y0), statesZero || own.has("b0")
		}
		if test := e.rating.optional("NoLoadTest"); test != nil {
			tested := func(loss, current string) complex128 {
				g := test.numberOr(loss, 0) / t.KVA
				size := test.numberOr(current, 0) / 100 * cmp.Or(test.numberOr("basePower", 0)/1000, t.KVA) / t.KVA
				return complex(g, math.Sqrt(max(0, size*size-g*g)))
			}
			y1, y0, statesZero = tested("loss", "excitingCurrent"), tested("lossZero", "excitingCurrentZero"), test.has("excitingCurrentZero")
		}
		c = core{c.y1 + inductive(y1), c.y0 + inductive(y0), c.statesZero || statesZero}
	}
	return c
}

// hasOwnZero says whether the core passes more zero sequence than three separate units would, as one of three legs does.
func (c core) hasOwnZero() bool {
	const rounding = 1e-3
	return cmplx.Abs(c.y0) > (1+rounding)*cmplx.Abs(c.y1)
}

// addCore puts the magnetising branch on the second winding.
func (b *builder) addCore(t *grid.Transformer, c core) {
	if second := t.Windings[1]; c.y1 != 0 {
		baseOhm := 1000 * second.CoilKV * second.CoilKV * float64(len(second.Legs)) / t.KVA
		b.AddShunt(t.Name+".core", second.Bus, second.Legs, complex(baseOhm, 0)/c.y1)
	}
}

// setZeroSequence takes the leakage in both sequences, in percent. The zero sequence's is 0 if the file has none of its own.
//
// A bank of two windings may have a zero-sequence impedance of its own. If neither is a delta, its core's zero sequence lies between
// the halves of that impedance. A bank of three windings with either is refused.
//
//reference:cim What is read
func (b *builder) setZeroSequence(o *object, t *grid.Transformer, ends []end, z1, z0 complex128, c core) {
	if ends[0].kind == singlePhase || !slices.ContainsFunc(ends, func(e end) bool { return e.isGrounded }) {
		return
	}
	hasDelta := slices.ContainsFunc(ends, func(e end) bool { return e.kind == delta })
	hasFloating := slices.ContainsFunc(ends, func(e end) bool { return e.kind != delta && !e.isGrounded })
	if !hasDelta && !c.statesZero {
		b.Note("these banks have no delta, and the file has no zero sequence for their cores, so they are taken to be as three separate units", t.Name)
	}
	neutrals := [2]complex128{ends[0].percent(t, ends[0].neutralOhm), ends[1].percent(t, ends[1].neutralOhm)}
	switch usesCore := !hasDelta && c.hasOwnZero(); {
	case z0 == 0 && !usesCore:
	case len(ends) == 3 || (hasFloating && !usesCore):
		o.failf("a zero sequence of its own is supported only for two windings, and beside a floating wye it needs the core's b0")
	case usesCore:
		draft.SetZeroSequence(t, cmp.Or(z0, z1), neutrals)
		t.ZeroGround = draft.Arm(100 / c.y0)
		for i, e := range ends {
			if !e.isGrounded {
				t.Windings[i].Zero = nil
			}
		}
	default:
		draft.SetZeroSequence(t, z0, neutrals)
	}
}
