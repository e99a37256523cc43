package pandapower

import (
	"cmp"
	"math"
	"math/cmplx"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// site returns a site at its nameplate rating, or at the most that it gives if that is more.
func (b *builder) site(r row, kind grid.Kind) grid.Site {
	bus, output := r.bus("bus"), cmplx.Abs(r.power("p_mw", "q_mvar"))
	dispatched := max(math.Abs(r.dispatched("max_p_mw")), math.Abs(r.dispatched("min_p_mw")))
	mva := cmp.Or(r.size("sn_mva", 0), max(output, r.numberOr("max_p_mw", 0), dispatched))
	if r.size("sn_mva", 0) == 0 && mva > 0 {
		b.Note("sites with no sn_mva are rated at their output", r.String())
	}
	const wrongUnit = 100
	switch given := max(math.Abs(r.peak("p_mw")*r.scaling()), math.Abs(r.peak("q_mvar")*r.scaling()), dispatched); {
	case given > wrongUnit*mva:
		r.failf("it gives %g MW, which is far above its sn_mva of %g", given, mva)
	case given > mva:
		b.Note("sites that give more than their sn_mva are rated at their output", r.String())
		mva = given
	}
	return grid.Site{Name: r.title(), Kind: kind, Bus: bus, KV: b.Buses[bus].KV, KVA: draft.Round(1000 * mva)}
}

func (b *builder) keep(r row, site grid.Site) {
	switch {
	case site.KVA > 0:
		b.AddSite(site)
		b.Sites[len(b.Sites)-1].Support = site.Support
	case r.has("sn_mva"):
		b.Note("left out because their rating is zero", r.String())
	default:
		r.lacks("a rating (sn_mva)")
	}
}

// An `sgen`, an `asymmetric_sgen` or a `storage` is an inverter that gives `k` times its rating. With `current_source` false, it
// gives only its output.
//
//reference:pandapower What is read
func (b *builder) inverter(r row, site grid.Site) grid.Site {
	r.moot("rx", "kappa", "max_ik_ka", "lrc_pu") // of machines, and of peak currents
	if site.Support = r.flag("current_source", true); !site.Support {
		b.Note("with current_source false, sites feed a fault only with their output", r.String())
		site.LimitPU = r.positiveOr("k", 1)
		return site
	}
	if angle := r.numberOr("current_angle_degree", -90); math.Abs(angle+90) > 15 {
		r.failf("current_angle_degree is %g, and only reactive fault current, at about -90, is supported", angle)
	}
	site.LimitPU = r.supply("k", draft.InverterLimit, b.supplied.InverterLimitPU, "inverter factor (k): supply --inverter-limit")
	return site
}

func (b *builder) addStorage(r row) { b.keep(r, b.inverter(r, b.site(r, grid.Battery))) }

func (b *builder) addStaticGenerator(r row) {
	site := b.site(r, grid.Solar)
	switch kind, model := strings.ToLower(r.text("type")), r.text("generator_type"); {
	case model == "async_doubly_fed":
		site = doublyFed(r, site)
	case model == "async", kind == "motor":
		r.moot("current_source", "kappa", "max_ik_ka")
		if site = induction(r, site); kind == "motor" || r.least("p_mw") < 0 {
			b.drawAsMotor(r, site, complex(max(math.Abs(r.peak("p_mw")*r.scaling()), -r.least("p_mw")), math.Abs(r.peak("q_mvar")*r.scaling())))
			b.keep(r, site)
			return
		}
	case model != "" && model != "current_source":
		r.failf("generator_type %.40q is not current_source, async or async_doubly_fed", model)
	case kind == "wp" || kind == "wt" || strings.Contains(kind, "wind"):
		site.Kind = grid.Wind
		fallthrough
	default:
		site = b.inverter(r, site)
	}
	b.keep(r, site)
	b.drawBalanced(r, r.drawn("p_mw", "q_mvar"))
}

// drawn is what a generator takes from the grid, if its active or its reactive power goes below zero.
// A limit for a dispatch may be a mere placeholder, and counts only up to the rating.
//
// A generator whose active or reactive power goes below zero is a load as well. If it is `controllable`, both the site and the load
// count its `min_p_mw` and `max_p_mw`, and its `min_q_mvar` up to its rating.
//
//reference:pandapower What is read
func (r row) drawn(p, q string) complex128 {
	absorbed := -r.least(q)
	if rated := r.size("sn_mva", 0); rated > 0 {
		absorbed = min(absorbed, max(rated, math.Abs(r.peak(q)*r.scaling())))
	}
	return complex(-r.least(p), absorbed)
}

func behind(r row, site grid.Site, perUnit float64) grid.Site {
	if !r.has("rx") {
		r.builder.Note("induction machines with no rx have an X/R of 10", r.String())
	}
	z := draft.Impedance(perUnit, 1/r.size("rx", 0.1))
	site.RPU, site.XPU = draft.Round(real(z)), draft.Round(imag(z))
	return site
}

// doublyFed makes a site type-3 wind, behind the impedance that IEC 60909 derives from its peak current.
//
// An `sgen` of type `async_doubly_fed` is type-3 wind, behind the impedance that follows from `max_ik_ka` and `kappa`.
//
//reference:pandapower What is read
func doublyFed(r row, site grid.Site) grid.Site {
	r.moot("current_source", "k", "lrc_pu")
	ohm := math.Sqrt2 * r.positive("kappa") * site.KV / (math.Sqrt(3) * r.positive("max_ik_ka"))
	site.Kind = grid.Wind
	return behind(r, site, ohm*site.KVA/1000/(site.KV*site.KV))
}

// induction makes a site a machine behind its locked-rotor impedance.
//
// An `sgen` of type `async`, or a `motor`, is a machine behind `1 / lrc_pu`. A motor is also a load, which starts at `lrc_pu`.
//
//reference:pandapower What is read
func induction(r row, site grid.Site) grid.Site {
	site.Kind = grid.Machine
	if current := cmp.Or(r.size("lrc_pu", 0), r.size("k", 0)); current > 0 {
		return behind(r, site, 1/current)
	}
	site.XPU = r.supply("lrc_pu", draft.MachineReactance, r.builder.supplied.MachineXPU, "locked-rotor current (lrc_pu): supply its inverse with --machine-reactance")
	site.RPU = draft.Round(site.XPU * r.size("rx", 0))
	return site
}

func (b *builder) addMotor(r row) {
	share := func(column string, whole, otherwise float64) float64 {
		value := r.positiveOr(column, otherwise*whole)
		if value > whole {
			r.failf("%s must not be above %g", column, whole)
		}
		return min(value/whole, 1)
	}
	if !r.has("cos_phi") || !r.has("efficiency_percent") {
		b.Note("motors with no cos_phi or no efficiency_percent have a factor of 1 for it", r.String())
	}
	cosPhi, efficiency, shaftMW := share("cos_phi", 1, 1), share("efficiency_percent", 100, 1), r.positive("pn_mech_mw")
	site := b.site(r, grid.Machine)
	site.KVA = draft.Round(1000 * shaftMW / share("cos_phi_n", 1, cosPhi) / share("efficiency_n_percent", 100, efficiency))
	site.KV = r.ratedOrBus("vn_kv", site.Bus)
	site = induction(r, site)
	b.keep(r, site)
	b.drawAsMotor(r, site, cmplx.Rect(shaftMW/efficiency/cosPhi*r.size("loading_percent", 100)/100*r.scaling(), math.Acos(cosPhi)))
}

// drawAsMotor adds the load of an induction machine. It starts behind the impedance with which it feeds a fault, however lightly it then runs.
func (b *builder) drawAsMotor(r row, site grid.Site, mva complex128) {
	kva, kv := mva*1000, b.Buses[site.Bus].KV
	b.Loads = append(b.Loads, grid.Load{
		Name: b.Unique("load", r.title()), Bus: site.Bus, Legs: grid.Delta(), KW: draft.Round(real(kva)), KVAr: draft.Round(imag(kva)), LegKV: kv,
		StartKVA: draft.Round(site.KVA / math.Hypot(site.RPU, site.XPU) * kv * kv / (site.KV * site.KV)),
	})
}

// A `gen` is a machine behind `xdss_pu`.
//
//reference:pandapower What is read
func (b *builder) addGenerator(r row) {
	site := b.site(r, grid.Machine)
	site.KV = r.ratedOrBus("vn_kv", site.Bus)
	site.XPU = r.supply("xdss_pu", draft.MachineReactance, b.supplied.MachineXPU, "subtransient reactance (xdss_pu): supply --machine-reactance")
	site.RPU = draft.Round(cmp.Or(r.size("rdss_ohm", 0)*site.KVA/1000/(site.KV*site.KV), r.size("rdss_pu", 0)))
	b.keep(r, site)
	b.drawBalanced(r, r.drawn("p_mw", "q_mvar"))
}

// addUnbalancedGenerator makes a site of each phase. The whole's rating is shared as the output is.
func (b *builder) addUnbalancedGenerator(r row) {
	whole, total := b.inverter(r, b.site(r, grid.Solar)), 0.0
	eachPhase(r, func(_ string, _ grid.Leg, _ float64, mva complex128) { total += cmplx.Abs(mva) })
	sites := len(b.Sites)
	eachPhase(r, func(phase string, leg grid.Leg, legPU float64, mva complex128) {
		b.draw(r, []grid.Leg{leg}, legPU, r.drawn("p_"+phase+"_mw", "q_"+phase+"_mvar"))
		site, share := whole, 1.0/3
		if total > 0 {
			share = cmplx.Abs(mva) / total
		}
		site.Leg, site.KV = &leg, draft.Round(site.KV*legPU)
		if site.KVA = draft.Round(cmp.Or(1000*r.size("sn_"+phase+"_mva", 0), whole.KVA*share, 1000*cmplx.Abs(mva))); site.KVA > 0 {
			site.KVA = max(site.KVA, draft.Round(1000*math.Abs(real(mva)*r.scaling())), draft.Round(1000*math.Abs(imag(mva)*r.scaling())))
			b.keep(r, site)
		}
	})
	if len(b.Sites) == sites {
		b.keep(r, whole)
	}
	b.JoinLegs(sites)
}
