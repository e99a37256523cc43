package pandapower

import (
	"math"
	"slices"
	"strings"
)

// followTable gives a transformer the ratio and the impedances that its table has for its present tap.
//
// A transformer with `tap_dependency_table` takes its ratio and impedances from the row for its tap. Any other element that follows
// a table is refused.
//
//reference:pandapower What is read
func (b *builder) followTable(r row, names []string, sides []side) {
	if b.tapTable == nil {
		b.tapTable = b.table("trafo_characteristic_table")
	}
	id, position := r.numberOr("id_characteristic_table", math.NaN()), r.numberOr("tap_pos", math.NaN())
	at := slices.IndexFunc(b.tapTable, func(step row) bool { return step.number("id_characteristic") == id && step.number("step") == position })
	tapped := slices.Index(names, r.text("tap_side"))
	if at < 0 || tapped < 0 {
		r.failf("a tap changer that follows a table needs a tap_side, and a row of trafo_characteristic_table for its tap_pos")
		return
	}
	step := b.tapTable[at]
	if step.numberOr("angle_deg", 0) != 0 {
		r.failf("a tap changer that follows a table must not shift phase")
	}
	sides[tapped].tap(r, step.positive("voltage_ratio"))
	for i, column := range r.headings {
		if strings.HasPrefix(column, "vk") && step.has(column) {
			r.cells[i] = step.cell(column)
		}
	}
	r.moot("tap_neutral", "tap_min", "tap_max", "tap_step_percent", "tap_step_degree", "tap_changer_type")
}
