package opendss

import (
	"cmp"
	"fmt"
	"math/cmplx"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
)

// span is a line as its properties leave it.
type span struct {
	construction
	length float64
	// The length is in lengthUnitM, and perUnit of that make one unit of the construction.
	lengthUnitM, perUnit float64
	// statedUnitM is the last unit named. It survives where OpenDSS forgets the unit, and only labels the length.
	statedUnitM float64
	// stale is set from a change of sequence values until the matrices are next worked out.
	stale, capacitanceGiven, coded, isSwitch bool
	layout                                   *layout
	earthModel                               int
}

// ratioOf is one unit over another, or 1 if either is not named.
func ratioOf(unitM, otherM float64) float64 {
	if unitM == 0 || otherM == 0 {
		return 1
	}
	return unitM / otherM
}

func (s *span) derive() {
	if s.phases == 1 {
		s.z0, s.c0 = s.z1, s.c1
	}
	s.construction.derive()
	s.stale = false
}

// build is what OpenDSS does to a line when it builds the circuit's matrix.
func (s *span) build() {
	if !s.stale {
		return
	}
	if !s.capacitanceGiven { // the default is for 1000 feet
		s.c1, s.c0, s.capacitanceGiven = s.c1*ratioOf(s.lengthUnitM, metresPerKft), s.c0*ratioOf(s.lengthUnitM, metresPerKft), true
	}
	s.derive()
}

// own makes the impedances the line's own, for one unit of its length, whatever unit came before.
func (s *span) own(name string) {
	s.name, s.lengthUnitM, s.perUnit, s.coded, s.layout = name, 0, 1, false, nil
}

func (s *span) takeCode(code construction) {
	if !code.bySequence {
		code.z1, code.z0, code.c1, code.c0, code.given = s.z1, s.z0, s.c1, s.c0, s.given
	}
	code.copied = code.copied || s.copied
	s.construction, s.perUnit, s.coded, s.layout = code, ratioOf(code.unitM, s.lengthUnitM), true, nil
	if s.bySequence {
		s.derive()
	}
}

func (s *span) takeLike(other span, whole bool) {
	if whole {
		name := s.name
		if *s = other; !s.coded {
			s.name = name
		}
		return
	}
	s.phases, s.z, s.y, s.z1, s.z0, s.c1, s.c0 = other.phases, other.z, other.y, other.z1, other.z0, other.c1, other.c0
	s.length, s.bySequence, s.capacitanceGiven, s.frequencyHz = other.length, other.bySequence, other.capacitanceGiven, other.frequencyHz
}

// replayLine returns a line as it stands after its last assignment.
//
// An edit always counts, however late, and each line has its own `rho` and earth model. OpenDSS may keep older matrices.
//
//reference:opendss Where it differs from OpenDSS
func (b *builder) replayLine(o *script.Object, whole bool) span {
	key := replayKey{o, whole}
	if known := b.spans[key]; known != nil {
		return *known
	}
	s := span{construction: defaultConstruction(o.Name, o.FrequencyHz), length: 1, perUnit: 1, earthModel: o.EarthModel}
	builds := 0
	for _, p := range o.All() {
		if p.Builds != builds {
			builds = p.Builds
			s.build()
		}
		b.setLine(&s, o, p, whole)
	}
	b.spans[key] = &s
	return s
}

func (b *builder) setLine(s *span, o *script.Object, p script.Property, whole bool) {
	switch p.Name {
	case "like":
		p.Replace()
		other := b.replayLine(p.Code, whole)
		if all := p.Code.All(); len(all) > 0 && all[len(all)-1].Builds != p.Builds {
			other.build()
		}
		s.takeLike(other, whole)
		s.copied = true
	case "linecode":
		p.Replace()
		s.takeCode(b.lineCode(p.Code, whole))
	case "length":
		s.length = p.Number()
	case "units":
		if s.perUnit *= ratioOf(s.lengthUnitM, metres(p)); s.coded {
			s.perUnit = ratioOf(s.unitM, metres(p))
		}
		s.lengthUnitM, s.statedUnitM = metres(p), metres(p)
	case "phases":
		if phases := p.Int(1, maxWires); phases != s.phases && s.layout == nil {
			if !s.bySequence && whole {
				p.Failf("its impedance matrix has %d phases", s.phases)
			}
			s.phases = phases
			s.derive()
		}
	case "switch":
		if s.isSwitch = p.Bool(); s.isSwitch {
			b.leaveLayout(s, p)
			s.own(o.Name)
			s.z1, s.z0, s.c1, s.c0, s.length, s.stale = 1+1i, 1+1i, 1.1, 1, 0.001, true
		}
	case "earthmodel":
		s.earthModel = p.EarthModel()
	case "geometry":
		s.layout, s.coded, s.stale = &layout{geometry: b.script.Named(p, "linegeometry")}, false, false
	case "spacing":
		s.layout, s.coded, s.stale = &layout{reduce: true}, false, false
		s.layout.setSpacing(b.script.Named(p, "linespacing"))
	case "wires", "cncables", "tscables":
		if s.layout == nil || s.layout.geometry != nil {
			p.Failf("the spacing must come first")
			return
		}
		s.layout = s.layout.clone()
		b.setConductors(s.layout, p)
	default:
		b.setImpedance(s, o, p)
	}
}

