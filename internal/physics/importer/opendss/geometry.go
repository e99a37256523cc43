package opendss

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
)

const (
	metresPerFoot = 0.3048
	// solidGMR is a solid round conductor's geometric mean radius over its radius.
	solidGMR        = 0.7788
	acOverDCDefault = 1.02
)

// layout is a set of conductors in their places, or the geometry that will give them.
type layout struct {
	geometry *script.Object
	name     string
	phases   int
	places   []place
	reduce   bool
}

type place struct {
	x, height, unitM float64
	conductor        *script.Object
}

func (l *layout) clone() *layout {
	copied := *l
	copied.places = slices.Clone(l.places)
	return &copied
}

// wiresOf is how many a line has with a layout.
func (b *builder) wiresOf(l *layout) int {
	if l.geometry != nil {
		l = b.readGeometry(l.geometry)
	}
	if l.reduce {
		return max(l.phases, 1)
	}
	return len(l.places)
}

type geometryKey struct {
	geometry *script.Object
	earth    wires.Earth
}

func (l *layout) setSpacing(o *script.Object) {
	count, unitM := o.Int("nconds", 3, maxWires), metresPerFoot
	if units, _ := o.Last("units", "nconds"); units.Name == "units" { // nconds brings back feet
		unitM = metres(units)
	}
	coordinates := func(name string) []float64 {
		values := make([]float64, count)
		if list, given := o.Last(name); given {
			for i, item := range list.AtMost(count, "conductors") {
				values[i] = item.Number()
			}
		}
		return values
	}
	if len(l.places) != count {
		l.places = make([]place, count)
	}
	x, height := coordinates("x"), coordinates("h")
	for i := range l.places {
		l.places[i] = place{x[i], height[i], unitM, l.places[i].conductor}
	}
	l.name, l.phases = o.Name, cmp.Or(l.phases, o.Int("nphases", 3, maxWires))
}

func conductorClass(p script.Property) string {
	return map[byte]string{'w': "wiredata", 'c': "cndata", 't': "tsdata"}[p.Name[0]]
}

// setConductors fills places from a list. Bare wires that follow cables are the neutrals.
func (b *builder) setConductors(l *layout, p script.Property) {
	names, first := p.List(), 0
	if p.Name == "wires" && len(names) < len(l.places) {
		first = len(l.places) - len(names)
	}
	if len(names) > len(l.places) {
		p.Failf("there are only %d conductors", len(l.places))
		return
	}
	for i, name := range names {
		l.places[first+i].conductor = b.script.Named(name, conductorClass(p))
	}
}

func (b *builder) readGeometry(o *script.Object) *layout {
	l := &layout{places: make([]place, 1)}
	active, lastUnitM := 0, metresPerFoot
	for _, p := range o.All() {
		switch p.Name {
		case "nconds":
			l.places, active, lastUnitM = make([]place, p.Int(1, maxWires)), 0, metresPerFoot
		case "nphases":
			l.phases = p.Int(1, maxWires)
		case "cond":
			active = p.Int(1, len(l.places)) - 1
			l.places[active].unitM = cmp.Or(l.places[active].unitM, lastUnitM)
		case "x":
			l.places[active].x = p.Number()
		case "h":
			l.places[active].height = p.Number()
		case "units":
			lastUnitM = cmp.Or(metres(p), 1)
			l.places[active].unitM = lastUnitM
		case "reduce":
			l.reduce = p.Bool()
		case "spacing":
			p.Replace()
			l.setSpacing(p.Code)
			lastUnitM = l.places[0].unitM
			active = min(active, len(l.places)-1)
		case "wire", "cncable", "tscable":
			l.places[active].conductor = b.script.Named(p, conductorClass(p))
		case "wires", "cncables", "tscables":
			b.setConductors(l, p)
			active = len(l.places) - 1
		}
	}
	l.name = o.Name
	return l
}

