package cim

import (
	"cmp"
	"math"
	"math/cmplx"
	"slices"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
)

// switchgearOhm is the most that a connection within a substation has.
const switchgearOhm = 0.01

// construction is a metre of line, with a row for each of its wires.
type construction struct {
	name                   string
	z, y                   wires.Matrix
	withstandKA, hotFactor float64
}

// An `ACLineSegment` has its own impedances, or a `PerLengthImpedance` by phase or by sequence, or wires and cables in a `WireSpacingInfo`.
// Its neutrals are grounded all along. A `SeriesCompensator` is a line of 1 m.
//
//reference:cim What is read
func (b *builder) addLine(o *object) {
	buses, phases, metres := b.busesOf(o, 2), o.parts("ACLineSegmentPhase", "sequenceNumber"), o.numberOr("length", 0)
	var nodes []grid.Node
	for _, phase := range phases {
		nodes = append(nodes, phase.phase("phase"))
	}
	if nodes == nil {
		nodes = phasesAt(o)
	}
	requirePhases(nodes, o.all("Terminal")...)
	var c construction
	perLength, spacing := o.optional("PerLengthPhaseImpedance", "PerLengthSequenceImpedance"), o.optional("WireSpacingInfo")
	switch {
	case metres < 0:
		o.failf("length must not be negative")
	case perLength == nil && spacing == nil:
		nodes, metres = withoutNeutrals(nodes), cmp.Or(metres, 1)
		c = b.bySequence(o, len(nodes), 1/metres)
	case !o.has("length"):
		o.failf("length is missing")
	case perLength == nil:
		c, nodes = b.byWires(o, spacing, phases)
	case perLength.class == "PerLengthSequenceImpedance":
		nodes = withoutNeutrals(nodes)
		c = b.bySequence(perLength, len(nodes), 1)
	default:
		c, nodes = b.byMatrix(o, perLength, phases, len(nodes))
		b.checkUnit(o, c, metres)
	}
	b.addConductor(o, buses, nodes, c, metres)
}

func (b *builder) addCompensator(o *object) {
	const metres = 1000 * draft.LumpKm
	buses, nodes := b.busesOf(o, 2), phasesAt(o)
	c := b.bySequence(o, len(nodes), 1/metres)
	if !b.flawed {
		line := b.AddJumper(o.name(), buses[0], buses[1], nodes)
		b.Lines[line].Conductor = b.Conductor(c.name, c.z.Scaled(1000), nil)
	}
}

// addConductor adds a line, without its neutrals.
//
// Exporters write 1 m where they know no length. So a line of up to 5 m with over 0.01 Ω keeps its ohms and is taken to be 1 km long,
// with a note. It would otherwise count as switchgear.
//
//reference:cim What is read
func (b *builder) addConductor(o *object, buses []int, nodes []grid.Node, c construction, metres float64) {
	phases := withoutNeutrals(nodes)
	if len(phases) == 0 {
		o.failf("it has no phase")
	}
	if b.flawed {
		return
	}
	for wire := len(c.z) - 1; wire >= 0; wire-- {
		if !nodes[wire].IsPhase() {
			c.z, c.y = c.z.Kron(wire), c.y.Without(wire)
		}
	}
	index := b.AddJumper(o.name(), buses[0], buses[1], phases)
	if metres == 0 {
		return
	}
	km := metres / 1000
	if km > draft.JumperKm && c.z[0][0] == 0 {
		b.Note("these lines have no impedance in the file", o.name())
	}
	if km <= draft.JumperKm && metres*cmplx.Abs(c.z[0][0]) > switchgearOhm {
		km = 1
		b.Note("these lines are too short for their impedance, which they keep, and are taken to be 1 km long", o.name())
	}
	line, perKm := &b.Lines[index], complex(draft.Round(metres/km), 0)
	line.LengthKm, line.Conductor = draft.Round(km), b.Wire(c.name, c.z.Scaled(perKm), c.y.Scaled(perKm), c.withstandKA)
	if conductor := &b.Conductors[line.Conductor]; c.hotFactor > 1 {
		conductor.OutageRFactor = max(conductor.OutageRFactor, draft.Round(c.hotFactor))
	}
}