// leaveLayout keeps the number of wires of a geometry or spacing whose impedances are about to be replaced.
func (b *builder) leaveLayout(s *span, p script.Property) {
	if s.layout == nil {
		return
	}
	if strings.HasSuffix(p.Name, "matrix") {
		p.Failf("a matrix cannot amend a geometry or a spacing; give a line code instead")
	}
	s.phases = b.wiresOf(s.layout)
	s.construction.derive()
}

func (b *builder) setImpedance(s *span, o *script.Object, p script.Property) {
	if slices.Contains([]string{"r1", "x1", "r0", "x0", "c1", "c0", "b1", "b0", "rmatrix", "xmatrix", "cmatrix"}, p.Name) {
		b.leaveLayout(s, p)
	}
	if s.set(p) {
		s.own(o.Name)
		s.stale = s.stale || s.bySequence
		s.capacitanceGiven = s.capacitanceGiven || p.Name[0] == 'c' || p.Name[0] == 'b'
	}
}

// finishLine returns a line as OpenDSS solves it, with perUnit for its final construction.
func (b *builder) finishLine(o *script.Object, whole bool) span {
	s := b.replayLine(o, whole)
	if s.layout != nil {
		copied := s.copied
		s.construction = b.fromLayout(o, s.layout, wires.Earth{Model: wires.Model(s.earthModel), ResistivityOhmM: s.resistivity, FrequencyHz: b.script.FrequencyHz})
		s.perUnit, s.coded, s.copied = ratioOf(1, s.lengthUnitM), true, copied
		return s
	}
	if s.stale && !s.bySequence && !s.isSwitch && whole {
		b.Note("as in OpenDSS, sequence values hold although a matrix came after them", o.String())
	}
	s.build()
	return s
}

// totals lists the impedances and admittances of the whole length.
func (s *span) totals(frequencyHz float64) []complex128 {
	z, y := s.at(frequencyHz)
	length := complex(s.length/s.perUnit, 0)
	return slices.Concat(slices.Concat(z.Scaled(length), y.Scaled(length))...)
}

// noteCopy tells the user of a copy that OpenDSS would not make whole.
func (b *builder) noteCopy(o *script.Object, s *span) {
	partial := b.finishLine(o, false)
	if !slices.EqualFunc(s.totals(b.script.FrequencyHz), partial.totals(b.script.FrequencyHz), func(a, b complex128) bool { return cmplx.Abs(a-b) <= 1e-6*cmplx.Abs(b) }) {
		b.Note(script.PartialCopy, o.String())
	}
}

// fillDefaults gives a line the user's zero sequence if it has none, and names whatever is left to OpenDSS's defaults.
func (b *builder) fillDefaults(o *script.Object, s *span) {
	var zero, positive []string
	for i, name := range sequenceValues {
		switch {
		case s.stated[i]:
		case name[1] == '1':
			positive = append(positive, name)
		case s.phases > 1: // one phase has only r1 and x1
			zero = append(zero, name)
		}
	}
	if len(zero) > 0 && s.bySequence && b.supplied.LineZ0Z1 > 0 {
		b.Applies(draft.LineZ0Z1, o.String())
		if !s.stated[0] {
			s.z0 = complex(b.supplied.LineZ0Z1*real(s.z1), imag(s.z0))
		}
		if !s.stated[1] {
			s.z0 = complex(real(s.z0), b.supplied.LineZ0Z1*imag(s.z1))
		}
		s.z, zero = wires.Sequence(s.phases, s.z1, s.z0), nil
	}
	if len(positive) > 0 {
		b.Note(defaultsNote, fmt.Sprintf("%s (%s)", o, strings.Join(slices.Concat(positive, zero), ", ")))
	} else if len(zero) > 0 {
		b.Note(fmt.Sprintf("these lines have no %s, so OpenDSS's defaults give their zero sequence (supply --line-z0z1)", strings.Join(zero, " and ")), o.String())
	}
	if slices.Contains(zero, "r0") && real(s.z0) < real(s.z1) {
		b.Note("OpenDSS's default leaves these lines less resistance in zero sequence than in positive, which no real line has, "+
			"so their ground faults are overstated (supply --line-z0z1)", o.String())
	}
}