// fromLayout works out a line's construction from its conductors.
func (b *builder) fromLayout(line *script.Object, l *layout, earth wires.Earth) construction {
	key, blame := geometryKey{l.geometry, earth}, line
	if l.geometry != nil {
		if known := b.geometries[key]; known != nil {
			return *known
		}
		blame, l = l.geometry, b.readGeometry(l.geometry)
	}
	c := defaultConstruction(l.name, earth.FrequencyHz)
	if i := slices.IndexFunc(l.places, func(p place) bool { return p.conductor == nil }); i >= 0 {
		blame.Failf("conductor %d has no wire or cable", i+1)
		return c
	}
	var all []wires.Wire
	for i, at := range l.places {
		wire, unitM := readWire(at.conductor), cmp.Or(at.unitM, 1)
		wire.X, wire.Height = at.x*unitM, at.height*unitM
		all = append(all, wire)
		covering := draft.Bare
		if wire.Screen != nil {
			covering = draft.Polymer
		}
		// Neutrals share a fault's return with the earth, and are not judged.
		if ka := draft.WithstandKA(1000*wire.DCOhmPerM, covering); i == 0 || i < min(l.phases, 3) {
			c.withstandKA = min(ka, cmp.Or(c.withstandKA, ka))
		}
	}
	z, farads, err := earth.Constants(all)
	if err != nil {
		blame.Failf("%v", err)
		return c
	}
	c.phases, c.unitM, c.z, c.y = len(all), 1, z, farads.Scaled(complex(0, 2*math.Pi*earth.FrequencyHz))
	for l.reduce && c.phases > max(l.phases, 1) {
		c.ground(c.phases - 1)
	}
	b.geometries[key] = &c
	return c
}

// readWire reads a wire or a cable. Of each pair of related values, the first given also sets the other.
func readWire(o *script.Object) wires.Wire {
	var w wires.Wire
	var lengthM, radiusM, gmrM float64
	for _, p := range o.All() {
		switch p.Name {
		case "rdc":
			w.DCOhmPerM, w.ACOhmPerM = p.Positive(), cmp.Or(w.ACOhmPerM, p.Positive()*acOverDCDefault)
		case "rac":
			w.ACOhmPerM, w.DCOhmPerM = p.Positive(), cmp.Or(w.DCOhmPerM, p.Positive()/acOverDCDefault)
		case "gmrac":
			w.GMR, w.Radius = p.Positive(), cmp.Or(w.Radius, p.Positive()/solidGMR)
		case "radius", "diam":
			if w.Radius = p.Positive(); p.Name == "diam" {
				w.Radius /= 2
			}
			w.GMR, w.CapacitiveRadius = cmp.Or(w.GMR, w.Radius*solidGMR), cmp.Or(w.CapacitiveRadius, w.Radius)
		case "capradius":
			w.CapacitiveRadius = p.Positive()
		case "runits":
			lengthM = metres(p)
		case "gmrunits":
			gmrM, radiusM = metres(p), cmp.Or(radiusM, metres(p))
		case "radunits":
			radiusM, gmrM = metres(p), cmp.Or(gmrM, metres(p))
		}
	}
	if w.ACOhmPerM == 0 || w.GMR == 0 {
		o.Failf("it needs a resistance, and a radius or GMR")
	}
	lengthM, radiusM, gmrM = cmp.Or(lengthM, 1), cmp.Or(radiusM, 1), cmp.Or(gmrM, 1)
	w.DCOhmPerM, w.ACOhmPerM, w.Radius, w.GMR = w.DCOhmPerM/lengthM, w.ACOhmPerM/lengthM, w.Radius*radiusM, w.GMR*gmrM
	if w.CapacitiveRadius *= radiusM; o.Class != "wiredata" {
		w.Screen = readScreen(o, lengthM, radiusM, gmrM)
	}
	return w
}

func readScreen(o *script.Object, lengthM, radiusM, gmrM float64) *wires.Screen {
	need := func(name string) float64 {
		value := o.Positive(name, 0)
		if value == 0 {
			o.Failf("%s is missing", name)
		}
		return value
	}
	farads := wires.InsulationFaradsPerM(o.Positive("epsr", 2.3), need("diains")/2, need("inslayer"))
	if o.Class == "tsdata" {
		return wires.Tape(need("diashield")*radiusM, need("tapelayer")*radiusM, o.Number("tapelap", 20), farads)
	}
	strands, strandGMR := o.Int("k", 2, 1000), o.Positive("gmrstrand", solidGMR*need("diastrand")/2)*gmrM
	return wires.Concentric(strands, (need("diacable")-need("diastrand"))*radiusM/2, strandGMR, need("rstrand")/lengthM, farads)
}
