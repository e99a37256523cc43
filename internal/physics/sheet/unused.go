package sheet

import (
	"fmt"
	"slices"
	"strconv"
)

// remarks are the columns that any table may have for its human readers.
//
// A filled cell that has no effect is an error, whether its column is unknown or does not apply to its row. A column named `note` is
// free.
//
//reference:import CSV files
var remarks = []string{"note", "notes", "comment", "comments", "remark", "remarks", "description"}

// Done ends the reading of a table. It returns the first problem with a cell, or else refuses the
// first filled cell that nothing has read, since its author meant something by it. Remarks, row
// numbers under no heading, and the harmless columns are passed over.
//
// A filled cell that nothing would read is refused. A column named `note`, `comment`, `remark` or `description` is yours to
// fill.
//
//reference:files Limits on inputs
func (t *Table) Done(harmless ...string) error {
	if t.err != nil {
		return t.err
	}
	unused := make([]int, len(t.header)) // the first such row of each column, counted from 1
	for number, row := range slices.Backward(t.Rows) {
		for i, cell := range row.cells {
			if cell != "" && !row.used[i] {
				unused[i] = number + 1
			}
		}
	}
	for i, name := range t.header {
		first := unused[i] - 1
		if first < 0 || slices.ContainsFunc(slices.Concat(remarks, harmless), func(h string) bool { return key(h) == key(name) }) {
			continue
		}
		row := t.Rows[first]
		switch {
		case key(name) != "":
			return fmt.Errorf("%s:%d: column %s: %q would have no effect: the column is unknown, or does not apply to this row; "+
				"correct it, empty it, or name the column \"note\"", t.Path, row.Line, name, row.cells[i])
		case !t.numbersRows(i):
			return fmt.Errorf("%s:%d: field %d holds %q, and its column has no name", t.Path, row.Line, i+1, row.cells[i])
		}
	}
	return nil
}

// numbersRows reports whether a column is the first, and counts up from 0 or 1.
func (t *Table) numbersRows(column int) bool {
	start := slices.Index([]string{"0", "1"}, t.Rows[0].cells[0])
	for i, row := range t.Rows {
		if column != 0 || start < 0 || row.cells[0] != strconv.Itoa(start+i) {
			return false
		}
	}
	return true
}
