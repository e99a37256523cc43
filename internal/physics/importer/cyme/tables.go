package cyme

import (
	"encoding/csv"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
)

var (
	general  = regexp.MustCompile(`(?im)^[ \t"]*\[GENERAL\]`)
	lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")
)

// Is says whether a file is part of an export.
func Is(path string) bool {
	text, _ := files.ReadText(path) // whoever reads it next says why it cannot be read
	return general.MatchString(text)
}

// export holds the rows of some files' tables, by their headings in upper case.
type export struct {
	tables   map[string][]*row
	problems files.Problems
	indexes  map[[2]string]map[string][]*row
	// asked has each table and column that has been read, in any row.
	asked map[[2]string]bool
	// guessed names the files that were taken although they are not named as the network's is.
	guessed []string
}

type row struct {
	export *export
	path   string
	line   int
	table  string
	units  units
	// columns are in lower case.
	columns, cells []string
	flawed         bool
	// used is set once another row has named it.
	used bool
}

// readExport reads a network file, and the files of equipment and of loads beside it.
func readExport(path string) (*export, error) {
	e := &export{indexes: map[[2]string]map[string][]*row{}, asked: map[[2]string]bool{}}
	var err error
	if e.tables, err = e.parse(path); err != nil {
		return nil, err
	}
	if len(e.tables["SECTION"]) == 0 {
		return nil, fmt.Errorf("%s: it has no rows under [SECTION]; name the export's network file", path)
	}
	if err := e.join(path, "equipment", "CONDUCTOR", "LINE", "CABLE", "SUBSTATION", "SWITCH", "BREAKER"); err != nil {
		return nil, err
	}
	return e, e.join(path, "load", "CUSTOMER LOADS", "CUSTOMER CLASS")
}

// Columns are found by the `FORMAT_` lines. Those for drawing, reliability, ratings and harmonics are passed over. A note names each
// other column that holds something and is not read, and each such table.
//
//reference:cyme What is read
func (e *export) parse(path string) (map[string][]*row, error) {
	text, err := files.ReadText(path)
	if err != nil {
		return nil, err
	}
	tables, heading := map[string][]*row{}, ""
	var columns []string
	// labels name the table's formats. A row that starts with one heads a feeder, and is not read.
	var labels []string
	for i, line := range strings.Split(lineEnds.Replace(text), "\n") {
		cells := cellsOf(line)
		if len(cells) == 0 {
			continue
		}
		label, first, labelled := strings.Cut(strings.ToUpper(cells[0]), "=")
		switch {
		case len(cells) == 1 && strings.HasPrefix(label, "["):
			heading, columns, labels = strings.Trim(label, "[ ]"), nil, nil
			if tables[heading] == nil {
				tables[heading] = []*row{}
			}
		case labelled && strings.HasPrefix(label, "FORMAT_"):
			labels = append(labels, strings.TrimPrefix(label, "FORMAT_"))
			if labels[0] == labels[len(labels)-1] {
				cells[0] = first
				columns = cellsOf(strings.ToLower(strings.Join(cells, ",")))
			}
		case heading == "", heading == "GENERAL", labelled && (columns == nil || slices.Contains(labels, label)):
		case columns == nil:
			return nil, fmt.Errorf("%s:%d: [%s] has no FORMAT_ line before this row", path, i+1, heading)
		default:
			tables[heading] = append(tables[heading], &row{export: e, path: path, line: i + 1, table: heading, columns: columns, cells: cells})
		}
	}
	own := metric
	if isImperial := tables["IMPERIAL"] != nil; isImperial == (tables["SI"] != nil) {
		return nil, fmt.Errorf("%s: it must have either a line [SI] or a line [IMPERIAL], to say what its units are", path)
	} else if isImperial {
		own = imperial
	}
	for _, rows := range tables {
		for _, r := range rows {
			r.units = own
		}
	}
	return tables, nil
}

