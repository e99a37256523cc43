package pandapower

import (
	"cmp"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// idealMVA stands for any greater strength, which the solver could not tell from it.
const idealMVA = 1e7

// strength is one of an external grid's two cases.
type strength struct {
	mva, rx, x0x, r0x0 float64
	zeroStated         bool
}

func (s strength) impedances(kv float64) (z1, z0 complex128) {
	z1 = draft.Impedance(kv*kv/min(s.mva, idealMVA), 1/s.rx)
	r0x0 := s.r0x0
	if r0x0 < 0 {
		r0x0 = real(z1) / imag(z1)
	}
	return z1, complex(r0x0, 1) * complex(imag(z1)*s.x0x, 0)
}

// at gives its impedances at the strength that the user supplies, if any. Nothing says whether a stated ratio is the
// network's or a neutral reactor's, so the two readings give the least and the most Z0. A resistor is never the network's.
func (s strength) at(kv, mva float64) (z1, least0, most0 complex128) {
	earthing := draft.Earthing(s.impedances(kv))
	same := mva == 0 || mva == s.mva
	s.mva = cmp.Or(mva, s.mva)
	z1, z0 := s.impedances(kv)
	if same || earthing == 0 || !s.zeroStated {
		return z1, z0, z0
	}
	kept, scaled := z1+earthing, complex(min(real(z0), real(z1)*s.x0x), imag(z0))
	return z1, complex(real(kept), min(imag(kept), imag(scaled))), complex(max(real(kept), real(scaled)), max(imag(kept), imag(scaled)))
}

// readStrength reads the columns of a case over those of another.
func readStrength(r row, which string, s strength) strength {
	s.mva, s.rx = r.positiveOr("s_sc_"+which+"_mva", s.mva), r.size("rx_"+which, s.rx)
	s.zeroStated = s.zeroStated || r.has("x0x_"+which) || r.has("r0x0_"+which)
	if s.x0x = r.positiveOr("x0x_"+which, s.x0x); r.has("r0x0_" + which) {
		s.r0x0 = r.size("r0x0_"+which, 0)
	}
	return s
}

// An `ext_grid` is a source, whose `_min` columns give its outage case. A strength above 10 million MVA counts as that. Sources in
// parallel are turned into phase, in steps of 30 degrees.
//
//reference:pandapower What is read
func (b *builder) addSource(r row) {
	if b.supplied.SourceMVA != 0 {
		r.supersede("s_sc_max_mva", "s_sc_min_mva")
	}
	if b.supplied.SourceXR == 0 && !r.has("rx_max") {
		b.Note("sources with no rx_max have an X/R of 10 (supply --source-xr)", r.String())
	}
	if b.supplied.SourceZ0Z1 == 0 && !r.has("x0x_max") {
		b.Note("sources with no x0x_max have the same impedance in zero sequence (supply --source-z0z1)", r.String())
	}
	b.Applies(draft.SourceMVA, r.String())
	if !r.has("rx_max") {
		b.Applies(draft.SourceXR, r.String())
	}
	if !r.has("x0x_max") {
		b.Applies(draft.SourceZ0Z1, r.String())
	} else if !r.has("r0x0_max") {
		b.Note("sources with no r0x0_max have the same X/R in zero sequence", r.String())
	}
	const likePositiveSequence = -1
	mva := r.supply("s_sc_max_mva", draft.SourceMVA, b.supplied.SourceMVA, "source strength (s_sc_max_mva): supply --source-mva")
	most := readStrength(r, "max", strength{mva: mva, rx: 1 / cmp.Or(b.supplied.SourceXR, 10), x0x: cmp.Or(b.supplied.SourceZ0Z1, 1), r0x0: likePositiveSequence})
	least := readStrength(r, "min", most)
	if r.has("s_sc_max_mva") && least.mva > most.mva && b.supplied.SourceMVA == 0 {
		r.failf("s_sc_min_mva is above s_sc_max_mva")
	}
	bus := r.bus("bus")
	kv, perUnit := b.Buses[bus].KV, r.positiveOr("vm_pu", 1)
	if perUnit < 0.5 || perUnit > 1.5 {
		r.failf("vm_pu must be from 0.5 to 1.5, not %g", perUnit)
	}
	source := grid.Source{Name: b.Unique("source", r.title()), Bus: bus, KV: draft.Round(kv * perUnit), AngleDeg: r.numberOr("va_degree", 0)}
	z1, z0, _ := most.at(kv, b.supplied.SourceMVA)
	weakest := b.supplied.SourceMVA
	if r.has("s_sc_min_mva") && !r.has("s_sc_max_mva") { // the flag then only fills a gap
		weakest = min(weakest, least.mva)
	}
	if weak1, _, weak0 := least.at(kv, weakest); weak1 != z1 || weak0 != z0 {
		draft.SetImpedance(&source, weak1, weak0)
		source.Outage = &grid.Sequences{R1Ohm: source.R1Ohm, X1Ohm: source.X1Ohm, R0Ohm: source.R0Ohm, X0Ohm: source.X0Ohm}
	}
	draft.SetImpedance(&source, z1, z0)
	b.Sources = append(b.Sources, source)
}

// supersede empties cells that one of the user's flags replaces, if they hold no strength.
func (r row) supersede(columns ...string) {
	for _, column := range columns {
		if i, ok := r.columns[column]; ok && r.numberOr(column, 0) <= 0 {
			r.cells[i] = nil
		}
	}
}
