// Package opendss turns an OpenDSS model into a draft grid. Defaults, and the side effects of
// one property on another, are those of OpenDSS.
package opendss

import (
	"math"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
)

// maxWires bounds the conductors of one element.
const maxWires = 16

type builder struct {
	*draft.Draft
	script   *script.Script
	supplied draft.Supplied

	buses      map[string]int
	neutrals   map[int]int // the OpenDSS node that is each bus's neutral
	lines      map[*script.Object]int
	banks      map[*script.Object]*bank
	codes      map[*script.Object]*construction
	geometries map[geometryKey]*construction
	// ratedKV holds the line-to-line voltage that each transformer's windings imply, without taps.
	ratedKV  [][]float64
	sourceKV []float64
}

// Read runs a master file and builds its circuit.
func Read(path string, supplied draft.Supplied) (*draft.Draft, error) {
	s, err := script.Run(path)
	if err != nil {
		return nil, err
	}
	b := &builder{
		Draft: draft.New(s.Circuit), script: s, supplied: supplied,
		buses: map[string]int{}, neutrals: map[int]int{}, lines: map[*script.Object]int{}, banks: map[*script.Object]*bank{},
		codes: map[*script.Object]*construction{}, geometries: map[geometryKey]*construction{},
	}
	b.Notes = s.Notes[:min(len(s.Notes), 20)]
	for _, pass := range []func(*script.Object){b.applySwitch, b.addElement, b.addControl} {
		for _, o := range s.Objects {
			if pass(o); s.Err() != nil {
				return nil, s.Err()
			}
		}
	}
	b.setVoltages()
	return b.Draft, nil
}

func (b *builder) addElement(o *script.Object) {
	if o.Class == "line" { // a line that is out of service may be a tie
		b.addLine(o)
		return
	}
	if !o.Enabled() {
		return
	}
	if len(o.Opened) > 0 {
		b.Note("left out because a terminal is open", o.String())
		return
	}
	switch o.Class {
	case "vsource":
		b.addSource(o)
	case "transformer", "autotrans":
		b.addTransformer(o)
	case "reactor":
		b.addReactor(o)
	case "capacitor":
		b.addCapacitor(o)
	case "load":
		b.addLoad(o)
	case "generator", "pvsystem", "storage", "indmach012":
		b.addSite(o)
	case "fault":
		if from, to := b.terminals(o, o.Int("phases", 1, maxWires)); to.bus != from.bus && !to.grounded() {
			o.Failf("a fault that joins two buses is not supported; disable it, or make it a line")
		}
		b.Note("faults that the script applies are not part of the grid", o.String())
	case "capcontrol":
		b.Note("capacitors stay as the model leaves them, whatever their controls would do", o.String())
	case "linecode", "linegeometry", "linespacing", "wiredata", "cndata", "tsdata", "xfmrcode", "tcc_curve",
		"relay", "recloser", "fuse", "swtcontrol", "regcontrol":
	default:
		if !o.Inert() {
			o.Failf("this class changes fault currents and is not supported; disable it, or replace it with a generator or PV system")
		}
	}
}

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

// terminal reads bus.node.node. Phases go to nodes 1, 2, 3 and any other conductor to ground, unless it says otherwise.
func (b *builder) terminal(p script.Property, phases, conductors int) terminal {
	parts := strings.Split(strings.TrimRight(p.Word(), "."), ".")
	t := terminal{bus: b.bus(parts[0]), nodes: make([]grid.Node, conductors)}
	for i := range t.nodes {
		number := 0
		if i+1 < len(parts) {
			var err error
			if number, err = strconv.Atoi(parts[i+1]); err != nil || number < 0 {
				p.Failf("%.20q is not a node number", parts[i+1])
				number = 0
			}
		} else if i < phases {
			number = i + 1
		}
		if number >= int(grid.Neutral) {
			if first, has := b.neutrals[t.bus]; has && first != number {
				p.Failf("the bus would have nodes %d and %d; only three phases and one neutral are supported", first, number)
			}
			b.neutrals[t.bus] = number
		}
		t.nodes[i] = grid.Node(min(number, int(grid.Neutral)))
	}
	return t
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
		p.Text = "?"
		phases = 0
	}
	return b.terminal(p, phases, conductors)
}

// terminals returns both ends of an element whose second end is ground unless bus2 is given.
func (b *builder) terminals(o *script.Object, phases int) (from, to terminal) {
	from = b.bus1(o, phases, phases)
	if p, given := o.Last("bus2"); given {
		return from, b.terminal(p, phases, phases)
	}
	return from, terminal{from.bus, make([]grid.Node, phases)}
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
	if star != grid.Ground && real(ohm) >= 0 {
		b.AddShunt(o.String()+".neutral", bus, []grid.Leg{{star, grid.Ground}}, ohm)
	}
}
