package pandapower

import (
	"fmt"
	"math"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
)

// frame is what the rows of a table share.
type frame struct {
	builder  *builder
	name     string
	headings []string
	// settled marks the columns that are harmless, or have been refused already.
	settled []bool
	columns map[string]int
}

// row is one element. A bad cell gives a harmless value and fails the import, and so does, in the
// end, a filled cell that nothing has read.
type row struct {
	*frame
	index string
	cells []any
	used  []bool
}

func (r row) String() string { return r.name + " " + r.index }

func (r row) place() string {
	return fmt.Sprintf("%s: table %s, index %s", r.builder.path, r.name, r.index)
}

// item is the name by which the user can leave the element out. A source has none, nor a switch, whose line would be closed without it.
//
// `--leave-out` takes an element as `sgen.3`, a column as `line.my_column`, and another entry of the net by its name.
//
//reference:pandapower What is refused
func (r row) item() string {
	if r.name == "ext_grid" || r.name == "switch" {
		return ""
	}
	return r.name + "." + r.index
}

func (r row) errorf(format string, args ...any) error {
	return fmt.Errorf("%s: %s", r.place(), fmt.Sprintf(format, args...))
}

func (r row) failf(format string, args ...any) {
	if r.builder.err == nil {
		r.builder.err = r.errorf(format, args...)
	}
}

// has reports whether a cell is filled. It does not count as reading it.
func (r row) has(column string) bool {
	i, ok := r.columns[column]
	return ok && r.cells[i] != nil && r.cells[i] != "" && r.cells[i] != "nan" && r.cells[i] != "None"
}

func (r row) cell(column string) any {
	if !r.has(column) {
		return nil
	}
	r.used[r.columns[column]] = true
	return r.cells[r.columns[column]]
}

// moot passes over cells that the row's other cells, or the user's flags, leave without effect.
//
// Some cells do not enter their element's symmetrical current: tap data on the neutral tap, core data opposite a delta, an
// inverter's `rx`, `kappa`, `max_ik_ka` and `lrc_pu`, and a `z_ohm` of up to 1 mΩ on a line's or a transformer's switch.
//
//reference:pandapower What is passed over
func (r row) moot(columns ...string) {
	for _, column := range columns {
		r.cell(column)
	}
}

// finish records the filled cells that have not been read and are not harmless, once for each column.
func (r row) finish() {
	for i, column := range r.headings {
		if r.used[i] || r.settled[i] || !r.has(column) {
			continue
		}
		r.settled[i] = true
		if item := r.name + "." + column; !r.builder.Omits(r.builder.supplied, item) {
			err := r.errorf("%.60s = %.40s would have no effect, since the column is unknown or does not apply; "+
				"correct it, or start its name with \"note\"", column, label(r.cells[i]))
			r.builder.unread.Add(omit.Offer(err, item))
		}
	}
}

func (r row) text(column string) string {
	if !r.has(column) {
		return ""
	}
	return label(r.cell(column))
}

// title is the element's name, or its table and index.
func (r row) title() string {
	if name := strings.TrimSpace(r.text("name")); name != "" {
		return name
	}
	return r.String()
}

func (r row) number(column string) float64 {
	value, ok := r.cell(column).(float64)
	if !ok {
		r.failf("%s must be a number, not %.40q", column, r.text(column))
		return 1
	}
	return value
}

func (r row) numberOr(column string, otherwise float64) float64 {
	if !r.has(column) {
		return otherwise
	}
	return r.number(column)
}

func (r row) positive(column string) float64 {
	value := r.number(column)
	if value <= 0 {
		r.failf("%s must be above zero", column)
		return 1
	}
	return value
}

func (r row) positiveOr(column string, otherwise float64) float64 {
	if !r.has(column) {
		return otherwise
	}
	return r.positive(column)
}

// size returns a number that cannot be negative.
func (r row) size(column string, otherwise float64) float64 {
	value := r.numberOr(column, otherwise)
	if value < 0 {
		r.failf("%s must not be negative", column)
		return 0
	}
	return value
}

// parallel is how many like units the row stands for.
func (r row) parallel() float64 {
	count := r.positiveOr("parallel", 1)
	if count != math.Trunc(count) {
		r.failf("parallel must be a whole number")
	}
	return count
}

func (r row) flag(column string, otherwise bool) bool {
	switch value := r.cell(column).(type) {
	case nil:
		return otherwise
	case bool:
		return value
	}
	return r.number(column) != 0
}

// bus returns the draft's index of the bus that a column names.
func (r row) bus(column string) int {
	bus, ok := r.builder.buses[r.text(column)]
	if !ok {
		r.failf("%s is %.40q, which is not in the bus table", column, r.text(column))
	}
	return bus
}

// rated returns a rated voltage, which must suit its bus.
func (r row) rated(column string, bus int) float64 {
	const tolerance = 1.3
	at := r.builder.Buses[bus]
	kv := r.positive(column)
	if kv > at.KV*tolerance || kv < at.KV/tolerance {
		r.failf("%s is %g, but its bus %s is at %g kV", column, kv, at.Name, at.KV)
	}
	return kv
}

func (r row) ratedOrBus(column string, bus int) float64 {
	if !r.has(column) {
		return r.builder.Buses[bus].KV
	}
	return r.rated(column, bus)
}

// live reports whether the element and its buses are in service. A bank of three windings can do without one.
func (r row) live() bool {
	idle := 0
	for _, column := range []string{"bus", "from_bus", "to_bus", "hv_bus", "mv_bus", "lv_bus"} {
		if r.has(column) && r.builder.outOfService[label(r.cells[r.columns[column]])] {
			idle++
		}
	}
	return (idle == 0 || idle == 1 && r.name == "trafo3w") && r.flag("in_service", true)
}

// supply returns a cell or, failing that, what the user supplied with a flag. If there is neither it records what is lacking.
func (r row) supply(column string, flag draft.Flag, supplied float64, what string) float64 {
	if r.has(column) {
		return r.positive(column)
	}
	r.builder.Applies(flag, r.String())
	if supplied == 0 {
		r.lacks(what)
		return 1
	}
	return supplied
}

func (r row) lacks(what string) {
	r.builder.missing[what] = append(r.builder.missing[what], r.String())
}