// cellsOf drops the empty cells with which a spreadsheet pads a line.
func cellsOf(line string) []string {
	reader := csv.NewReader(strings.NewReader(strings.TrimSpace(line)))
	reader.LazyQuotes, reader.TrimLeadingSpace = true, true
	cells, _ := reader.Read() // it fails only on an empty line
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

// find returns the row of a table that has an ID in a column, in any letter case, or nil.
func (e *export) find(table, column, id string) *row {
	return onlyOf(e.findAll(table, column, id), column)
}

// findAll is find for an ID that several rows may have.
func (e *export) findAll(table, column, id string) []*row {
	index := e.indexes[[2]string{table, column}]
	if index == nil {
		index = map[string][]*row{}
		for _, r := range e.tables[table] {
			key := strings.ToUpper(r.text(column))
			index[key] = append(index[key], r)
		}
		e.indexes[[2]string{table, column}] = index
	}
	rows := index[strings.ToUpper(id)]
	for _, r := range rows {
		r.used = true
	}
	return rows
}

// onlyOf returns one of some rows that have the same ID, or nil. It fails unless they all say the same.
func onlyOf(rows []*row, column string) (only *row) {
	for _, only = range rows {
		if !slices.Equal(rows[0].cells, only.cells) {
			only.failf(column, "line %d has the same", rows[0].line)
		}
	}
	return only
}

// failf records a row's first problem.
func (r *row) failf(column, format string, args ...any) {
	if !r.flawed {
		err := fmt.Errorf("%s: [%s] %.40s: %s: %s", r.place(), r.table, r.cells[0], column, fmt.Sprintf(format, args...))
		r.export.problems.Add(omit.Offer(err, r.item()))
	}
	r.flawed = true
}

// column picks the name that this release of CYME uses.
func (r *row) column(names ...string) string {
	return names[max(0, slices.IndexFunc(names, func(name string) bool { return slices.Contains(r.columns, strings.ToLower(name)) }))]
}

func (r *row) text(column string) string {
	// A busbar has more coordinates than its format, and a comment may hold commas.
	if len(r.cells) > len(r.columns) && r.table != "NODE" && !r.hasComment() {
		r.failf("row", "it has %d values for %d columns; a name or a number may hold a comma", len(r.cells), len(r.columns))
	}
	return r.cell(strings.ToLower(column))
}

func (r *row) hasComment() bool { return strings.Trim(r.cell("comments"), "0123456789.-") != "" }

func (r *row) cell(column string) string {
	r.export.asked[[2]string{r.table, column}] = true
	if i := slices.Index(r.columns, column); i >= 0 && i < len(r.cells) {
		return r.cells[i]
	}
	return ""
}

func (r *row) number(column string) float64 {
	const most = 1e12
	value, err := strconv.ParseFloat(r.text(column), 64)
	if err != nil || !(math.Abs(value) < most) {
		r.failf(column, "must be a number, not %.20q", r.text(column))
		return 1
	}
	return value
}

func (r *row) numberOr(column string, otherwise float64) float64 {
	if r.text(column) == "" {
		return otherwise
	}
	return r.number(column)
}

func (r *row) positive(column string) float64 {
	if r.number(column) <= 0 {
		r.failf(column, "must be above zero")
		return 1
	}
	return r.number(column)
}

// notNegative is 0 for an empty cell.
func (r *row) notNegative(column string) float64 {
	if r.numberOr(column, 0) < 0 {
		r.failf(column, "must not be below zero")
	}
	return max(0, r.numberOr(column, 0))
}

func (r *row) flag(column string) bool { return r.choice(column, "FALSE", "TRUE") == 1 }

func (r *row) impedance(resistance, reactance string) complex128 {
	return complex(r.number(resistance), r.number(reactance))
}

// choice reads a value that is given by its name or by its number. An empty cell is the first.
func (r *row) choice(column string, names ...string) int {
	text := strings.ToUpper(r.text(column))
	for i, name := range names {
		if text == "" || name != "" && (text == name || text == strconv.Itoa(i)) {
			return i
		}
	}
	r.failf(column, "%.20q is not supported", text)
	return 0
}

// equipment returns the row that a cell names in one of some tables. If there is none it fails, and returns one with no more to report.
func (r *row) equipment(column string, tables ...string) *row {
	for _, table := range tables {
		if found := r.export.find(table, "ID", r.text(column)); found != nil {
			return found
		}
	}
	r.failf(column, "the equipment file has no %.40q under [%s]", r.text(column), tables[0])
	return &row{export: r.export, units: r.units, flawed: true}
}
