package pandapower

import (
	"cmp"
	"fmt"
	"math"
	"math/cmplx"
	"regexp"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// side is one winding: its connection (d, y or yn), and how far it lags the first.
type side struct {
	name, connection string
	bus              int
	kv, lagDeg       float64
	// neutralOhm lies between a yn winding's star point and ground.
	neutralOhm complex128
}

func (b *builder) sides(r row, names ...string) []side {
	group := strings.ToLower(cmp.Or(r.text("vector_group"), b.supplied.VectorGroup))
	if group == "" {
		r.lacks("zero sequence of transformers (vector_group): supply --vector-group")
		group = "dyn"
	}
	// To the network, a grounded zigzag fed from a wye is the same as a grounded wye fed from a delta.
	letters := strings.Replace(strings.TrimRight(group, "0123456789"), "yzn", "dyn", 1)
	connections := regexp.MustCompile("yn|y|d").FindAllString(letters, 4)
	if strings.Join(connections, "") != letters || len(connections) < 2 || len(connections) != len(names) && r.text("vector_group") != "" {
		r.failf("vector group %.20q is not supported; it must be made of D, Y and YN, or be Yzn", group)
		return nil
	}
	var sides []side
	for i, name := range names {
		s := side{name: name, connection: connections[min(i, len(connections)-1)], bus: r.bus(name + "_bus"), kv: r.positive("vn_" + name + "_kv")}
		if s.kv *= tapRatio(r, name); i > 0 {
			s.lagDeg = r.numberOr("shift_"+name+"_degree", r.numberOr("shift_degree", 0))
		}
		sides = append(sides, s)
	}
	return sides
}

func tapRatio(r row, side string) float64 {
	ratio := 1.0
	for _, tap := range []string{"tap", "tap2"} {
		neutral := r.numberOr(tap+"_neutral", 0)
		steps := r.numberOr(tap+"_pos", neutral) - neutral
		_, typed := r.columns[tap+"_changer_type"]
		if steps == 0 || r.text(tap+"_side") != side || typed && r.text(tap+"_changer_type") == "" {
			continue
		}
		if r.numberOr(tap+"_step_degree", 0) != 0 || r.text(tap+"_changer_type") == "Ideal" || r.flag(tap+"_phase_shifter", false) ||
			r.flag("tap_dependency_table", false) || r.flag("tap_dependent_impedance", false) || r.flag("tap_at_star_point", false) {
			r.failf("a tap changer that shifts phase, follows a table or sits at the star point is supported only on its neutral tap")
		}
		ratio *= 1 + steps*r.numberOr(tap+"_step_percent", 0)/100
	}
	return ratio
}

// percent returns a short-circuit impedance from its size and its real part.
func percent(r row, size, resistive string) complex128 {
	z, re := r.positive(size), r.numberOr(resistive, 0)
	if re >= z {
		r.failf("%s must be less than %s", resistive, size)
		return 1i
	}
	return complex(re, math.Sqrt(z*z-re*re))
}

func (b *builder) addTransformer(r row) {
	if b.opened[[2]string{"t", r.index}] {
		b.Note("left out because a switch is open", r.String())
		return
	}
	sides := b.sides(r, "hv", "lv")
	if sides == nil {
		return
	}
	mva, z1 := r.positive("sn_mva")*max(r.numberOr("parallel", 1), 1), percent(r, "vk_percent", "vkr_percent")
	z0 := z1
	if r.numberOr("vk0_percent", 0) != 0 {
		z0 = percent(r, "vk0_percent", "vkr0_percent")
	}
	for i := 1; i >= 0; i-- {
		if s := &sides[i]; s.connection == "yn" {
			baseOhm := complex(s.kv*s.kv/mva/100, 0)
			// A neutral impedance counts three times in zero sequence, and not at all in positive.
			s.neutralOhm = (z0-z1)*baseOhm/3 + complex(r.numberOr("rn_ohm", 0), r.numberOr("xn_ohm", 0))
			if sides[1-i].connection == "y" {
				b.groundThroughCore(r, s, z0*baseOhm)
			}
			break
		}
	}
	b.addBank(r, grid.Transformer{KVA: 1000 * mva, XPercent: []float64{draft.Round(imag(z1))}}, sides, []float64{real(z1) / 2, real(z1) / 2})
}

// groundThroughCore gives a grounded wye that faces a floating one its only path for zero sequence:
// the core's. Reactors in wye provide it, and capacitors in delta cancel them for other sequences.
func (b *builder) groundThroughCore(r row, s *side, z0 complex128) {
	if !r.has("mag0_percent") {
		r.failf("a Yyn or YNy transformer needs mag0_percent")
	}
	core := draft.Impedance(cmplx.Abs(z0)*r.numberOr("mag0_percent", 0), 1/r.numberOr("mag0_rx", 0))
	ohm := complex(0, cmplx.Abs(z0+core))
	b.AddShunt(r.title()+" zero sequence", s.bus, grid.Wye(grid.Ground), ohm)
	b.AddShunt(r.title()+" zero sequence", s.bus, grid.Delta(), -3*ohm)
}

func (b *builder) addThreeWinding(r row) {
	if b.opened[[2]string{"t3", r.index}] {
		r.failf("an open switch on one side of a three-winding transformer is not supported")
	}
	sides := b.sides(r, "hv", "mv", "lv")
	if sides == nil {
		return
	}
	mva := r.positive("sn_hv_mva")
	// Each test is on the smaller rating of its two windings.
	between := func(first, second string) complex128 {
		if r.numberOr("vk0_"+first+"_percent", 0) != 0 && r.number("vk0_"+first+"_percent") != r.number("vk_"+first+"_percent") {
			r.failf("a three-winding transformer with vk0 other than vk is not supported")
		}
		z := percent(r, "vk_"+first+"_percent", "vkr_"+first+"_percent")
		return z * complex(mva/min(r.positive("sn_"+first+"_mva"), r.positive("sn_"+second+"_mva")), 0)
	}
	hm, ml, lh := between("hv", "mv"), between("mv", "lv"), between("lv", "hv")
	t := grid.Transformer{KVA: 1000 * mva, XPercent: []float64{draft.Round(imag(hm)), draft.Round(imag(lh)), draft.Round(imag(ml))}}
	b.addBank(r, t, sides, []float64{real(hm+lh-ml) / 2, real(hm+ml-lh) / 2, real(ml+lh-hm) / 2})
}

func (b *builder) addBank(r row, t grid.Transformer, sides []side, rPercent []float64) {
	t.Name = b.Unique("transformer", r.title())
	coilLeadDeg := func(s side) float64 { return map[string]float64{"d": 30}[s.connection] }
	for i, s := range sides {
		w := grid.Winding{Bus: s.bus, Legs: grid.Delta(), CoilKV: draft.Round(s.kv), RPercent: draft.Round(max(rPercent[i], 0))}
		if s.connection != "d" {
			w.Legs, w.CoilKV = grid.Wye(b.star(r, s)), draft.Round(s.kv/math.Sqrt(3))
		}
		// Taking the coils in another order, or reversed, turns the winding in steps of 60 degrees.
		turn := (s.lagDeg + coilLeadDeg(sides[0]) - coilLeadDeg(s)) / 60
		if math.Mod(s.lagDeg, 30) != 0 || math.Abs(s.lagDeg) > 720 {
			r.failf("a phase shift of %g degrees is not a multiple of 30", s.lagDeg)
			return
		}
		if turn != math.Ceil(turn) {
			b.Note("30 degrees are added to phase shifts that the vector group cannot have", fmt.Sprintf("%s (%g)", r, s.lagDeg))
		}
		for range (int(math.Ceil(turn))%6 + 6) % 6 {
			a, b, c := w.Legs[0], w.Legs[1], w.Legs[2]
			w.Legs = []grid.Leg{{b[1], b[0]}, {c[1], c[0]}, {a[1], a[0]}}
		}
		t.Windings = append(t.Windings, w)
	}
	b.Transformers = append(b.Transformers, t)
}

// star returns a wye winding's star point. A bus has one neutral, which its transformers share.
func (b *builder) star(r row, s side) grid.Node {
	floats := s.connection == "y"
	if !floats && cmplx.Abs(s.neutralOhm) < 1e-9 {
		return grid.Ground
	}
	if other, shared := b.stars[s.bus]; shared && other != floats {
		r.failf("a floating star point and an impedance-grounded one on the same bus are not supported")
	}
	if b.stars[s.bus] = floats; !floats {
		b.AddShunt(r.title()+" neutral", s.bus, []grid.Leg{{grid.Neutral, grid.Ground}}, complex(max(real(s.neutralOhm), 0), imag(s.neutralOhm)))
	}
	return grid.Neutral
}
