package cim

import (
	"math"
	"math/cmplx"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// branch is one leg of a load, a capacitor or a site, with the object that has its values.
type branch struct {
	*object
	leg grid.Leg
}

// branchesOf gives the phases that equipment lists, or else those of its terminal. In a delta, phase A stands for the leg from A to B.
func (b *builder) branchesOf(o *object, class string, bus int) (branches []branch) {
	isDelta, star := o.choice("phaseConnection", wye, wyeWithNeutral, singlePhase, delta) == delta, grid.Ground
	parts := slices.DeleteFunc(o.parts(class, "sequenceNumber"), func(part *object) bool { return part.has("phase") && part.values["phase"].value == "N" })
	var unlisted []grid.Node
	if len(parts) == 0 {
		unlisted = phasesAt(o)
	}
	switch isFloating, count := !o.flag("grounded", true) && !isDelta, len(parts)+len(unlisted); {
	case isFloating && count == 2:
		o.failf("a wye of two phases must be grounded; give it as a delta")
	case isFloating && count != 1:
		star = b.newStar(o, bus)
	}
	legOf := func(phase grid.Node) grid.Leg {
		if isDelta {
			return grid.Leg{phase, phase%3 + 1}
		}
		return grid.Leg{phase, star}
	}
	switch {
	case isDelta && len(unlisted) == 1:
		o.failf("it is in delta, and its terminal has only one phase")
	case isDelta && len(unlisted) == 2:
		branches = []branch{{o, grid.Leg(unlisted)}}
	default:
		for _, phase := range unlisted {
			branches = append(branches, branch{o, legOf(phase)})
		}
	}
	for _, part := range parts {
		phases := withoutNeutrals(part.phases("phase"))
		requirePhases(phases, o.all("Terminal")...)
		switch {
		case len(phases) == 2:
			branches = append(branches, branch{part, grid.Leg(phases)})
		case len(phases) != 1:
			part.failf("it must name one phase")
		case isDelta && strings.HasPrefix(part.text("phase"), "s"):
			branches = append(branches, branch{part, grid.Leg{grid.A, grid.B}})
		default:
			branches = append(branches, branch{part, legOf(phases[0])})
		}
	}
	// OpenDSS lists a wye of one leg between two phases as both, each with the whole power.
	if whole := o.pair("p", "q"); len(branches) == 2 && !isDelta && whole != 0 {
		if branches[0].pair("p", "q") == whole && branches[1].pair("p", "q") == whole {
			return []branch{{branches[0].object, grid.Leg{branches[0].leg[0], branches[1].leg[0]}}}
		}
	}
	// Two halves in delta are one leg.
	if len(branches) == 2 && branches[0].leg == branches[1].leg && o.has("p") {
		branches[0].pair("p", "q")
		branches[1].pair("p", "q")
		return []branch{{o, branches[0].leg}}
	}
	return branches
}

// noteGrounding is for a load or a capacitor, which carries current to ground if it is a grounded wye.
func (b *builder) noteGrounding(o *object) {
	connection := o.text("phaseConnection")
	switch isGrounded := o.flag("grounded", true); {
	case connection != "" && (connection != wye || o.has("grounded")):
	case isGrounded:
		b.Note("the file lacks the phaseConnection or the grounded of these, and they are taken to be grounded wyes", o.String())
	default:
		b.Note("the file lacks the phaseConnection of these, and they are taken to be wyes", o.String())
	}
}

func legsOf(branches []branch) (legs []grid.Leg) {
	for _, each := range branches {
		legs = append(legs, each.leg)
	}
	return legs
}

// eachAlike visits the legs that have each value, so that a balanced thing stays one.
func eachAlike[T comparable](branches []branch, valueOf func(branch) T, visit func(T, []grid.Leg)) {
	var values []T
	legs := map[T][]grid.Leg{}
	for _, each := range branches {
		value := valueOf(each)
		if legs[value] == nil {
			values = append(values, value)
		}
		legs[value] = append(legs[value], each.leg)
	}
	for _, value := range values {
		visit(value, legs[value])
	}
}

// An `EnergyConsumer` is a constant impedance that draws its `p` and `q` at its bus's nominal voltage, and that is taken for its peak.
// The shapes that an `EnergyConnectionProfile` names are not in the file, so they are named in `left_out`.
//
//reference:cim What is read
func (b *builder) addLoad(o *object) {
	const rounding = 0.01
	buses := b.busesOf(o, 1)
	if b.flawed {
		return
	}
	branches, whole := b.branchesOf(o, "EnergyConsumerPhase", buses[0]), o.pair("p", "q")
	b.noteGrounding(o)
	if !o.has("q") && !slices.ContainsFunc(branches, func(each branch) bool { return each.has("q") }) {
		b.Note("these loads have no q, and are taken to draw no vars", o.name())
	}
	powerOf := func(each branch) complex128 {
		if each.object != o && each.has("p") {
			return each.pair("p", "q")
		}
		return complex(o.number("p"), imag(whole)) / complex(float64(len(branches)), 0)
	}
	var sum complex128
	for _, each := range branches {
		sum += powerOf(each)
	}
	if o.has("p") && cmplx.Abs(sum-whole) > rounding*cmplx.Abs(whole) {
		o.failf("it draws %g W and %g var, and its phases draw %g and %g", real(whole), imag(whole), real(sum), imag(sum))
	}
	customers := int(min(max(o.numberOr("customerCount", 0), 0), 1e6))
	eachAlike(branches, powerOf, func(power complex128, legs []grid.Leg) {
		if power != 0 {
			b.draw(o, buses[0], legs, power*complex(float64(len(legs)), 0)).Customers = customers
			customers = 0
		}
	})
	for _, profile := range o.all("EnergyConnectionProfile") {
		for _, name := range []string{"dssYearly", "dssDaily", "dssDuty", "dssLoadGrowth", "gldPlayer", "gldSchedule"} {
			if shape := profile.values[name]; shape != nil && !shape.isRead {
				shape.isRead = true
				b.LeaveOut("as the file does not hold it, so loads are taken to peak at their stated power", "load shape "+shape.value)
			}
		}
	}
}

// draw adds a load of so many watts and vars.
func (b *builder) draw(o *object, bus int, legs []grid.Leg, power complex128) *grid.Load {
	b.Loads = append(b.Loads, grid.Load{
		Name: b.Unique("load", o.name()), Bus: bus, Legs: legs,
		KW: draft.Round(real(power) / 1000), KVAr: draft.Round(imag(power) / 1000), LegKV: b.legKV(bus, legs[0]),
	})
	return &b.Loads[len(b.Loads)-1]
}

// legKV is the nominal voltage across a leg.
func (b *builder) legKV(bus int, leg grid.Leg) float64 {
	if kv := b.acrossKV[bus]; kv > 0 && leg.BetweenPhases() {
		return kv
	}
	return draft.Round(b.Buses[bus].KV * leg.Share())
}

// spreadCentreTaps finds the buses whose two halves add up, where two phases would give only the square root of 3.
func (b *builder) spreadCentreTaps() {
	lines := draft.New("")
	lines.Buses, lines.Lines = make([]grid.Bus, len(b.Buses)), b.Lines
	spread := lines.Spreader(nil)
	for _, t := range b.Transformers {
		if w := t.Windings; len(w) == 3 && len(w[0].Legs) == 1 && w[1].Bus == w[2].Bus {
			spread(w[1].Bus, draft.Round(w[1].CoilKV+w[2].CoilKV))
		}
	}
	for bus, each := range lines.Buses {
		b.acrossKV[bus] = each.KV
	}
}

// checkZeroSequence refuses a grounded wye whose zero sequence differs, as it would with an impedance in its neutral. Any other passes none.
func checkZeroSequence(o *object, branches []branch) {
	const rounding = 0.01
	y1, y0 := o.pair("gPerSection", "bPerSection"), o.pair("g0PerSection", "b0PerSection")
	isGroundedWye := len(branches) == 3 && branches[0].leg[1] == grid.Ground
	if isGroundedWye && y0 != 0 && cmplx.Abs(y0-y1) > rounding*cmplx.Abs(y1) {
		o.failf("its b0PerSection differs from its bPerSection, and a grounded bank must be solidly grounded")
	}
}

// A `LinearShuntCompensator` is a shunt. Its sections are `switched` if it has a control, and so are any that are off.
//
//reference:cim What is read
func (b *builder) addCapacitor(o *object) {
	buses := b.busesOf(o, 1)
	if b.flawed {
		return
	}
	branches, isControlled := b.branchesOf(o, "LinearShuntCompensatorPhase", buses[0]), len(o.all("RegulatingControl")) > 0
	whole := o.pair("gPerSection", "bPerSection")
	b.noteGrounding(o)
	checkZeroSequence(o, branches)
	// Its siemens hold at any voltage, but OpenDSS works those of a bank on two phases out at the voltage from line to line.
	const betweenPhaseAndLine = 0.8
	isRatedByLine := o.numberOr("nomU", math.Inf(1)) > betweenPhaseAndLine*1000*b.Buses[buses[0]].KV
	type bank struct {
		siemens  complex128
		on, most float64
	}
	sections := func(o *object, usual bank) bank {
		most := o.numberOr("maximumSections", usual.most)
		on := o.numberOr("sections", o.numberOr("normalSections", min(usual.on, most)))
		return bank{on: on, most: max(most, on)}
	}
	all := sections(o, bank{on: math.Inf(1), most: 1})
	bankOf := func(each branch) bank {
		own := sections(each.object, all)
		own.siemens = complex(each.numberOr("gPerSection", 0), each.number("bPerSection"))
		switch {
		case each.object == o && each.leg.BetweenPhases() && len(branches) == 3: // a whole bank's are those of the equal wye
			own.siemens /= 3
		case isRatedByLine && len(branches) == 2 && !each.leg.BetweenPhases() && cmplx.Abs(2*own.siemens-whole) < 1e-6*cmplx.Abs(whole):
			own.siemens *= 3
			b.Note("the siemens of these banks on two phases are tripled, as they are taken to be worked out from line to line", o.String())
		}
		return own
	}
	eachAlike(branches, bankOf, func(own bank, legs []grid.Leg) {
		add := func(sections float64, isOff bool) {
			if sections > 0 && own.siemens != 0 {
				first := len(b.Shunts)
				b.AddShunt(o.name(), buses[0], legs, 1/(own.siemens*complex(sections, 0)))
				for i := first; i < len(b.Shunts); i++ {
					b.Shunts[i].Switched, b.Shunts[i].Open = isControlled || isOff, isOff
				}
			}
		}
		add(own.on, false)
		add(own.most-own.on, true)
	})
}
