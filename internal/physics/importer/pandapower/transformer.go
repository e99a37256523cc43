package pandapower

import (
	"cmp"
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// bank is a transformer. Its impedances are in percent on its rating.
type bank struct {
	mva      float64
	switches []row
	sides    []side
	// arms are the positive-sequence star, and ground the branch from the centre of the zero-sequence one.
	arms   []complex128
	ground *complex128
	// plain is set if the zero sequence is that of the legs.
	plain bool
}

// ohms is one percent at a winding.
func (k *bank) ohms(s side) complex128 { return complex(s.kv*s.kv/k.mva/100, 0) }

// percent returns a short-circuit impedance from its size and its real part.
func percent(r row, size, resistive string) complex128 {
	z, re := r.positive(size), r.size(resistive, 0)
	if re >= z {
		r.failf("%s must be less than %s", resistive, size)
		return 1i
	}
	return complex(re, math.Sqrt(z*z-re*re))
}

// sequences returns a test's impedance in both sequences. As in pandapower, zero stands for the positive one's value.
//
// Z0 is `vk0_percent`, or `vk_percent` if that is empty or 0. As in pandapower, the core's impedance is `mag0_percent` of Z0 in
// files from version 3.4 on, and that many times Z0 in older ones.
//
//reference:pandapower Zero sequence of transformers
func sequences(r row, test string) (z1, z0 complex128) {
	z1 = percent(r, "vk"+test+"_percent", "vkr"+test+"_percent")
	size, resistive := "vk0"+test+"_percent", "vkr0"+test+"_percent"
	if r.numberOr(size, 0) == 0 {
		r.builder.Note("as in pandapower, transformers with no vk0 have the same impedance in zero sequence", r.String())
		size = "vk" + test + "_percent"
	}
	if r.numberOr(resistive, 0) == 0 {
		resistive = "vkr" + test + "_percent"
	}
	return z1, percent(r, size, resistive)
}

// A `trafo` or a `trafo3w` is a bank on its present tap, with its magnetising branch. A tap changer with no `tap_neutral` does
// nothing. A `trafo3w` may have its tap changer at its star point, and works on if one of its buses is out of service.
//
//reference:pandapower What is read
func (b *builder) addTransformer(r row) {
	k := &bank{switches: b.switches[switchKey(r)]}
	k.sides = b.sides(r, "hv", "lv")
	if k.sides == nil {
		return
	}
	z1, z0 := sequences(r, "")
	k.mva, k.arms = r.positive("sn_mva")*r.parallel(), []complex128{z1 / 2, z1 / 2}
	b.zeroSequence(r, k, z0)
	k.plain = k.plain && z0 == z1
	b.addBank(r, k, r.parallel())
}

// zeroSequence gives a two-winding bank the network that pandapower's fault study has for its vector group.
//
// `Dyn` and `YNd` have Z0 to ground. `Yyn` and `YNy` have Z0 and the core in series, to ground. `YNyn` has Z0 between the sides,
// split by `si0_hv_partial`, and the core from there to ground. `rn_ohm` and `xn_ohm` are in the neutral of the grounded side. If
// both are grounded, that is a zigzag's, or else the low side's, or the high side's of a `power_station_unit`. Each row has a star
// point of its own.
//
//reference:pandapower Zero sequence of transformers
func (b *builder) zeroSequence(r row, k *bank, z0 complex128) {
	hv, lv := &k.sides[0], &k.sides[1]
	var core *complex128
	ratio, angle, hvShare := r.size("mag0_percent", 0)*cmp.Or(b.coreUnit, 1), 1/r.size("mag0_rx", 0), r.size("si0_hv_partial", 0.9)
	if r.has("mag0_percent") && b.coreUnit == 0 {
		b.Note("the net has no version, so mag0_percent is taken for a ratio, as before pandapower 3.4", r.String())
	}
	if r.has("mag0_percent") {
		core = new(draft.Impedance(cmplx.Abs(z0)*ratio, angle))
	}
	throughCore := func() complex128 {
		if core == nil {
			r.failf("a grounded wye that faces no delta and no other grounded wye needs mag0_percent")
			return z0
		}
		return z0 + *core
	}
	// own is the side that the neutral impedance is on, if there is one.
	own, other := lv, hv
	if stepUp := r.flag("power_station_unit", false); hv.connection == "zn" || hv.earthed() && (stepUp && lv.wye() || !lv.earthed()) {
		own, other = hv, lv
	}
	neutral := 3 * complex(r.size("rn_ohm", 0), r.numberOr("xn_ohm", 0)) / k.ohms(*own)
	switch {
	case !own.earthed():
		if k.plain = !hv.wye() && !lv.wye(); neutral != 0 {
			r.failf("rn_ohm and xn_ohm need a winding with N in the vector group")
		}
	case own.connection == "zn", other.connection == "zn": // a zigzag balances its own ampere-turns
		if own.connection != "zn" {
			own, other = other, own
		}
		if own.zero, k.ground = new(z0+neutral), new(0i); other.earthed() {
			b.addGrounding(r.title()+" core", other.bus, throughCore()*k.ohms(*other))
		}
	case other.connection == "d": // vk0 was measured with the core in parallel
		own.zero, k.ground, k.plain = new(z0+neutral), new(0i), neutral == 0
	case !other.earthed():
		own.zero, k.ground = new(throughCore()+neutral), new(0i)
	case hvShare > 1 || core != nil && ratio == 0:
		r.failf("a YNyn transformer needs si0_hv_partial of at most 1, and mag0_percent above zero")
	default:
		if core == nil {
			b.Note("YNyn transformers with no mag0_percent pass no zero sequence through their cores", r.String())
		} else if !r.has("si0_hv_partial") {
			b.Note("YNyn transformers with no si0_hv_partial have 0.9 of their zero sequence on the high side", r.String())
		}
		hv.zero, lv.zero, k.ground = new(z0*complex(hvShare, 0)), new(z0*complex(1-hvShare, 0)), core
		*own.zero += neutral
		k.plain = core == nil && neutral == 0
	}
}

// Three windings make a star of the three `vk0` tests, in which each delta leads to ground.
//
//reference:pandapower Zero sequence of transformers
func (b *builder) addThreeWinding(r row) {
	names := []string{"hv", "mv", "lv"}
	k := &bank{switches: b.switches[switchKey(r)], mva: r.positive("sn_hv_mva"), plain: true}
	k.sides = b.sides(r, names...)
	if k.sides == nil {
		return
	}
	// Each test is from one winding to the next, on the smaller of their ratings.
	var positive, zero [3]complex128
	for i, name := range names {
		base := complex(k.mva/min(r.positive("sn_"+name+"_mva"), r.positive("sn_"+names[(i+1)%3]+"_mva")), 0)
		z1, z0 := sequences(r, "_"+name)
		positive[i], zero[i] = z1*base, z0*base
	}
	arm := func(tests [3]complex128, i int) complex128 { return (tests[i] + tests[(i+2)%3] - tests[(i+1)%3]) / 2 }
	for i := range k.sides {
		s, z0 := &k.sides[i], k.sides[i].onTap(arm(zero, i))
		k.arms, k.plain = append(k.arms, s.onTap(arm(positive, i))), k.plain && zero[i] == positive[i] && s.connection != "y"
		switch {
		case s.earthed():
			s.zero = &z0
		case s.wye():
		case k.ground == nil:
			k.ground = &z0
		default:
			*k.ground = *k.ground * z0 / (*k.ground + z0)
		}
	}
	b.addBank(r, k, 1)
}

func (b *builder) addBank(r row, k *bank, units float64) {
	t := grid.Transformer{Name: b.Unique("transformer", r.title()), KVA: 1000 * k.mva, OwnZero: !k.plain}
	impedance := func(z *complex128) *grid.Impedance {
		if z == nil || k.plain {
			return nil
		}
		return &grid.Impedance{RPercent: draft.Round(real(*z)), XPercent: draft.Round(imag(*z))}
	}
	if slices.ContainsFunc(k.sides, func(s side) bool { return s.zero != nil }) {
		t.ZeroGround = impedance(k.ground)
	}
	for i, s := range k.sides {
		w := b.winding(r, k.sides[0], s)
		w.RPercent, w.Zero = draft.Round(max(real(k.arms[i]), 0)), impedance(s.zero)
		t.Windings = append(t.Windings, w)
		for _, far := range k.arms[i+1:] {
			t.XPercent = append(t.XPercent, draft.Round(imag(k.arms[i]+far)))
			if -real(k.arms[i]) > 0.02*cmplx.Abs(k.arms[i]+far) || -real(far) > 0.02*cmplx.Abs(k.arms[i]+far) {
				r.failf("its three values of vkr leave one winding with a negative resistance")
			}
		}
	}
	b.Transformers = append(b.Transformers, t)
	b.guardBank(k.switches)

	// The magnetising branch.
	hv, mw, mva := k.sides[0], units*r.size("pfe_kw", 0)/1000, k.mva*r.numberOr("i0_percent", 0)/100
	if power := complex(mw, -math.Sqrt(max(mva*mva-mw*mw, 0))); power != 0 {
		b.AddShunt(r.title()+" core", hv.bus, grid.Delta(), complex(3*hv.kv*hv.kv, 0)/power)
	}
}
