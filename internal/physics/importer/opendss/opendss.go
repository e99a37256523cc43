// Package opendss turns an OpenDSS model into a draft grid. Defaults, and the side effects of
// one property on another, are those of OpenDSS.
package opendss

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
)

// maxWires bounds the conductors of one element.
const maxWires = 24

type builder struct {
	*draft.Draft
	script   *script.Script
	supplied draft.Supplied

	buses       map[string]int
	neutrals    map[int][]int // the OpenDSS nodes that are each bus's neutrals
	lines       map[*script.Object]placed
	banks       map[*script.Object]*bank
	codes       map[replayKey]*construction
	spans       map[replayKey]*span
	replayed    map[*script.Object]*bank
	geometries  map[geometryKey]*construction
	deviceNames map[string]bool
	// switched are the capacitors that have a control.
	switched map[*script.Object]bool
	boosted  map[int]*boostedBus
	// seats is by a bus and the number of an OpenDSS node.
	seats map[[2]int]seat
	// loadOf and siteOf give what the grid's loads and sites came from, by their names.
	loadOf, siteOf map[string]*script.Object
	shapes         map[*script.Object]*shape
	builtIn        *shape
	// negativeLoads are the sites that stand for those.
	negativeLoads []int
	// habits has one for each load.
	habits []habit
	// leastShare is the least share of its peak that any load draws.
	leastShare float64
	ratings    []rating
	stars      []starPoint
	// ratedKV holds the line-to-line voltage that each transformer's windings imply, without taps.
	ratedKV  [][]float64
	sourceKV []float64
}

// Read runs a master file and builds its circuit.
func Read(path string, supplied draft.Supplied, settle Settle) (*draft.Draft, error) {
	s, err := script.Run(path, supplied.LeaveOut, func(s *script.Script) error { return allocate(s, supplied, settle) })
	if err != nil {
		return nil, err
	}
	if supplied.SourceMVA == 0 && (supplied.SourceXR != 0 || supplied.SourceZ0Z1 != 0) {
		return nil, fmt.Errorf("%s: --source-xr and --source-z0z1 apply to an OpenDSS model only with --source-mva", path)
	}
	b := newBuilder(s, supplied)
	b.coverStatedLoad()
	if err := b.build(); err != nil {
		return nil, err
	}
	for _, note := range s.Notes {
		b.Note(note[0], note[1])
	}
	return b.Draft, s.Done()
}

func newBuilder(s *script.Script, supplied draft.Supplied) *builder {
	return &builder{
		Draft: draft.New(s.Circuit), script: s, supplied: supplied, leastShare: 1,
		buses: map[string]int{}, neutrals: map[int][]int{}, lines: map[*script.Object]placed{}, banks: map[*script.Object]*bank{},
		codes: map[replayKey]*construction{}, spans: map[replayKey]*span{}, replayed: map[*script.Object]*bank{},
		geometries: map[geometryKey]*construction{}, shapes: map[*script.Object]*shape{}, builtIn: builtInShape(),
		switched: map[*script.Object]bool{}, deviceNames: map[string]bool{},
		boosted: map[int]*boostedBus{}, seats: map[[2]int]seat{}, loadOf: map[string]*script.Object{}, siteOf: map[string]*script.Object{},
	}
}

// build reads the circuit as the script now has it.
func (b *builder) build() error {
	s := b.script
	for _, pass := range []func(*script.Object){b.markSwitched, b.markBooster, b.markCircuits, b.addElement, b.addControl} {
		for _, o := range s.Objects {
			b.try(o, pass)
		}
	}
	if err := s.Err(); err != nil {
		return err
	}
	b.groundMachines()
	b.setProfiles()
	b.coverLoadLevels()
	b.growNegativeLoads()
	b.coverLeastLoad()
	b.setVoltages()
	for _, o := range s.Objects {
		if o.Class == "isource" && b.wasDrawn(o) {
			b.try(o, b.addCurrentSource)
		}
	}
	b.checkRatings()
	return s.Err()
}

// try reads an object that has no error so far. If it gets one, no control finds it.
func (b *builder) try(o *script.Object, read func(*script.Object)) {
	if o.Flawed || b.script.Stopped() || o.LeftOut && b.Omits(b.supplied, o.Item()) {
		return
	}
	b.Reading = &draft.Origin{Place: o.Place.String(), Item: o.Item()}
	read(o)
	b.Reading = nil
	b.script.Next(o)
	if o.Flawed {
		delete(b.lines, o)
		delete(b.banks, o)
	}
}

