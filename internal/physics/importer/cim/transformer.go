package cim

import (
	"cmp"
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// end is a winding. A tank's has its ratings in a catalogue, and any other has them itself.
type end struct {
	*object
	rating *object
	kind   string
	order  []grid.Node
	// kv is from line to line, or across a single-phase unit's coil.
	kv float64
	// neutralOhm lies between its star point and ground.
	neutralOhm complex128
	isGrounded bool
}

// How a winding is connected. Only its `grounded` tells whether a wye is.
const delta, wye, wyeWithNeutral, singlePhase, auto = "D", "Y", "Yn", "I", "A"

// A `PowerTransformer` of two or three windings is a bank with its clock numbers, its core and its neutrals' impedances. Each
// `TransformerTank` is a transformer of its own, on its `orderedPhases`. That covers centre taps, open deltas and regulators.
//
//reference:cim What is read
func (b *builder) addTransformer(o *object) {
	tanks := o.parts("TransformerTank", "sequenceNumber")
	if ends := o.parts("PowerTransformerEnd", "endNumber"); len(tanks) == 0 {
		b.addUnit(o, ends, ends)
	} else if len(ends) > 0 {
		o.failf("it has both tanks and ends of its own")
	}
	for _, tank := range tanks {
		if !b.normally(tank, "normallyInService", "inService", true) {
			b.LeaveOut(outOfService, tank.String())
			continue
		}
		ends := tank.parts("TransformerTankEnd", "endNumber")
		b.addUnit(tank, ends, ratingsOf(tank.one("TransformerTankInfo"), ends))
	}
}

// ratingsOf gives a catalogue's ratings, in the order of a tank's ends.
func ratingsOf(catalogue *object, ends []*object) []*object {
	ratings := catalogue.parts("TransformerEndInfo", "endNumber")
	rated := numbersOf(ratings, "endNumber")
	for i, number := range numbersOf(ends, "endNumber") {
		if !slices.Contains(rated, number) {
			ends[i].failf("%.100s has no end %g", catalogue, number)
		}
	}
	return ratings
}

// A transformer is refused if it has a zigzag or more than three windings, or if it is an autotransformer that is not solidly grounded.
//
//reference:cim What is refused
func (b *builder) addUnit(o *object, objects, ratings []*object) {
	if len(objects) < 2 || len(objects) > 3 || len(ratings) != len(objects) {
		o.failf("it has %d ends, and ratings for %d; only two or three windings are supported", len(objects), len(ratings))
		return
	}
	ends := b.readEnds(objects, ratings)
	t := grid.Transformer{Name: b.Unique("transformer", o.name()), KVA: draft.Round(ratings[0].positive("ratedS") / 1000)}
	var buses []int
	for i, e := range ends {
		bus := b.busOf(e.one("Terminal"))
		requirePhases(e.order, e.one("Terminal"))
		buses, t.Windings = append(buses, bus), append(t.Windings, b.connect(ends, i, bus))
		if len(t.Windings[i].Legs) != len(t.Windings[0].Legs) {
			e.failf("it has another number of coils than the first end")
		}
	}
	if b.flawed {
		return
	}
	b.locate(o, buses)
	z1, z0 := b.setLeakage(o, &t, ends)
	core := readCore(&t, ends)
	b.setZeroSequence(o, &t, ends, z1, z0, core)
	b.addCore(&t, core)
	for i, e := range ends {
		if e.neutralOhm != 0 && !t.OwnZero {
			b.AddShunt(t.Name+".neutral", buses[i], []grid.Leg{{slices.Max(t.Windings[i].Legs[0][:]), grid.Ground}}, e.neutralOhm)
		}
	}
	b.ratedKV, b.Transformers = append(b.ratedKV, nominalKVs(t, ends)), append(b.Transformers, t)
	for i := range ends {
		b.addTapChanger(len(b.Transformers)-1, ends, i)
	}
}

func (b *builder) readEnds(objects, ratings []*object) (ends []end) {
	for i, o := range objects {
		e := end{object: o, rating: ratings[i], kv: ratings[i].positive("ratedU") / 1000}
		e.rating.text("ratedS") // the first end's is the base of all
		if !e.rating.has("connectionKind") {
			e.rating.failf("connectionKind is missing")
		}
		e.kind = e.rating.choice("connectionKind", wye, wyeWithNeutral, delta, singlePhase, auto)
		b.readGrounding(&e)
		switch {
		case o.has("orderedPhases"):
			e.order = o.phases("orderedPhases")
		case o.has("phases"): // as earlier releases of the profile have it
			e.order = o.phases("phases")
		case e.kind == singlePhase && o.one("Terminal").has("phases"):
			e.order = o.one("Terminal").phases("phases")
		default:
			e.order = grid.ThreePhase()
		}
		ends = append(ends, e)
	}
	if slices.ContainsFunc(ends, func(e end) bool { return e.kind == auto }) {
		// Its two sides have one star point, and act as a wye-wye bank does.
		isGrounded := ends[0].isGrounded || ends[1].isGrounded
		if !isGrounded || ends[0].neutralOhm != 0 || ends[1].neutralOhm != 0 {
			ends[1].failf("an autotransformer must be solidly grounded")
		}
		ends[0].isGrounded, ends[1].isGrounded = true, true
	}
	return ends
}

func (b *builder) readGrounding(e *end) {
	isWye, ohm := e.kind == wye || e.kind == wyeWithNeutral, e.pair("rground", "xground")
	e.isGrounded = e.flag("grounded", e.kind != wye) && e.kind != delta
	if e.isGrounded {
		e.neutralOhm = ohm
	}
	switch {
	case !e.isGrounded && e.kind != delta && ohm != 0:
		b.NoteInFull("these windings are not said to be grounded, so they float, though they have an rground or an xground", e.name())
	case !isWye || e.has("grounded"):
	case e.isGrounded:
		b.Note("the file does not say whether these windings in Yn are grounded, and they are taken to be grounded", e.name())
	default:
		b.Note("the file does not say whether these windings in Y are grounded, and they are taken to float", e.name())
	}
}

// connect gives a winding its coils.
func (b *builder) connect(ends []end, i, bus int) grid.Winding {
	e, order := ends[i], ends[i].order
	phases, star := withoutNeutrals(order), grid.Ground
	hasStar := e.kind != delta && (e.kind != singlePhase || len(phases) == 1)
	isSolid := e.isGrounded && e.neutralOhm == 0
	switch {
	case !hasStar || isSolid:
	case e.kind != singlePhase:
		star = b.newStar(e.object, bus)
	case len(order) > 1 || e.isGrounded: // a coil on one phase that names no neutral ends on ground
		if b.unitStars[bus] == grid.Ground {
			b.unitStars[bus] = b.newStar(e.object, bus)
		}
		star = b.unitStars[bus]
	}
	w := grid.Winding{Bus: bus, CoilKV: draft.Round(e.kv)}
	switch {
	case e.isOpenWye() && ends[0].isOpenWye(): // rated from line to line
		w.Legs, w.CoilKV = []grid.Leg{{phases[0], star}, {phases[1], star}}, draft.Round(e.kv/math.Sqrt(3))
	case e.kind == singlePhase:
		w.Legs = []grid.Leg{e.unitLeg(order, star)}
	case len(phases) != 3:
		e.failf("a winding in wye or delta needs three phases")
	default:
		w.Legs = bankLegs(b.hourOf(ends, i), phases, star)
		w.CoilKV = draft.Round(e.kv * w.Legs[0].Share())
	}
	return w
}

// isOpenWye says that a unit's phases are two, each with a coil to ground.
func (e end) isOpenWye() bool {
	return e.kind == singlePhase && e.isGrounded && e.neutralOhm == 0 && len(e.order) == 3 && len(withoutNeutrals(e.order)) == 2
}

// unitLeg is the coil of a single-phase unit.
func (e end) unitLeg(order []grid.Node, star grid.Node) grid.Leg {
	const halfATurn = 6
	phases := withoutNeutrals(order)
	isReversed := e.flag("reversed", e.rating.numberOr("phaseAngleClock", 0) == halfATurn)
	if e.has("orderedPhases") {
		isReversed = order[0] == grid.Neutral
	}
	var leg grid.Leg
	switch {
	case len(phases) == 1:
		leg = grid.Leg{phases[0], star}
	case len(phases) == 2 && (len(order) == 2 || !e.isGrounded) && e.neutralOhm == 0:
		leg = grid.Leg(phases)
	default:
		e.failf("a single-phase coil must lie between two phases, or between one and the neutral")
	}
	if isReversed {
		return grid.Leg{leg[1], leg[0]}
	}
	return leg
}

// hourOf is how many steps of 30 degrees a winding's first coil must lead its phase A by, for the bank to have its clock numbers.
// That is odd for a delta, and even for a wye.
func (b *builder) hourOf(ends []end, i int) int {
	lag := func(e end) int {
		isMixed := (e.kind == delta) != (ends[0].kind == delta)
		hours := int(e.rating.numberOr("phaseAngleClock", 0) - ends[0].rating.numberOr("phaseAngleClock", 0))
		if isMixed && !e.rating.has("phaseAngleClock") {
			b.Note("these windings have no clock number, and their low side is taken to lag by 30 degrees", e.name())
			hours = 1
		}
		if isMixed != (hours%2 != 0) {
			e.rating.failf("its phaseAngleClock does not suit its connection")
		}
		if e.kv > ends[0].kv && ends[1].kv > ends[0].kv { // a clock tells how far the low side lags, whichever end comes first
			return -hours
		}
		return hours
	}
	first := 0
	if ends[0].kind == delta {
		first = 1
		if lag(ends[1]) == 1 {
			first = -1
		}
	}
	return ((first+lag(ends[i]))%12 + 12) % 12
}

// bankLegs gives three coils, of which the first leads the first phase by so many hours.
func bankLegs(hour int, phases []grid.Node, star grid.Node) (legs []grid.Leg) {
	const a, b, c, n = 0, 1, 2, -1
	first := [12][2]int{{a, n}, {a, b}, {n, b}, {c, b}, {c, n}, {c, a}, {n, a}, {b, a}, {b, n}, {b, c}, {n, c}, {a, c}}[hour]
	for coil := range 3 {
		leg := grid.Leg{star, star}
		for i, phase := range first {
			if phase != n {
				leg[i] = phases[(phase+coil)%3]
			}
		}
		legs = append(legs, leg)
	}
	return legs
}

// nominalKVs gives each winding's bus its base voltage, if that is near what the rating implies. A regulator has zeros.
func nominalKVs(t grid.Transformer, ends []end) (kvs []float64) {
	const near = 0.1
	for i, w := range t.Windings {
		kv := w.CoilKV / w.Legs[0].Share()
		if base := ends[i].optional("BaseVoltage"); base != nil && math.Abs(base.numberOr("nominalVoltage", 0)/1000/kv-1) < near {
			kv = base.number("nominalVoltage") / 1000
		}
		kvs = append(kvs, draft.Round(kv))
	}
	if slices.Max(kvs)/slices.Min(kvs)-1 < near {
		clear(kvs)
	}
	return kvs
}

// percent puts ohms at a winding's voltage on a transformer's rating.
func (e end) percent(t *grid.Transformer, ohm complex128) complex128 {
	return ohm * complex(t.KVA/(10*e.kv*e.kv), 0)
}

// setLeakage returns the leakage between the first two windings, and any other that the file has for the zero sequence.
func (b *builder) setLeakage(o *object, t *grid.Transformer, ends []end) (first, zero complex128) {
	const idealPercent, rounding = 0.001, 1e-4
	var r [3]float64
	for i, pair := range [][2]int{{0, 1}, {0, 2}, {1, 2}}[:2*len(ends)-3] {
		z1, z0 := b.leakage(o, t, ends[pair[0]], ends[pair[1]])
		first = cmp.Or(first, z1)
		if z0 == 0 && ends[pair[0]].kind != singlePhase && (ends[pair[0]].isGrounded || ends[pair[1]].isGrounded) {
			b.Note("these banks have no zero-sequence leakage in the file, and are taken to have that of the positive sequence", t.Name)
		}
		if imag(z1) == 0 {
			b.Note("these transformers have no reactance in the file", t.Name)
		}
		r[i], t.XPercent = real(z1), append(t.XPercent, draft.Round(cmp.Or(imag(z1), idealPercent)))
		if z0 != 0 && cmplx.Abs(z0-z1) > rounding*cmplx.Abs(z1) {
			zero = z0
		}
	}
	arms := []float64{r[0] / 2, r[0] / 2}
	if len(ends) == 3 {
		arms = []float64{(r[0] + r[1] - r[2]) / 2, (r[0] + r[2] - r[1]) / 2, (r[1] + r[2] - r[0]) / 2}
	}
	for i, arm := range arms {
		if math.Abs(arm) > rounding*slices.Max(r[:]) {
			t.Windings[i].RPercent = draft.Round(arm)
		}
	}
	return first, zero
}

// leakage is the percentage between two windings in each sequence, from a mesh, a test, or the arms of a star.
func (b *builder) leakage(o *object, t *grid.Transformer, one, other end) (z1, z0 complex128) {
	between := func(class, fromName, toName string) (*object, end) {
		for _, pair := range [][2]end{{one, other}, {other, one}} {
			for _, data := range pair[0].rating.parts(class, "sequenceNumber") {
				if slices.Equal(data.named(fromName), []*object{pair[0].rating}) && slices.Equal(data.named(toName), []*object{pair[1].rating}) {
					return data, pair[0]
				}
			}
		}
		return nil, end{}
	}
	arms := func(r, x string) complex128 {
		return one.percent(t, one.rating.pair(r, x)) + other.percent(t, other.rating.pair(r, x))
	}
	z1, z0 = arms("r", "x"), arms("r0", "x0")
	if mesh, from := between("TransformerMeshImpedance", "FromTransformerEnd", "ToTransformerEnd"); mesh != nil {
		return from.percent(t, complex(mesh.number("r"), mesh.number("x"))), from.percent(t, b.impedance(mesh, "r0", "x0"))
	}
	test, from := between("ShortCircuitTest", "EnergisedEnd", "GroundedEnds")
	if test == nil {
		if imag(z1) == 0 {
			o.failf("it has no impedance between %.100s and %.100s", one.rating, other.rating)
		} else if z0 != 0 && imag(z0) == 0 {
			o.failf("its ends have r0, and x0 is missing")
		}
		for _, each := range [...]end{one, other} {
			b.impedance(each.rating, "r", "x")
			b.impedance(each.rating, "r0", "x0")
		}
		return z1, z0
	}
	// A loss is in kW, at the test's own power.
	testKVA := cmp.Or(test.numberOr("basePower", 0)/1000, t.KVA)
	r1 := cmp.Or(real(z1), 100*test.numberOr("loss", 0)*t.KVA/(testKVA*testKVA))
	r0 := r1
	if loss, zeroLoss := test.numberOr("loss", 0), test.numberOr("lossZero", 0); loss > 0 && zeroLoss > 0 {
		r0 *= zeroLoss / loss
	}
	split := func(ohm, r float64) complex128 {
		size := real(from.percent(t, complex(ohm, 0)))
		if size < 0.999*r {
			test.failf("its leakage impedance is less than its windings' resistance")
		}
		return complex(r, math.Sqrt(max(0, size*size-r*r)))
	}
	if ohm := test.numberOr("leakageImpedanceZero", 0); ohm != 0 {
		z0 = split(ohm, r0)
	}
	return split(test.number("leakageImpedance"), r1), z0
}
