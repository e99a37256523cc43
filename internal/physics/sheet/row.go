package sheet

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// Row is one data row. A cell that cannot be read gives a zero value and sets the table's Err.
type Row struct {
	Line int

	cells []string
	used  []bool
	table *Table
}

// Failf records a problem with a cell, unless the table already has one.
func (r Row) Failf(column, format string, args ...any) {
	if r.table.err == nil {
		r.table.err = fmt.Errorf("%s:%d: column %s: %s", r.table.Path, r.Line, column, fmt.Sprintf(format, args...))
	}
}

// Filled reports whether a cell holds anything. Unlike the readers below, it does not count as using it.
func (r Row) Filled(column string) bool {
	i, ok := r.table.columns[key(column)]
	return ok && i < len(r.cells) && r.cells[i] != ""
}

// Has reports whether the row's table has a column.
func (r Row) Has(column string) bool {
	_, ok := r.table.columns[key(column)]
	return ok
}

// Text returns a cell, or "" if it is empty or its column is absent.
func (r Row) Text(column string) string {
	if !r.Filled(column) {
		return ""
	}
	i := r.table.columns[key(column)]
	r.used[i] = true
	text := innerGuard.ReplaceAllString(r.cells[i], "$1$2")
	if rest, guarded := strings.CutPrefix(text, "'"); guarded && needsGuard(rest) {
		return rest
	}
	return text
}

// Name returns a cell that must not be empty.
func (r Row) Name(column string) string {
	text := r.Text(column)
	if text == "" {
		r.Failf(column, "the cell is empty")
	}
	return text
}

// Number returns a finite number.
func (r Row) Number(column string) float64 {
	value, err := r.table.number(r.Name(column))
	if err != nil {
		r.Failf(column, "%v", err)
	}
	return value
}

// NumberOr returns a number, or otherwise for an empty cell.
func (r Row) NumberOr(column string, otherwise float64) float64 {
	if r.Text(column) == "" {
		return otherwise
	}
	return r.Number(column)
}

// Positive returns a number above zero.
func (r Row) Positive(column string) float64 {
	value := r.Number(column)
	if value <= 0 {
		r.Failf(column, "%s must be above zero", r.Text(column))
	}
	return value
}

// Int returns a whole number, which may be written as 12.0.
func (r Row) Int(column string) int {
	value := r.Number(column)
	if value != math.Trunc(value) || math.Abs(value) > math.MaxInt32 {
		r.Failf(column, "%s is not a whole number within range", r.Text(column))
		return 0
	}
	return int(value)
}

// Choice returns the choice that the cell spells, in any case or spacing. An empty cell gives the first.
func (r Row) Choice(column string, choices ...string) string {
	text := r.Text(column)
	i := slices.IndexFunc(choices, func(choice string) bool { return key(choice) == key(text) })
	if i < 0 && text != "" {
		r.Failf(column, "%q is not one of %s", text, strings.TrimPrefix(strings.Join(choices, ", "), ", "))
	}
	return choices[max(i, 0)]
}

// Bool reads yes or no, true or false, 1 or 0. An empty cell is false.
func (r Row) Bool(column string) bool {
	return slices.Contains([]string{"yes", "true", "1"}, r.Choice(column, "no", "yes", "false", "true", "0", "1"))
}

// Ratio returns a positive ratio, written as 120, 600/5 or 600:5.
func (r Row) Ratio(column string) float64 {
	above, below, split := strings.Cut(strings.Replace(r.Text(column), ":", "/", 1), "/")
	if !split {
		return r.Positive(column)
	}
	primary, _ := r.table.number(strings.TrimSpace(above))
	secondary, _ := r.table.number(strings.TrimSpace(below))
	if primary <= 0 || secondary <= 0 {
		r.Failf(column, "%q is not a ratio such as 600/5", r.Text(column))
		return 0
	}
	return primary / secondary
}
