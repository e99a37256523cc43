package opendss

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
)

// branch is anything with two ends: z and y are for one km.
type branch struct {
	from, to     terminal
	construction string
	z, y         wires.Matrix
	lengthKm     float64
	withstandKA  float64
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
		Conductor: b.Wire(br.construction, br.z, br.y, br.withstandKA), LengthKm: draft.Round(br.lengthKm),
	}
	if o.Class != "line" {
		line.Name = o.String()
	}
	line.Name = b.Unique("line", line.Name)
	if !slices.Equal(br.from.nodes, br.to.nodes) {
		line.ToNodes = br.to.nodes
	}
	b.lines[o], b.Lines = placed{len(b.Lines), [2]int{grid.None, grid.None}}, append(b.Lines, line)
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
	var nodal [grid.LastNode + 1][grid.LastNode + 1]complex128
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
	for i := grid.A; i <= grid.LastNode; i++ {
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
