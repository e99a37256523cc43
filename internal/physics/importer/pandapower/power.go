package pandapower

import (
	"cmp"
	"math"
	"math/cmplx"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

const lacksInverterFactor = "inverter factor (k): supply --inverter-limit"

func (r row) power(p, q string) complex128 { return complex(r.numberOr(p, 0), r.numberOr(q, 0)) }

// drawBalanced adds a three-phase load. Like pandapower's, it passes no zero sequence.
func (b *builder) drawBalanced(r row, mva complex128) { b.draw(r, grid.Delta(), 1, mva) }

func (b *builder) draw(r row, legs []grid.Leg, legPU float64, mva complex128) {
	if kva := mva * complex(1000*r.numberOr("scaling", 1), 0); kva != 0 {
		bus := r.bus("bus")
		b.Loads = append(b.Loads, grid.Load{
			Name: b.Unique("load", r.title()), Bus: bus, Legs: legs,
			KW: draft.Round(real(kva)), KVAr: draft.Round(imag(kva)), LegKV: draft.Round(b.Buses[bus].KV * legPU),
		})
	}
}

func (b *builder) addLoad(r row) { b.drawBalanced(r, r.power("p_mw", "q_mvar")) }

func (b *builder) addWard(r row) {
	b.drawBalanced(r, r.power("ps_mw", "qs_mvar")+r.power("pz_mw", "qz_mvar"))
}

// eachPhase visits the legs of an unbalanced element that carry power, with their voltage per unit of the bus's.
func eachPhase(r row, visit func(leg grid.Leg, legPU float64, mva complex128)) {
	legs, legPU := grid.Wye(grid.Ground), 1/math.Sqrt(3)
	if r.text("type") == "delta" {
		legs, legPU = grid.Delta(), 1
	}
	for i, phase := range []string{"a", "b", "c"} {
		if mva := r.power("p_"+phase+"_mw", "q_"+phase+"_mvar"); mva != 0 {
			visit(legs[i], legPU, mva)
		}
	}
}

func (b *builder) addUnbalancedLoad(r row) {
	eachPhase(r, func(leg grid.Leg, legPU float64, mva complex128) { b.draw(r, []grid.Leg{leg}, legPU, mva) })
}

func (b *builder) addShunt(r row) {
	if r.flag("step_dependency_table", false) {
		r.failf("steps that follow a table are not supported")
	}
	bus := r.bus("bus")
	kv := r.numberOr("vn_kv", b.Buses[bus].KV)
	if mva := r.power("p_mw", "q_mvar") * complex(r.numberOr("step", 1), 0); mva != 0 {
		b.AddShunt(r.title(), bus, grid.Delta(), complex(3*kv*kv, 0)/cmplx.Conj(mva))
	}
}

// site returns a site at its nameplate rating, whatever its scaling.
func (b *builder) site(r row, kind grid.Kind) grid.Site {
	bus := r.bus("bus")
	mva := cmp.Or(r.numberOr("sn_mva", 0), max(cmplx.Abs(r.power("p_mw", "q_mvar")), r.numberOr("max_p_mw", 0)))
	return grid.Site{Name: r.title(), Kind: kind, Bus: bus, KV: b.Buses[bus].KV, KVA: draft.Round(1000 * mva)}
}

func (b *builder) keep(r row, site grid.Site) {
	if site.KVA <= 0 {
		b.Note("left out because they have no rating", r.String())
		return
	}
	if site.Kind != grid.Machine {
		site.LimitPU = r.need("k", b.supplied.InverterLimitPU, lacksInverterFactor)
	}
	b.AddSite(site)
}

func (b *builder) addStorage(r row) { b.keep(r, b.site(r, grid.Battery)) }

func (b *builder) addStaticGenerator(r row) {
	site := b.site(r, grid.Solar)
	switch kind := strings.ToLower(r.text("type")); {
	case r.text("generator_type") == "async":
		site = induction(r, site)
	case r.text("generator_type") == "async_doubly_fed":
		r.failf("doubly fed generators are not supported; make it a current source with a factor k")
	case kind == "motor":
		site = induction(r, site)
	case !r.flag("current_source", true):
		b.Note("left out because current_source is false", r.String())
		return
	case kind == "wp" || kind == "wt" || strings.Contains(kind, "wind"):
		site.Kind = grid.Wind
	}
	b.keep(r, site)
}

// induction makes a site a machine behind its locked-rotor impedance.
func induction(r row, site grid.Site) grid.Site {
	z := draft.Impedance(1/cmp.Or(r.numberOr("lrc_pu", 0), r.numberOr("k", 0)), 1/r.numberOr("rx", 0.1))
	if !draft.Finite(z) {
		z = complex(0, r.need("lrc_pu", r.builder.supplied.MachineXPU, "locked-rotor current (lrc_pu): supply its inverse with --machine-reactance"))
	}
	site.Kind, site.RPU, site.XPU = grid.Machine, draft.Round(real(z)), draft.Round(imag(z))
	return site
}

func (b *builder) addMotor(r row) {
	site := b.site(r, grid.Machine)
	factor := r.numberOr("cos_phi_n", r.numberOr("cos_phi", 1)) * r.numberOr("efficiency_n_percent", r.numberOr("efficiency_percent", 100)) / 100
	site.KVA, site.KV = draft.Round(1000*r.number("pn_mech_mw")/factor), r.numberOr("vn_kv", site.KV)
	b.keep(r, induction(r, site))
	b.drawBalanced(r, cmplx.Rect(site.KVA/1000*r.numberOr("loading_percent", 100)/100, math.Acos(min(r.numberOr("cos_phi", 1), 1))))
}

func (b *builder) addGenerator(r row) {
	site := b.site(r, grid.Machine)
	site.KV = r.numberOr("vn_kv", site.KV)
	site.XPU = r.need("xdss_pu", b.supplied.MachineXPU, "subtransient reactance (xdss_pu): supply --machine-reactance")
	site.RPU = draft.Round(r.numberOr("rdss_ohm", 0) * site.KVA / 1000 / (site.KV * site.KV))
	b.keep(r, site)
}

func (b *builder) addUnbalancedGenerator(r row) {
	eachPhase(r, func(leg grid.Leg, legPU float64, mva complex128) {
		site := b.site(r, grid.Solar)
		site.Leg, site.KV, site.KVA = &leg, draft.Round(site.KV*legPU), draft.Round(1000*cmplx.Abs(mva))
		b.keep(r, site)
	})
}