// placed is where a line's ends are in the draft. An end that is open has a switch.
type placed struct {
	line     int
	switches [2]int
}

// A `Line` may have sequence values, matrices, a `LineCode`, a `LineGeometry` or a `LineSpacing`. It may have bare wires,
// concentric-neutral or tape-shielded cables, and any of the three earth models. Wires and cables give it a `withstand_ka`, and a
// line code does not.
//
//reference:opendss The network
func (b *builder) addLine(o *script.Object) {
	bus1, hasFrom := o.Last("bus1")
	bus2, hasTo := o.Last("bus2")
	if !hasFrom || !hasTo {
		if o.Replace(); o.Enabled() {
			o.Failf("it needs both bus1 and bus2")
		}
		return
	}
	s := b.finishLine(o, true)
	if s.copied {
		b.noteCopy(o, &s)
	}
	if s.layout == nil && !s.isSwitch {
		b.fillDefaults(o, &s)
	}
	if s.coded && s.layout == nil && s.unitM == 0 && s.lengthUnitM != 0 {
		b.Note("these line codes name no unit, so their ohms are for one of each line's own, as in OpenDSS", s.name+" on "+o.String())
	}
	if s.length < 0 {
		o.Failf("its length is negative")
	}
	open := [2]bool{o.Open(1, s.phases), o.Open(2, s.phases)}
	from, to := nodeNumbers(bus1, s.phases, s.phases), nodeNumbers(bus2, s.phases, s.phases)
	for wire := s.phases - 1; wire >= 0 && s.phases > 1; wire-- {
		if from[wire] == 0 && to[wire] == 0 {
			s.ground(wire)
			from, to = slices.Delete(from, wire, wire+1), slices.Delete(to, wire, wire+1)
		}
	}
	// With no unit anywhere the ohms are still right, and the length is taken as thousands of feet.
	if !s.coded {
		s.unitM = 0
	}
	lengthUnitKm := cmp.Or(s.lengthUnitM, s.unitM, s.statedUnitM, metresPerKft) / 1000
	perKm := complex(1/(s.perUnit*lengthUnitKm), 0)
	z, y := s.at(b.script.FrequencyHz)
	z, y = z.Scaled(perKm), y.Scaled(perKm)
	circuits, first := circuitsOf(from), 0
	b.refuseCoupling(o, z, y, circuits)
	for _, circuit := range circuits {
		count := len(circuit)
		b.addCircuit(o, open, branch{
			from: b.placed(bus1, b.seated(bus1, circuit)), to: b.placed(bus2, b.seated(bus2, to[first:first+count])),
			construction: s.name, z: among(z, first, count), y: among(y, first, count),
			lengthKm: max(s.length*lengthUnitKm, 1e-9), withstandKA: s.withstandKA,
		})
		first += count
	}
	if len(circuits) > 1 {
		delete(b.lines, o) // a device would protect only one of them
		b.Note("these lines have over four wires, and become a line for each circuit", o.Name)
	}
}

// addCircuit adds a line that may be open at either end.
func (b *builder) addCircuit(o *script.Object, open [2]bool, br branch) {
	// A line that is open at one end is still live. A switch has no length to speak of.
	halfOpen := o.Enabled() && open[0] != open[1] && br.lengthKm > draft.JumperKm
	br.open = !o.Enabled() || open[0] || open[1]
	delete(b.lines, o)
	b.addBranch(o, br)
	if at, added := b.lines[o]; added && halfOpen {
		end := slices.Index(open[:], true)
		b.Lines[at.line].Open = false
		at.switches[end] = b.OpenEnd(at.line, end == 1)
		b.lines[o] = at
	}
}
