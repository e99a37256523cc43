package sheet

import (
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
)

// Writer writes a table that a spreadsheet opens without running any name as a formula.
type Writer struct{ csv *csv.Writer }

// NewWriter starts a table with its header.
func NewWriter(w io.Writer, columns ...string) *Writer {
	writer := &Writer{csv.NewWriter(w)}
	_ = writer.csv.Write(columns) // Flush reports it
	return writer
}

// Row writes one row. Pass numbers as numbers: anything else is text, and text that a spreadsheet
// would evaluate gets a leading apostrophe, which Row.Text removes again.
func (w *Writer) Row(values ...any) {
	cells := make([]string, len(values))
	for i, value := range values {
		switch value := value.(type) {
		case float64:
			cells[i] = strconv.FormatFloat(value, 'f', -1, 64)
		case int:
			cells[i] = strconv.Itoa(value)
		default:
			cells[i] = guarded(fmt.Sprint(value))
		}
	}
	_ = w.csv.Write(cells) // Flush reports it
}

// Flush writes what is buffered and returns the first error.
func (w *Writer) Flush() error {
	w.csv.Flush()
	return w.csv.Error()
}

// A spreadsheet that takes another separator sees no quotes, and starts a cell in the middle of ours.
var (
	innerFormula = regexp.MustCompile(`([;\t\r\n])([=+\-@'"])`)
	innerGuard   = regexp.MustCompile(`([;\t\r\n])'([=+\-@'"])`)
)

func guarded(text string) string {
	if strings.ContainsAny(text, ";\t\r\n") { // the pattern is slow for millions of cells
		text = innerFormula.ReplaceAllString(text, "$1'$2")
	}
	if needsGuard(text) {
		return "'" + text
	}
	return text
}

func needsGuard(text string) bool {
	return strings.IndexAny(text, "=+-@'\t\r\n ") == 0
}
