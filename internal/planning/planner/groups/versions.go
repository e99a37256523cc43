package groups

import (
	"fmt"

	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// The version is in every row, since a spreadsheet keeps nothing else.
const (
	// firstVersion has no stamps, and has 0 for a longest time or a stage that is off.
	firstVersion = 1
	// version has an empty cell there, since a relay takes 0 s for at once, and 0 A for always.
	version = 2
)

// `version` is 2. In a table of version 1, or one with neither a version nor stamps, a `backstop_s` or a stage's current of 0 stands
// for none.
//
//reference:planning groups.csv
func versionOf(row sheet.Row) float64 {
	if row.Filled("stamp") {
		return row.NumberOr("version", version)
	}
	return row.NumberOr("version", firstVersion)
}

// readOptional gives a setting that may be off, which is 0.
//
// `backstop_s` is the longest time from pickup to trip. For none, leave it empty. A 0 is refused, since a relay would trip at once.
//
//reference:planning groups.csv
func (t *Table) readOptional(row sheet.Row, column string) float64 {
	value := row.NumberOr(column, 0)
	switch {
	case value != 0 || row.Text(column) == "":
	case versionOf(row) == firstVersion:
		t.zeros++
	default:
		row.Failf(column, "a relay that is set to 0 trips at once; for none, leave the cell empty")
	}
	return value
}

// Notes says what must not be entered in a relay as the table has it.
func (t *Table) Notes() []string {
	if t.zeros == 0 {
		return nil
	}
	return []string{fmt.Sprintf("this table is of version %d, in which a longest time or a stage of 0 stands for none, and it has %d of those. "+
		"Enter no such 0 in a relay, where it trips at once", firstVersion, t.zeros)}
}