// A `Fault` is passed over, with a note.
//
//reference:opendss The network
func (b *builder) addElement(o *script.Object) {
	switch o.Class {
	case "linecode", "linegeometry", "linespacing", "wiredata", "cndata", "tsdata", "xfmrcode", "tcc_curve", "loadshape",
		"relay", "recloser", "fuse", "swtcontrol", "regcontrol", "capcontrol", "isource":
		return
	case "line": // a line that is out of service may be a tie
		b.addLine(o)
		return
	}
	if !o.Enabled() && !b.wasDrawn(o) {
		o.Replace()
		return
	}
	o.All() // whatever is not read from here on is an error
	switch o.Class {
	case "vsource":
		b.addSource(o)
	case "transformer", "autotrans":
		b.addTransformer(o)
		if t := b.banks[o]; t != nil && slices.ContainsFunc(b.Transformers[t.index].XPercent, func(x float64) bool { return x > grid.MostXPercent }) {
			o.Failf("its reactance is above %d%%", grid.MostXPercent)
		}
	case "reactor":
		b.addReactor(o)
	case "vccs":
		b.addControlledSource(o)
	case "capacitor":
		b.addCapacitor(o)
	case "load":
		first := len(b.Loads)
		b.addLoad(o)
		if len(b.Loads) > first {
			b.loadOf[b.Loads[first].Name] = o
		}
	case "fault":
		if from, to := b.terminals(o, o.Int("phases", 1, maxWires)); to.bus != from.bus && !to.grounded() {
			o.Failf("a fault that joins two buses is not supported; disable it, or make it a line")
		}
		b.pass(o, "faults that the script applies are not part of the grid")
	default:
		if slices.Contains(siteClasses, o.Class) {
			first := len(b.Sites)
			b.addSite(o)
			for _, site := range b.Sites[first:] {
				b.siteOf[site.Name] = o
			}
		} else if !o.Inert() {
			o.Failf("this class changes fault currents and is not supported; disable it, or replace it with a generator or PV system")
		}
	}
}

// pass passes over a whole object, and tells the user why.
func (b *builder) pass(o *script.Object, why string) {
	b.Note(why, o.String())
	o.Replace()
}

// defaultsNote is the topic for whatever a script leaves to OpenDSS's defaults, and which bears on currents.
const defaultsNote = "these are not given in full, so OpenDSS's defaults apply"

// noteDefault tells the user if an object has none of the properties that give its size.
func (b *builder) noteDefault(o *script.Object, names ...string) {
	if !slices.ContainsFunc(o.All(), func(p script.Property) bool { return slices.Contains(names, p.Name) }) {
		b.Note(defaultsNote, fmt.Sprintf("%s (%s)", o, names[0]))
	}
}

// isCutOff passes over an element through which no current can flow, since one of its terminals is open.
//
// Nothing is judged of an element that is disabled or cut off, or of a code that nothing uses.
//
//reference:opendss The language
func (b *builder) isCutOff(o *script.Object, phases int) bool {
	open := (o.Open(1, phases) || o.Open(2, phases)) && !b.wasDrawn(o)
	if open {
		b.pass(o, "left out because a terminal is open")
	}
	return open
}

// frequencyRatio is the circuit's frequency over that at which an object's reactances are given.
func (b *builder) frequencyRatio(o *script.Object) float64 {
	return b.script.FrequencyHz / o.Positive("basefreq", o.FrequencyHz)
}

func atRatio(z complex128, ratio float64) complex128 { return complex(real(z), imag(z)*ratio) }

// terminal is where an element's conductors connect.
type terminal struct {
	bus   int
	nodes []grid.Node
}

func (t terminal) grounded() bool {
	for _, node := range t.nodes {
		if node != grid.Ground {
			return false
		}
	}
	return true
}

// statedTerminal reads bus.node.node. Phases go to nodes 1, 2, 3 and any other conductor to ground, unless it says otherwise.
func (b *builder) statedTerminal(p script.Property, phases, conductors int) terminal {
	return b.seated(p, nodeNumbers(p, phases, conductors))
}

func nodeNumbers(p script.Property, phases, conductors int) []int {
	words, numbers := strings.Split(strings.TrimRight(p.Word(), "."), ".")[1:], make([]int, conductors)
	for i := range numbers {
		if i < len(words) {
			number, err := strconv.Atoi(words[i])
			if err != nil || number < 0 {
				p.Failf("%.20q is not a node number", words[i])
				number = 0
			}
			numbers[i] = number
		} else if i < phases {
			numbers[i] = i + 1
		}
	}
	return numbers
}