func (b *builder) bySequence(o *object, phases int, scale float64) construction {
	z1, z0 := complex(o.number("r"), o.number("x")), o.wholePair("r0", "x0")
	if z0 == 0 && z1 != 0 {
		b.Applies(draft.LineZ0Z1, o.name())
		if b.supplied.LineZ0Z1 == 0 {
			o.failf("it has no zero sequence (supply --line-z0z1)")
		}
		z0 = z1 * complex(b.supplied.LineZ0Z1, 0)
	}
	y := wires.Sequence(phases, complex(0, o.numberOr("bch", 0)), complex(0, o.numberOr("b0ch", 0)))
	return construction{name: o.name(), z: wires.Sequence(phases, z1, z0).Scaled(complex(scale, 0)), y: y.Scaled(complex(scale, 0))}
}

// byMatrix also gives the node of each row. One that no wire names is a neutral.
func (b *builder) byMatrix(line, o *object, phases []*object, listed int) (construction, []grid.Node) {
	const withNeutral = 4
	count := int(o.positive("conductorCount"))
	if count != listed && (count != withNeutral || listed != 3 || namesNeutral(phases)) {
		line.failf("it has %d phases, and its %.100s has %d", listed, o, count)
		return construction{}, nil
	}
	var rows []float64
	for row := range count {
		rows = append(rows, float64(row+1))
	}
	nodes := slices.Repeat([]grid.Node{grid.Neutral}, count)
	for _, w := range b.matchWires(line, phases, o, rows) {
		nodes[w.at] = w.node
	}
	cells := map[[2]int]*object{}
	for _, cell := range o.parts("PhaseImpedanceData", "row") {
		row, column := int(cell.positive("row"))-1, int(cell.positive("column"))-1
		at := [2]int{max(row, column), min(row, column)}
		if other := cells[at]; at[1] < 0 || at[0] >= count || (other != nil && other.pair("r", "x") != cell.pair("r", "x")) {
			cell.failf("row %d and column %d are outside its matrix, or have other values already", row+1, column+1)
		}
		cells[at] = cell
	}
	if len(cells) != count*(count+1)/2 {
		o.failf("it has %d of the %d entries of its lower triangle", len(cells), count*(count+1)/2)
	}
	if b.flawed {
		return construction{}, nil
	}
	cell := func(i, j int) *object { return cells[[2]int{max(i, j), min(i, j)}] }
	return construction{
		name: o.name(),
		z:    wires.Fill(count, func(i, j int) complex128 { return complex(cell(i, j).number("r"), cell(i, j).number("x")) }),
		y:    wires.Fill(count, func(i, j int) complex128 { return complex(0, cell(i, j).numberOr("b", 0)) }),
	}, nodes
}

// OpenDSS exports a line that has a matrix of its own, named `_PUZ`, as if its length had been in miles. If it was not, the impedance is
// up to 5,280 times too low. Such a line is refused, unless its length is a round number of miles or its impedance is negligible in
// any unit. Import the OpenDSS model itself, or accept the file's values with `--leave-out length-units`.
//
//reference:cim What is refused
func (b *builder) checkUnit(o *object, c construction, metres float64) {
	const item, metresPerMile, feetPerMile, leastOhmPerMile = "length-units", 1609.344, 5280, 0.1
	if b.flawed || !strings.HasSuffix(c.name, "_PUZ") {
		return
	}
	ohmPerM, miles := cmplx.Abs(c.z[0][0]), metres/metresPerMile
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(miles, 'g', 4, 64), 64)
	isInMiles := math.Abs(rounded-miles) <= 1e-7*miles && ohmPerM*metresPerMile > leastOhmPerMile
	if !isInMiles && ohmPerM*metres*feetPerMile > switchgearOhm && !b.Omits(b.supplied, item) {
		b.item = item
		o.failf("OpenDSS exported its impedance as if its length were in miles, and the true unit is lost; import the OpenDSS model itself")
	}
}
