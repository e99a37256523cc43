// Package cim turns the distribution profile of CIM XML into a draft grid. Equipment has terminals, which meet at connectivity nodes.
// Values are in volts, watts, ohms, siemens and metres.
package cim

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

type builder struct {
	*draft.Draft
	*document
	supplied    draft.Supplied
	frequencyHz float64
	buses       map[*object]int
	// stars counts each bus's star points, and unitStars has the one that its single-phase transformers share.
	stars     map[int]grid.Node
	unitStars map[int]grid.Node
	// ratedKV holds the line-to-line voltages of each transformer's windings, or zeros for a regulator.
	ratedKV [][]float64
	// sourceKV is each source's nominal voltage.
	sourceKV []float64
	// acrossKV is the voltage across both halves, for each bus behind a centre tap.
	acrossKV map[int]float64
}

const degreesPerRadian = 180 / math.Pi

type readers map[string]func(*builder, *object)

// networkReaders add what gives the buses their voltages, which shuntReaders need.
func networkReaders() readers {
	r := readers{
		"EnergySource": (*builder).addSource, "ACLineSegment": (*builder).addLine, "SeriesCompensator": (*builder).addCompensator,
		"PowerTransformer": (*builder).addTransformer,
	}
	for _, class := range []string{breaker, recloser, fuse, "Switch", "LoadBreakSwitch", "Disconnector", "Sectionaliser", "Jumper"} {
		r[class] = (*builder).addSwitch
	}
	return r
}

func shuntReaders() readers {
	return readers{
		"EnergyConsumer": (*builder).addLoad, "ConformLoad": (*builder).addLoad, "NonConformLoad": (*builder).addLoad,
		"LinearShuntCompensator": (*builder).addCapacitor, "PowerElectronicsConnection": (*builder).addInverter,
		"SynchronousMachine": (*builder).addMachine, "AsynchronousMachine": (*builder).addInductionMachine,
	}
}

// Read builds the circuit of a file.
func Read(path string, supplied draft.Supplied) (*draft.Draft, error) {
	doc, err := readDocument(path)
	if err != nil {
		return nil, err
	}
	name := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	if feeders := doc.ofClass("Feeder"); len(feeders) == 1 {
		name = feeders[0].name()
	}
	b := &builder{
		Draft: draft.New(name), document: doc, supplied: supplied,
		buses: map[*object]int{}, stars: map[int]grid.Node{}, unitStars: map[int]grid.Node{}, acrossKV: map[int]float64{},
	}
	if err := b.checkProfile(); err != nil {
		return nil, err
	}
	if stated := b.ofClass("BaseFrequency"); len(stated) > 0 {
		b.frequencyHz = stated[0].positive("frequency")
	}
	b.addAll(networkReaders())
	spread := b.Spreader(b.ratedKV)
	for i, source := range b.Sources {
		spread(source.Bus, b.sourceKV[i])
	}
	b.spreadCentreTaps()
	b.addAll(shuntReaders())
	b.refuseUnread()
	return b.Draft, b.problems.Err()
}

func (d *document) ofClass(class string) (objects []*object) {
	for _, o := range d.objects {
		if o.class == class {
			objects = append(objects, o)
		}
	}
	return objects
}

// A file in kV and MW, as the transmission profiles have it, is refused. So is one with no `ConnectivityNode`.
//
//reference:cim What is refused
func (b *builder) checkProfile() error {
	const leastV = 100
	for _, base := range b.ofClass("BaseVoltage") {
		if volts := base.numberOr("nominalVoltage", 0); volts > 0 && volts < leastV {
			return fmt.Errorf("%s: a base voltage of %g must be in kV; only the distribution profile is read, which is in volts and watts", base.place(), volts)
		}
	}
	if len(b.ofClass("ConnectivityNode")) == 0 {
		return fmt.Errorf("%s: there is no ConnectivityNode; export the distribution profile, as one file", b.path)
	}
	return nil
}

// Equipment that is not `normallyInService` is named in `left_out`. `--leave-out CLASS.NAME` takes out any other, but for a source.
// A fuse, a breaker or a recloser is then a plain switch.
//
//reference:cim What is refused
func (b *builder) addAll(classes readers) {
	for _, o := range b.objects {
		add := classes[o.class]
		if add == nil || b.problems.Full() {
			continue
		}
		b.item, b.flawed = o.String(), false
		if o.class == "EnergySource" {
			b.item = ""
		} else if b.Omits(b.supplied, b.item) && !isProtective(o) {
			continue
		}
		b.Reading = &draft.Origin{Place: o.place(), Item: b.item}
		if b.normally(o, "normallyInService", "inService", true) {
			add(b, o)
		} else {
			b.LeaveOut(outOfService, o.String())
			o.isRead = false
		}
	}
	b.Reading, b.item, b.flawed = nil, "", false
}

const (
	otherStateNote = "these are taken in their normal state, though the file has them in the other now"
	outOfService   = "as it is out of service"
)