// seated finds some nodes of the bus that a property names.
func (b *builder) seated(p script.Property, numbers []int) terminal {
	named := b.bus(busName(p))
	t := terminal{bus: named}
	for _, number := range numbers {
		at, isFurther := b.seats[[2]int{named, number}]
		if !isFurther {
			at = seat{named, b.node(p, named, number)}
		}
		if t.grounded() {
			t.bus = at.bus
		} else if at.bus != t.bus && at.node != grid.Ground {
			p.Failf("it joins two circuits of that bus; give the one on nodes above 3 a bus of its own")
		}
		t.nodes = append(t.nodes, at.node)
	}
	return t
}

// node numbers a bus's neutrals in the order that they come.
func (b *builder) node(p script.Property, bus, number int) grid.Node {
	if number < int(grid.Neutral) {
		return grid.Node(number)
	}
	if !slices.Contains(b.neutrals[bus], number) {
		b.neutrals[bus] = append(b.neutrals[bus], number)
	}
	node := grid.Neutral + grid.Node(slices.Index(b.neutrals[bus], number))
	if node > grid.LastNode {
		p.Failf("a bus may have %d nodes at most", grid.LastNode)
		return grid.Ground
	}
	return node
}

func (b *builder) bus(name string) int {
	index, known := b.buses[name]
	if !known {
		place := b.script.Coordinates[name]
		index = len(b.Buses)
		b.buses[name], b.Buses = index, append(b.Buses, grid.Bus{Name: b.Unique("bus", name), X: place[0], Y: place[1]})
	}
	return index
}

func (b *builder) bus1(o *script.Object, phases, conductors int) terminal {
	p, given := o.Last("bus1")
	if !given {
		o.Failf("bus1 is missing")
		return terminal{b.bus(""), make([]grid.Node, conductors)}
	}
	return b.terminal(p, phases, conductors)
}

// terminals returns both ends of an element whose second end is ground unless bus2 is given.
// A new bus1 grounds it again, unless bus2 was on another bus.
func (b *builder) terminals(o *script.Object, phases int) (from, to terminal) {
	from = b.bus1(o, phases, phases)
	to = terminal{from.bus, make([]grid.Node, phases)}
	var first string
	var second *script.Property
	apart := false
	for _, p := range o.All() {
		switch p.Name {
		case "bus1":
			if first, _, _ = strings.Cut(p.Word(), "."); !apart {
				second = nil
			}
		case "bus2":
			name, _, _ := strings.Cut(p.Word(), ".")
			second, apart = &p, apart || name != first
		}
	}
	if second != nil {
		to = b.terminal(*second, phases, phases)
	}
	return from, to
}

func isDelta(p script.Property) bool { return p.Choice("wye", "y", "ln", "series", "delta", "ll") >= 4 }

// connection is how a load or a source of power sits on its bus.
type connection struct {
	bus   int
	legs  []grid.Leg
	delta bool
	// kv is as the model gives it, and legKV is across one leg.
	kv, legKV float64
}

func (b *builder) connection(o *script.Object) connection {
	phases := o.Int("phases", 3, 3)
	c := connection{kv: o.Positive("kv", 12.47), delta: o.Class == "indmach012"}
	if p, given := o.Last("conn"); given {
		c.delta = isDelta(p)
	}
	conductors := phases + 1
	if c.delta && phases == 3 {
		conductors = 3
	}
	t := b.bus1(o, phases, conductors)
	c.bus, c.legKV = t.bus, legKV(c.kv, phases, c.delta)
	for i := range phases {
		other := conductors - 1
		if c.delta {
			other = (i + 1) % conductors
		}
		c.legs = append(c.legs, grid.Leg{t.nodes[i], t.nodes[other]})
	}
	b.rate(o, c.bus, c.legs[0], c.legKV)
	return c
}

// legKV applies the rule that a rating is line to line, except for one phase.
func legKV(kv float64, phases int, delta bool) float64 {
	if delta || phases == 1 {
		return kv
	}
	return kv / math.Sqrt(3)
}

// groundNeutral adds the impedance that rneut and xneut put from a star point to ground.
// A negative rneut leaves it floating; a star point on node 0 is solidly grounded whatever they say.
func (b *builder) groundNeutral(o *script.Object, bus int, star grid.Node, ohm complex128) {
	if star == grid.Ground && real(ohm) >= 0 && ohm != 0 {
		b.Note("as in OpenDSS, rneut and xneut do nothing to a star point on node 0 (put it on node 4, as in bus.1.2.3.4)", o.String())
	}
	if star != grid.Ground && real(ohm) >= 0 {
		b.AddShunt(o.String()+".neutral", bus, []grid.Leg{{star, grid.Ground}}, ohm)
	}
}
