// Package sheet reads and writes CSV tables as people and spreadsheets save them.
//
// Columns are found by name, in any order, case or spacing. Fields may be separated by commas,
// semicolons, tabs or bars. Title rows and empty rows are passed over. Whatever is ambiguous is an
// error that names the file, line, column and cause.
package sheet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/epochrelay/epochrelay/internal/files"
)

const (
	// MaxRows is the largest number of rows in a table.
	MaxRows = 2_000_000
	// maxTitleLines is how far down the header is looked for.
	maxTitleLines = 30
	// maxLineBytes keeps a file that is no table from being split into millions of fields.
	maxLineBytes = 64 << 10
	// maxCells caps the memory that a table takes.
	maxCells   = 10_000_000
	separators = ",;\t|"
)

// Table is a file's data rows. Reading a cell never fails at once: the first problem is kept for Err.
type Table struct {
	Path string
	Rows []Row

	header    []string
	columns   map[string]int
	separator rune
	marks     *decimalMarks
	err       error
}

// Read reads the table whose header holds the required columns. It has at least one row.
func Read(path string, required ...string) (*Table, error) {
	text, err := files.ReadText(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, text, required...)
}

// Parse is Read for text from files.ReadText.
func Parse(path, text string, required ...string) (*Table, error) {
	if err := checkText(path, text); err != nil {
		return nil, err
	}
	head := findHeader(text, required)
	if len(head.missing) > 0 {
		if len(head.missing) == len(required) {
			return nil, fmt.Errorf("%s: no header row with the columns %s", path, strings.Join(required, ", "))
		}
		return nil, fmt.Errorf("%s:%d: the header lacks the column %s", path, head.line, strings.Join(head.missing, ", "))
	}
	if strings.Count(text, string(head.separator)) > maxCells {
		return nil, fmt.Errorf("%s: more than the limit of %d cells", path, maxCells)
	}
	table := &Table{Path: path, header: head.names, columns: map[string]int{}, separator: head.separator}
	for i, name := range head.names {
		if _, twice := table.columns[key(name)]; twice && key(name) != "" {
			return nil, fmt.Errorf("%s:%d: two columns are named %q", path, head.line, name)
		}
		table.columns[key(name)] = i
	}
	if err := table.readRows(text[head.end:], head.line, len(head.names)); err != nil {
		return nil, err
	}
	places := make([]int, len(required))
	for i, name := range required {
		places[i] = table.columns[key(name)]
	}
	return table, table.refuseRowsAbove(text, head, places)
}

func checkText(path, text string) error {
	if strings.TrimSpace(text) == "" {
		return fmt.Errorf("%s: the file is empty", path)
	}
	number := 0
	for line := range strings.Lines(text) {
		number++
		switch {
		case !utf8.ValidString(line) || strings.ContainsRune(line, 0):
			return fmt.Errorf("%s:%d: not UTF-8 text; save the file as CSV UTF-8", path, number)
		case len(line) > maxLineBytes:
			return fmt.Errorf("%s:%d: the line is longer than the limit of %d KiB", path, number, maxLineBytes>>10)
		case number > MaxRows:
			return fmt.Errorf("%s: more than the limit of %d rows", path, MaxRows)
		}
	}
	return nil
}

type header struct {
	line, end      int // its number, and the offset of the next line
	separator      rune
	names, missing []string
}

// findHeader returns the first line and separator that give the most required columns.
func findHeader(text string, required []string) header {
	best := header{missing: required}
	number, end := 0, 0
	for line := range strings.Lines(text) {
		number, end = number+1, end+len(line)
		if number > maxTitleLines || len(best.missing) == 0 {
			break
		}
		for _, separator := range separators {
			names, _ := newReader(line, separator).Read() // a title need not be valid CSV
			missing := slices.DeleteFunc(slices.Clone(required), func(want string) bool {
				return slices.ContainsFunc(names, func(name string) bool { return key(name) == key(want) })
			})
			if len(missing) < len(best.missing) {
				best = header{number, end, separator, names, missing}
			}
		}
	}
	return best
}

func newReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = separator != '\t' // it would swallow empty fields
	return reader
}

// readRows reads the text that follows the given number of lines.
func (t *Table) readRows(text string, linesAbove, width int) error {
	reader := newReader(text, t.separator)
	t.Rows = make([]Row, 0, strings.Count(text, "\n")+1)
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("%s:%d: %w", t.Path, linesAbove+syntax.StartLine, syntax.Err)
		}
		line, _ := reader.FieldPos(0)
		row := Row{Line: linesAbove + line, table: t}
		for i, cell := range cells {
			if cells[i] = strings.TrimSpace(cell); cells[i] != "" {
				row.cells = cells[:i+1]
			}
		}
		if len(row.cells) > width {
			return fmt.Errorf("%s:%d: %d fields where %d are expected; put quotes round a value that holds %q",
				t.Path, row.Line, len(row.cells), width, t.separator)
		}
		if len(row.cells) > 0 && row.cells[0] != "```" {
			row.used = make([]bool, len(row.cells))
			t.Rows = append(t.Rows, row)
		}
	}
	if len(t.Rows) == 0 {
		return fmt.Errorf("%s: no data rows", t.Path)
	}
	return nil
}

// key makes "Own fault (A)" and "own_fault_a" the same column.
func key(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// Err returns the first problem met so far while reading cells. A reader ends with Done.
func (t *Table) Err() error { return t.err }
