package opendss

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
)

// span is a line as its properties leave it.
type span struct {
	construction
	length float64
	// lengthUnitM is the unit of the length, or 0 if it is that of the construction.
	lengthUnitM float64
	// statedUnitM is the last unit named. It survives where OpenDSS forgets the unit, and only labels the length.
	statedUnitM float64
	coded       bool
	layout      *layout
	earthModel  int
}

func (b *builder) span(o *script.Object) span {
	s := span{construction: b.defaultConstruction(o.Name), length: 1, earthModel: o.EarthModel}
	// Impedances given on the line itself are for one unit of its length, whatever unit came before.
	own := func() { s.name, s.unitM, s.lengthUnitM, s.coded, s.layout = o.Name, 0, 0, false, nil }
	for _, p := range o.Properties {
		switch p.Name {
		case "linecode":
			s.construction, s.coded, s.layout = b.lineCode(p.Code), true, nil
		case "length":
			s.length = p.Number()
		case "units":
			if s.lengthUnitM, s.statedUnitM = metres(p), metres(p); !s.coded && s.unitM == 0 {
				s.unitM = s.lengthUnitM
			}
		case "phases":
			if phases := p.Int(1, maxWires); s.z == nil {
				s.phases = phases
			} else if phases != s.phases && s.layout == nil {
				p.Failf("its impedance matrix has %d phases", s.phases)
			}
		case "switch":
			if p.Bool() {
				own()
				s.z1, s.z0, s.c1, s.c0, s.z, s.c, s.length = 1+1i, 1+1i, 1.1, 1, nil, nil, 0.001
			}
		case "earthmodel":
			s.earthModel = p.EarthModel()
		case "geometry":
			s.layout, s.coded = &layout{geometry: b.script.Named(p, "linegeometry")}, false
		case "spacing":
			s.layout, s.coded = &layout{reduce: true}, false
			b.setSpacing(s.layout, p)
		case "wires", "cncables", "tscables":
			if s.layout == nil || s.layout.geometry != nil {
				p.Failf("the spacing must come first")
				continue
			}
			b.setConductors(s.layout, p)
		default:
			if s.set(p) {
				own()
			}
		}
	}
	if s.layout != nil {
		s.construction = b.fromLayout(o, s.layout, wires.Earth{Model: wires.Model(s.earthModel), ResistivityOhmM: s.resistivity, FrequencyHz: b.script.FrequencyHz})
	} else if !s.coded && !s.capacitanceGiven && s.unitM != 0 { // the default is for 1000 feet
		s.c1, s.c0 = s.c1*s.unitM/metresPerKft, s.c0*s.unitM/metresPerKft
	}
	return s
}

func (b *builder) addLine(o *script.Object) {
	open := !o.Enabled() || len(o.Opened) > 0
	_, hasFrom := o.Last("bus1")
	if _, hasTo := o.Last("bus2"); !hasFrom || !hasTo {
		if !open {
			o.Failf("it needs both bus1 and bus2")
		}
		return
	}
	s := b.span(o)
	if s.length < 0 {
		o.Failf("its length is negative")
	}
	from, to := b.terminals(o, s.phases)
	for wire := s.phases - 1; wire >= 0 && s.phases > 1; wire-- {
		if from.nodes[wire] == grid.Ground && to.nodes[wire] == grid.Ground {
			s.ground(wire)
			from.nodes, to.nodes = slices.Delete(from.nodes, wire, wire+1), slices.Delete(to.nodes, wire, wire+1)
		}
	}
	// With no unit anywhere the ohms are still right, and the length is taken as thousands of feet.
	lengthUnitKm := cmp.Or(s.lengthUnitM, s.unitM, s.statedUnitM, metresPerKft) / 1000
	perKm := complex(1/cmp.Or(s.unitM/1000, lengthUnitKm), 0)
	z, y := s.at(b.script.FrequencyHz)
	b.addBranch(o, branch{
		from: from, to: to, construction: s.name, z: z.Scaled(perKm), y: y.Scaled(perKm),
		lengthKm: max(s.length*lengthUnitKm, 1e-9), open: open,
	})
}

// branch is anything with two ends: z and y are for one km.
type branch struct {
	from, to     terminal
	construction string
	z, y         wires.Matrix
	lengthKm     float64
	open         bool
}

// addBranch adds a line, or shunts if both ends are on one bus or one end is ground.
func (b *builder) addBranch(o *script.Object, br branch) {
	if !draft.Finite(slices.Concat(slices.Concat(br.z, br.y)...)...) {
		o.Failf("its data give no finite impedance")
		return
	}
	if br.from.grounded() {
		br.from, br.to = br.to, br.from
	}
	if br.from.bus == br.to.bus || br.to.grounded() {
		if !br.open {
			b.addShunts(o, br)
		}
		return
	}
	line := grid.Line{
		Name: o.Name, From: br.from.bus, To: br.to.bus, Nodes: br.from.nodes, Open: br.open,
		Conductor: b.Conductor(br.construction, br.z, br.y), LengthKm: draft.Round(br.lengthKm),
	}
	if o.Class != "line" {
		line.Name = o.String()
	}
	line.Name = b.Unique("line", line.Name)
	if !slices.Equal(br.from.nodes, br.to.nodes) {
		line.ToNodes = br.to.nodes
	}
	b.lines[o], b.Lines = len(b.Lines), append(b.Lines, line)
}

// addShunts replaces coupled coils on one bus with the uncoupled legs that draw the same currents.
func (b *builder) addShunts(o *script.Object, br branch) {
	if slices.Equal(br.from.nodes, br.to.nodes) {
		b.Note("left out because both ends are on the same nodes", o.String())
		return
	}
	y := br.z.Scaled(complex(br.lengthKm, 0)).Inverse()
	if !draft.Finite(slices.Concat(y...)...) {
		o.Failf("it joins nodes of one bus with no impedance")
		return
	}
	var nodal [grid.Neutral + 1][grid.Neutral + 1]complex128
	for i := range y {
		for j := range y {
			nodal[br.from.nodes[i]][br.from.nodes[j]] += y[i][j]
			nodal[br.to.nodes[i]][br.to.nodes[j]] += y[i][j]
			nodal[br.from.nodes[i]][br.to.nodes[j]] -= y[i][j]
			nodal[br.to.nodes[i]][br.from.nodes[j]] -= y[i][j]
		}
	}
	var values []complex128
	legs := map[complex128][]grid.Leg{}
	for i := grid.A; i <= grid.Neutral; i++ {
		for j := grid.Ground; j < i; j++ {
			if siemens := -nodal[i][j]; siemens != 0 {
				if legs[siemens] == nil {
					values = append(values, siemens)
				}
				legs[siemens] = append(legs[siemens], grid.Leg{i, j})
			}
		}
	}
	for _, siemens := range values {
		b.AddShunt(o.String(), br.from.bus, legs[siemens], 1/siemens)
	}
}