// normally returns a normal state, or else the present one, and notes if the two differ.
func (b *builder) normally(o *object, normalName, presentName string, usual bool) bool {
	normal := o.flag(normalName, o.flag(presentName, usual))
	if o.flag(presentName, normal) != normal {
		b.NoteInFull(otherStateNote, o.String())
	}
	return normal
}

// busesOf gives the buses of equipment with so many terminals.
func (b *builder) busesOf(o *object, count int) []int {
	buses, terminals := make([]int, count), o.parts("Terminal", "sequenceNumber")
	if len(terminals) != count {
		o.failf("it has %d terminals in this file, and needs %d", len(terminals), count)
		return nil
	}
	for i, terminal := range terminals {
		buses[i] = b.busOf(terminal)
	}
	if count == 2 && buses[0] == buses[1] {
		o.failf("both its terminals are on one node")
	}
	b.locate(o, buses)
	return buses
}

// A `ConnectivityNode` is a bus. A `Terminal` that is not `connected` gets a bus of its own.
//
//reference:cim What is read
func (b *builder) busOf(terminal *object) int {
	terminal.text("sequenceNumber") // a winding names its terminal
	node := terminal.one("ConnectivityNode")
	bus, known := b.buses[node]
	if !known {
		bus = len(b.Buses)
		b.buses[node], b.Buses = bus, append(b.Buses, grid.Bus{Name: b.Unique("bus", node.name())})
	}
	if !terminal.flag("connected", true) {
		b.NoteInFull("these terminals are not connected", terminal.name())
		return b.BusBeside(bus, terminal.name()+".end")
	}
	return bus
}

// locate puts equipment's first and last buses at the ends of its route, unless they have places.
func (b *builder) locate(o *object, buses []int) {
	const longestRoute = 1000
	locations := o.links["Location"]
	if len(locations) != 1 || len(locations[0].links["PositionPoint"]) > longestRoute {
		return
	}
	var first, last *object
	for _, point := range locations[0].links["PositionPoint"] {
		if first == nil || point.numberOr("sequenceNumber", 0) < first.numberOr("sequenceNumber", 0) {
			first = point
		}
		if last == nil || point.numberOr("sequenceNumber", 0) > last.numberOr("sequenceNumber", 0) {
			last = point
		}
	}
	put := func(bus *grid.Bus, point *object) {
		if point != nil && bus.X == 0 && bus.Y == 0 {
			bus.X, bus.Y = point.numberOr("xPosition", 0), point.numberOr("yPosition", 0)
		}
	}
	put(&b.Buses[buses[0]], first)
	put(&b.Buses[buses[len(buses)-1]], last)
}

// newStar is a star point that nothing else on a bus has.
func (b *builder) newStar(o *object, bus int) grid.Node {
	b.stars[bus] = max(grid.Neutral, b.stars[bus]+1)
	if b.stars[bus] > grid.LastNode {
		o.failf("its bus has too many star points that are not solidly grounded")
	}
	return b.stars[bus]
}

// impedance reads one that is mostly reactance, as a source's or a transformer's is. It is 0 if neither part is given.
func (b *builder) impedance(o *object, r, x string) complex128 {
	z := o.pair(r, x)
	switch {
	case real(z) != 0 && !o.has(x):
		o.failf("it has %s, and %s is missing", r, x)
	case imag(z) != 0 && !o.has(r):
		b.Note("these resistances are missing, and are taken to be 0", r+" of "+o.String())
	}
	return z
}

// An `EnergySource` has three phases, and is read at its `voltageMagnitude`. Without impedances it needs `--source-mva`.
//
//reference:cim What is read
func (b *builder) addSource(o *object) {
	buses, nominalKV := b.busesOf(o, 1), o.positive("nominalVoltage")/1000
	requirePhases(grid.ThreePhase(), o.all("Terminal")...)
	var z1, z0 complex128
	if b.supplied.SourceMVA > 0 {
		z1, z0 = b.SuppliedStrength(b.supplied, o.name(), nominalKV, draft.Earthing(o.pair("r", "x"), o.pair("r0", "x0")))
	} else {
		z1, z0 = b.impedance(o, "r", "x"), b.impedance(o, "r0", "x0")
	}
	if z1 == 0 || z0 == 0 {
		o.failf("it needs an impedance in both sequences (supply --source-mva)")
	}
	if b.flawed {
		return
	}
	source := grid.Source{
		Name: b.Unique("source", o.name()), Bus: buses[0],
		KV: draft.Round(cmp.Or(o.numberOr("voltageMagnitude", 0)/1000, nominalKV)), AngleDeg: draft.Round(o.numberOr("voltageAngle", 0) * degreesPerRadian),
	}
	draft.SetImpedance(&source, z1, z0)
	b.Sources, b.sourceKV = append(b.Sources, source), append(b.sourceKV, draft.Round(nominalKV))
}
