package pandapower

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// side is one winding: its connection (d, y, yn, z or zn), and how far it lags the first.
//
// `ZNd`, `ZNyn`, `Yzn` and `Dzn` have Z0 to ground on the zigzag's side. A grounded wye opposite it has Z0 and the core.
// pandapower's own formulas for zigzags give other values.
//
//reference:pandapower Zero sequence of transformers
type side struct {
	connection string
	bus        int
	kv, lagDeg float64
	// starTap is the ratio of a tap changer at the star point, which leaves the winding's ohms as they are. It is 0 without one.
	starTap float64
	// zero is its arm of the zero-sequence star, in percent, if it has one.
	zero *complex128
}

func (s side) earthed() bool { return strings.HasSuffix(s.connection, "n") }

// wye reports whether each coil has the voltage of one phase. A zigzag's lies between two, as a delta's does.
func (s side) wye() bool { return s.connection[0] == 'y' }

var windingPattern = regexp.MustCompile(`(yn|y|zn|z|d)(\d{0,2})`)

// sides reads the windings, or returns nil. One whose switch is open, or whose bus is out of service, gets a bus of its own,
// since the others may still ground theirs.
func (b *builder) sides(r row, names ...string) []side {
	own := r.text("vector_group")
	group := strings.ToLower(cmp.Or(own, b.supplied.VectorGroup))
	if own == "" {
		b.Applies(draft.VectorGroup, r.String())
	}
	if group == "" {
		r.lacks("zero sequence of transformers (vector_group): supply --vector-group")
		group = "dyn"
	}
	parts := windingPattern.FindAllStringSubmatch(group, 4)
	if windingPattern.ReplaceAllString(group, "") != "" || len(parts) < 2 || len(parts) > 3 || len(parts) != len(names) && own != "" ||
		strings.Count(group, "z") > 3-len(names) {
		r.failf("vector group %.20q is not supported; it must have a D, Y or YN for each winding, or Z or ZN for one of two", group)
		return nil
	}
	var sides []side
	var buses []int
	for i, name := range names {
		part := parts[min(i, len(parts)-1)]
		s := side{connection: part[1], bus: r.bus(name + "_bus")}
		if s.kv = r.rated("vn_"+name+"_kv", s.bus); i > 0 {
			s.lagDeg = lag(r, map[bool]string{true: "shift_degree", false: "shift_" + name + "_degree"}[len(names) == 2], part[2], own != "")
		}
		sides, buses = append(sides, s), append(buses, s.bus)
	}
	for _, changer := range []string{"tap", "tap2"} {
		applyTap(r, changer, names, sides)
	}
	for i, open := range b.openEnds(r, buses...) {
		if open || b.outOfService[r.text(names[i]+"_bus")] {
			sides[i].bus = b.BusBeside(buses[i], r.title()+"."+names[i])
		}
	}
	return sides
}

// lag reads a phase shift. A clock number stands in for it, and in the file's own group must agree with it.
func lag(r row, column, clock string, own bool) float64 {
	hours, _ := strconv.Atoi(clock)
	degrees := r.numberOr(column, 30*float64(hours))
	switch {
	case math.Mod(degrees, 30) != 0 || math.Abs(degrees) > 720:
		r.failf("a phase shift of %g degrees is not a multiple of 30", degrees)
		return 0
	case own && clock != "" && math.Mod(degrees-30*float64(hours), 360) != 0:
		r.failf("%s is %g, but the vector group %s means %d", column, degrees, r.text("vector_group"), 30*hours)
	}
	return degrees
}

// tap changes the winding's voltage.
func (s *side) tap(r row, ratio float64) {
	s.kv *= ratio
	if r.name == "trafo3w" && r.flag("tap_at_star_point", false) {
		s.starTap = ratio
	}
}

// onTap turns the percent of the winding's arm into that on its tapped voltage.
func (s side) onTap(percent complex128) complex128 {
	return percent / complex(cmp.Or(s.starTap*s.starTap, 1), 0)
}

// applyTap changes the voltage of the winding that a tap changer is on.
//
// A tap changer that shifts phase is refused off its neutral tap, and so is one that follows a spline. So is a phase shift that is no
// multiple of 30°.
//
//reference:pandapower What is refused
func applyTap(r row, tap string, names []string, sides []side) {
	if tap == "tap" && r.flag("tap_dependency_table", false) {
		r.builder.followTable(r, names, sides)
		return
	}
	if r.flag("tap_dependent_impedance", false) {
		r.failf("a tap changer that follows a spline is not supported; give the values at its present tap")
	}
	neutral := r.numberOr(tap+"_neutral", 0)
	position, kind := r.numberOr(tap+"_pos", neutral), r.text(tap+"_changer_type")
	_, typed := r.columns[tap+"_changer_type"]
	if position != 0 && !r.has(tap+"_neutral") {
		r.builder.Note("as in pandapower, a tap changer with no "+tap+"_neutral does nothing", r.String())
		position = neutral
	}
	if position == neutral || typed && kind == "" { // with no type, pandapower has no tap changer
		r.moot(tap+"_min", tap+"_max", tap+"_side", tap+"_step_percent", tap+"_step_degree", tap+"_phase_shifter", "tap_at_star_point")
		return
	}
	if low, high := r.numberOr(tap+"_min", math.Inf(-1)), r.numberOr(tap+"_max", math.Inf(1)); position < min(low, high) || position > max(low, high) {
		r.failf("%s_pos is %g, outside %g to %g", tap, position, low, high)
	}
	if r.numberOr(tap+"_step_degree", 0) != 0 || kind != "" && kind != "Ratio" && kind != "Symmetrical" || r.flag(tap+"_phase_shifter", false) {
		r.failf("a tap changer that shifts phase is supported only on its neutral tap")
	}
	ratio := 1 + (position-neutral)*r.number(tap+"_step_percent")/100
	for i, name := range names {
		if name == r.text(tap+"_side") && ratio > 0 {
			sides[i].tap(r, ratio)
			return
		}
	}
	r.failf("%s_side must be one of %v, and its tap must leave it a voltage", tap, names)
}

// winding gives a side the legs that turn it by its lag behind the first.
func (b *builder) winding(r row, first, s side) grid.Winding {
	w := grid.Winding{Bus: s.bus, Legs: grid.Delta(), CoilKV: draft.Round(s.kv)}
	if s.wye() {
		w.Legs, w.CoilKV = grid.Wye(grid.Ground), draft.Round(s.kv/math.Sqrt(3))
	}
	// Taking the coils in another order, or reversed, turns the winding in steps of 60 degrees.
	coilLeadDeg := map[bool]float64{false: 30}
	turn := (s.lagDeg + coilLeadDeg[first.wye()] - coilLeadDeg[s.wye()]) / 60
	if turn != math.Ceil(turn) {
		b.Note("30 degrees are added to phase shifts that the vector group cannot have", fmt.Sprintf("%s (%g)", r, s.lagDeg))
	}
	for range (int(math.Ceil(turn))%6 + 6) % 6 {
		a, b, c := w.Legs[0], w.Legs[1], w.Legs[2]
		w.Legs = []grid.Leg{{b[1], b[0]}, {c[1], c[0]}, {a[1], a[0]}}
	}
	return w
}
