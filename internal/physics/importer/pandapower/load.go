package pandapower

import (
	"math"
	"math/cmplx"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

func (r row) power(p, q string) complex128 { return complex(r.peak(p), r.peak(q)) }

// drawBalanced adds a three-phase load. Like pandapower's, it passes no zero sequence.
func (b *builder) drawBalanced(r row, mva complex128) { b.draw(r, grid.Delta(), 1, mva) }

func (b *builder) draw(r row, legs []grid.Leg, legPU float64, mva complex128) {
	bus := r.bus("bus")
	if kva, rated := mva*1000, r.connectedKVA(legs); kva != 0 || rated > 0 {
		b.Loads = append(b.Loads, grid.Load{
			Name: b.Unique("load", r.title()), Bus: bus, Legs: legs, ConnectedKVA: rated,
			KW: draft.Round(real(kva)), KVAr: draft.Round(imag(kva)), LegKV: draft.Round(b.Buses[bus].KV * legPU),
		})
		if load := &b.Loads[len(b.Loads)-1]; len(legs) == 1 && r.keepsHours() {
			load.Profile = load.Name
		}
	}
}

// A load's `sn_mva` is its `connected_kva`.
//
//reference:pandapower What is read
func (r row) connectedKVA(legs []grid.Leg) float64 {
	if !strings.HasSuffix(r.name, "load") {
		return 0
	}
	mva := r.numberOr("sn_mva", 0)
	if len(legs) == 1 {
		mva = max(mva/3, r.numberOr("sn_"+"abc"[legs[0][0]-grid.A:][:1]+"_mva", 0))
	}
	return draft.Round(1000 * max(mva, 0))
}

// A `load`, an `asymmetric_load` or a `ward` is a constant impedance at its scaled peak. If it is `controllable`, that covers
// `max_p_mw` and `max_q_mvar`, which are not scaled. Where a dispatch or a series takes it below zero, it is a site or a `switched`
// capacitor as well. Only an `asymmetric_load` can pass zero sequence.
//
//reference:pandapower What is read
func (b *builder) addLoad(r row) {
	if !r.has("p_mw") && r.seriesOf("p_mw") == nil {
		b.LeaveOut("as its p_mw is no number", "the active power of "+r.String())
	}
	b.drawBalanced(r, b.demand(r, nil, 1, "p_mw", "q_mvar"))
}

// demand is the most that a load draws, on one leg or on all. What it gives at other times would hide other loads if it were netted,
// so that becomes a site and a switched capacitor.
func (b *builder) demand(r row, leg *grid.Leg, legPU float64, p, q string) complex128 {
	bus, mw, mvar := r.bus("bus"), r.numberOr(p, 0)*r.scaling(), r.numberOr(q, 0)*r.scaling()
	kv, legs := b.Buses[bus].KV*legPU, grid.Delta()
	if leg != nil {
		legs = []grid.Leg{*leg}
	}
	active, reactive := r.reach(p), r.reach(q)
	b.leastShare = min(b.leastShare, active.leastShare(), reactive.leastShare())
	if r.varies(p) {
		mw = max(0, active.high)
		if kva := draft.Round(-1000 * active.low); kva > 0 {
			b.Note("loads that can go below zero are sites as well", r.String())
			b.AddSite(grid.Site{Name: r.title(), Kind: grid.Solar, Bus: bus, Leg: leg, KV: draft.Round(kv), KVA: kva, LimitPU: 1})
		}
	} else if mw < 0 {
		b.LeaveOut("as negative loads feed no fault (make a generator an sgen)", "the infeed of "+r.String())
	}
	if r.varies(q) {
		mvar = max(0, reactive.high)
		if leading, first := reactive.low, len(b.Shunts); leading < 0 {
			b.AddShunt(r.title(), bus, legs, complex(0, float64(len(legs))*kv*kv/leading))
			for i := first; i < len(b.Shunts); i++ {
				b.Shunts[i].Switched = true
			}
		}
	}
	return complex(mw, mvar)
}

func (b *builder) addWard(r row) {
	b.drawBalanced(r, b.demand(r, nil, 1, "ps_mw", "qs_mvar")+b.demand(r, nil, 1, "pz_mw", "qz_mvar"))
}

// eachPhase visits the legs of an unbalanced element with their voltage per unit of the bus's.
func eachPhase(r row, visit func(phase string, leg grid.Leg, legPU float64, mva complex128)) {
	legs, legPU := grid.Wye(grid.Ground), 1/math.Sqrt(3)
	switch kind := strings.ToLower(r.text("type")); {
	case kind == "delta":
		legs, legPU = grid.Delta(), 1
	case kind != "" && kind != "wye" && r.name == "asymmetric_load":
		r.failf("type must be wye or delta, not %.40q", kind)
	}
	for i, phase := range []string{"a", "b", "c"} {
		visit(phase, legs[i], legPU, r.power("p_"+phase+"_mw", "q_"+phase+"_mvar"))
	}
}

func (b *builder) addUnbalancedLoad(r row) {
	eachPhase(r, func(phase string, leg grid.Leg, legPU float64, _ complex128) {
		b.draw(r, []grid.Leg{leg}, legPU, b.demand(r, &leg, legPU, "p_"+phase+"_mw", "q_"+phase+"_mvar"))
	})
}

// A `shunt` is a constant impedance. With several steps, or with one that is out, it is `switched`.
//
//reference:pandapower What is read
func (b *builder) addShunt(r row) {
	if r.flag("step_dependency_table", false) {
		r.failf("steps that follow a table are not supported")
	}
	bus := r.bus("bus")
	kv := r.ratedOrBus("vn_kv", bus)
	// One with several steps can be on any of them, so those that are out are kept too.
	mva, in, most := r.power("p_mw", "q_mvar"), r.size("step", 1), r.size("max_step", 1)
	for i, steps := range [...]float64{in, most - in} {
		if first := len(b.Shunts); mva != 0 && steps > 0 {
			b.AddShunt(r.title(), bus, grid.Delta(), complex(3*kv*kv/steps, 0)/cmplx.Conj(mva))
			for j := first; j < len(b.Shunts); j++ {
				b.Shunts[j].Switched, b.Shunts[j].Open = most > 1 || in < most, i == 1
			}
		}
	}
}
