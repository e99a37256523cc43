package pandapower

import (
	"math"
	"math/cmplx"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

func (r row) power(p, q string) complex128 { return complex(r.peak(p, 0), r.peak(q, 0)) }

// drawBalanced adds a three-phase load. Like pandapower's, it passes no zero sequence.
func (b *builder) drawBalanced(r row, mva complex128) { b.draw(r, grid.Delta(), 1, mva) }

func (b *builder) draw(r row, legs []grid.Leg, legPU float64, mva complex128) {
	bus := r.bus("bus")
	if kva := mva * complex(1000*r.scaling(), 0); kva != 0 {
		b.Loads = append(b.Loads, grid.Load{
			Name: b.Unique("load", r.title()), Bus: bus, Legs: legs,
			KW: draft.Round(real(kva)), KVAr: draft.Round(imag(kva)), LegKV: draft.Round(b.Buses[bus].KV * legPU),
		})
		if load := &b.Loads[len(b.Loads)-1]; len(legs) == 1 && b.timed[[2]string{r.name, r.index}] {
			load.Profile = load.Name
		}
	}
}

func (b *builder) addLoad(r row) {
	mva := r.power("p_mw", "q_mvar")
	if r.flag("controllable", false) { // a dispatch may take it to its limits
		mva = complex(max(real(mva), r.numberOr("max_p_mw", 0)), further(imag(mva), r.numberOr("max_q_mvar", 0)))
	}
	if real(mva) < 0 {
		b.LeaveOut("as negative loads feed no fault (make a generator an sgen)", "the infeed of "+r.String())
	}
	b.drawBalanced(r, mva)
}

func (b *builder) addWard(r row) {
	b.drawBalanced(r, r.power("ps_mw", "qs_mvar")+r.power("pz_mw", "qz_mvar"))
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
	eachPhase(r, func(_ string, leg grid.Leg, legPU float64, mva complex128) { b.draw(r, []grid.Leg{leg}, legPU, mva) })
}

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
