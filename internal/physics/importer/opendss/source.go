package opendss

import (
	"fmt"
	"math"
	"math/cmplx"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
)

// ungroundedOhm replaces the huge zero-sequence impedances that stand for no ground.
const ungroundedOhm = 1e9

// equivalent is a source as its properties leave it. After each command OpenDSS works out the other ways
// of giving its strength from the last one used, so a later edit of one value keeps the rest.
type equivalent struct {
	kv, baseMVA float64
	by          string // "mva", "isc" or "ohm"
	phases      int
	// mva and amps hold the three-phase fault level, then the one-phase.
	mva, amps  [2]float64
	x1r1, x0r0 float64
	// z and perUnit are by sequence: zero, positive, negative.
	z, perUnit           [3]complex128
	zGiven, perUnitGiven [3]bool
	// last is the last assignment of a strength, and zeroStated whether any was for ground faults.
	last       *script.Property
	zeroStated bool
	// named has every property that was given.
	named map[string]bool
}

func (e *equivalent) set(p script.Property) {
	e.named[p.Name] = true
	n := int(p.Name[len(p.Name)-1] - '0')
	switch p.Name {
	case "phases":
		e.phases = p.Int(1, maxWires)
		return
	case "mvasc3", "mvasc1":
		e.by, e.mva[(3-n)/2] = "mva", p.Positive()
	case "isc3", "isc1":
		e.by, e.amps[(3-n)/2] = "isc", p.Positive()
	case "r1", "x1", "r0", "x0":
		e.by = "ohm"
		if setPart(&e.z[n], p); n == 1 {
			setPart(&e.z[2], p)
		}
	case "z0", "z1", "z2":
		e.by = "ohm"
		setSequence(&e.z, &e.zGiven, n, p.Complex())
	case "puz0", "puz1", "puz2":
		e.by = "ohm"
		setSequence(&e.perUnit, &e.perUnitGiven, n, p.Complex())
	default:
		if value := map[string]*float64{"basekv": &e.kv, "basemva": &e.baseMVA, "x1r1": &e.x1r1}[p.Name]; value != nil {
			*value = p.Positive()
		} else if p.Name == "x0r0" {
			e.x0r0 = p.Number()
		}
		return
	}
	e.last = &p
	e.zeroStated = e.zeroStated || n == 0 || slices.Contains([]string{"mvasc1", "isc1", "z1", "puz1"}, p.Name)
}

// lacking names what is left to OpenDSS's defaults of a strength that is given in part.
func (e *equivalent) lacking() (names []string) {
	given := func(names string) bool {
		return slices.ContainsFunc(strings.Fields(names), func(name string) bool { return e.named[name] })
	}
	switch {
	case e.by != "ohm" && !given("mvasc3 isc3 x1 z1 puz1"):
		names = []string{"mvasc3"}
	case e.by == "ohm" && !given("mvasc3 isc3 z1 puz1"):
		names = []string{"r1", "x1"}
	case !given("x1 z1 puz1"):
		names = []string{"x1r1"}
	}
	if given("r0 x0") && !given("mvasc1 isc1 z0 puz0 z1 puz1") {
		names = append(names, "r0", "x0")
	}
	return slices.DeleteFunc(names, given)
}

// setSequence sets one sequence's impedance. The positive one stands for those that have not been given.
func setSequence(z *[3]complex128, given *[3]bool, n int, value complex128) {
	given[n] = true
	for i := range z {
		if i == n || n == 1 && !given[i] {
			z[i] = value
		}
	}
}

func (e *equivalent) derive() {
	baseOhm, ampsPerMVA := complex(e.kv*e.kv/e.baseMVA, 0), [2]float64{1000 / math.Sqrt(3) / e.kv, 1000 / math.Sqrt(3) / e.kv}
	if e.phases == 1 {
		ampsPerMVA[1] = 1000 / e.kv
	}
	switch e.by {
	case "isc":
		e.mva = [2]float64{e.amps[0] / ampsPerMVA[0], e.amps[1] / ampsPerMVA[1]}
		fallthrough
	case "mva":
		// Find the zero-sequence impedance of the given angle with which |2 z1 + z0| / 3 gives the one-phase level.
		z1, direction, loopOhm := draft.Impedance(e.kv*e.kv/e.mva[0], e.x1r1), draft.Impedance(1, e.x0r0), 3*e.kv*e.kv/e.mva[1]
		along := 2 * z1 / direction
		e.z = [3]complex128{direction * complex(math.Sqrt(loopOhm*loopOhm-imag(along)*imag(along))-real(along), 0), z1, z1}
	default:
		for i := range e.z {
			if e.perUnitGiven[1] {
				e.z[i] = e.perUnit[i] * baseOhm
			}
		}
		if e.phases == 1 {
			e.z[0], e.z[2], e.zeroStated = e.z[1], e.z[1], true
		}
		e.mva = [2]float64{e.kv * e.kv / cmplx.Abs(e.z[1]), 3 * e.kv * e.kv / cmplx.Abs(2*e.z[1]+e.z[0])}
	}
	e.amps = [2]float64{e.mva[0] * ampsPerMVA[0], e.mva[1] * ampsPerMVA[1]}
	for i := range e.z {
		if e.perUnitGiven == [3]bool{} {
			e.perUnit[i] = e.z[i] / baseOhm
		}
	}
}

// A `Vsource` becomes a source, from fault levels, currents, ohms or per unit. One of a single phase is one phase of a source on a
// bus of its own, `NAME.behind`.
//
//reference:opendss The network
func (b *builder) addSource(o *script.Object) {
	phases := o.Int("phases", 3, maxWires)
	if b.isCutOff(o, phases) {
		return
	}
	t := b.bus1(o, phases, phases)
	if p, given := o.Last("bus2"); given && !b.terminal(p, phases, phases).grounded() {
		p.Failf("a source in series, or with an ungrounded star point, is not supported")
	}
	isSingle := phases == 1 && t.nodes[0].IsPhase()
	if isPositive := strings.HasPrefix(o.Word("sequence", "p"), "p"); !isSingle && (!isPositive || !slices.Equal(t.nodes, grid.ThreePhase())) {
		o.Failf("a source must be on one of the nodes 1, 2 and 3, or on all three in positive sequence")
	}
	if hz := o.Positive("frequency", o.FrequencyHz); hz != b.script.FrequencyHz {
		o.Failf("it runs at %g Hz, and the circuit at %g Hz; put Set DefaultBaseFrequency before New Circuit", hz, b.script.FrequencyHz)
	}
	b.noteDefault(o, "basekv")
	e := equivalent{phases: 3, kv: 115, baseMVA: 100, by: "mva", mva: [2]float64{2000, 2100}, x1r1: 4, x0r0: 3, named: map[string]bool{}}
	e.derive()
	for _, p := range o.All() {
		if e.set(p); p.Ends {
			e.derive()
		}
	}
	e.derive()
	source, kv := grid.Source{Name: b.Unique("source", o.Name), Bus: t.bus, AngleDeg: o.Number("angle", 0)}, e.kv
	if isSingle { // whose basekv is to ground
		kv, source.Bus = draft.Round(math.Sqrt(3)*kv), b.BusBeside(t.bus, o.Name+".behind")
		source.AngleDeg = math.Mod(source.AngleDeg+120*float64(t.nodes[0]-grid.A), 360)
		b.AddJumper(o.Name+draft.SwitchSuffix, source.Bus, t.bus, t.nodes)
	}
	source.KV = draft.Round(kv * o.Positive("pu", 1))
	b.coverSourceShapes(o, kv, source.KV)
	z1, z0 := b.sourceImpedance(o, &e, kv)
	if cmplx.Abs(z0) > ungroundedOhm {
		z0 = ungroundedOhm
	}
	draft.SetImpedance(&source, z1, z0)
	b.Sources, b.sourceKV = append(b.Sources, source), append(b.sourceKV, kv)
	b.rate(o, t.bus, grid.Leg{grid.A, grid.B}, kv)
}

func (b *builder) sourceImpedance(o *script.Object, e *equivalent, lineKV float64) (z1, z0 complex128) {
	ideal, ratio := complex(1e-6, 0.001), b.frequencyRatio(o)
	if p, given := o.Last("puzideal"); given {
		ideal = p.Complex()
	}
	model, _ := o.Last("model")
	isIdeal := model.Name != "" && model.Choice("thevenin", "ideal") == 1
	switch {
	case b.supplied.SourceMVA > 0:
		var earthing complex128
		if e.zeroStated && !isIdeal && draft.Finite(e.z[:]...) {
			earthing = atRatio(draft.Earthing(e.z[1], e.z[0]), ratio)
		}
		return b.SuppliedStrength(b.supplied, o.String(), lineKV, earthing)
	case isIdeal && ratio > 1:
		model.Failf("OpenDSS passes over it for a source whose basefreq is below the circuit's frequency")
	case isIdeal:
		z1 = ideal * complex(e.kv*e.kv/e.baseMVA, 0)
		return z1, z1
	case e.last == nil:
		b.Note("no source strength is given, so OpenDSS's default of 2000 MVA applies (supply --source-mva)", o.String())
	case e.z[1] == 0 || !draft.Finite(e.z[:]...) || real(e.z[0]) < 0:
		e.last.Failf("its data give no impedance: the one-phase fault level must be under 1.5 times the three-phase; or supply --source-mva")
	case cmplx.Abs(e.z[2]-e.z[1]) > 1e-9*cmplx.Abs(e.z[1]):
		e.last.Failf("a negative-sequence impedance other than the positive-sequence one is not supported")
	case !e.zeroStated:
		b.Note("no strength is given for ground faults, so it is left from OpenDSS's defaults (give r0 and x0, or mvasc1)", o.String())
	}
	if lacking := e.lacking(); e.last != nil && len(lacking) > 0 {
		b.Note(defaultsNote, fmt.Sprintf("%s (%s)", o, strings.Join(lacking, ", ")))
	}
	return atRatio(e.z[1], ratio), atRatio(e.z[0], ratio)
}

// setPart sets the resistance or the reactance, by the property's first letter.
func setPart(z *complex128, p script.Property) {
	if p.Name[0] == 'r' {
		*z = complex(p.Number(), imag(*z))
	} else {
		*z = complex(real(*z), p.Number())
	}
}
