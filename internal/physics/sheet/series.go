package sheet

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/epochrelay/epochrelay/internal/files"
)

// ReadSeries reads one column of numbers: the named column of a table, or else a file with one
// value on each line, below any title or header.
func ReadSeries(path, column string) ([]float64, error) {
	text, err := files.ReadText(path)
	if err != nil {
		return nil, err
	}
	table, err := parseSeries(path, text, column)
	if err != nil {
		return nil, err
	}
	values := make([]float64, len(table.Rows))
	for i, row := range table.Rows {
		values[i] = row.Number(column)
	}
	return values, table.Err()
}

func parseSeries(path, text, column string) (*Table, error) {
	if head := findHeader(text, []string{column}); len(head.missing) == 0 && len(head.names) > 1 {
		return Parse(path, text, column)
	}
	if err := checkText(path, text); err != nil {
		return nil, err
	}
	table := &Table{Path: path, columns: map[string]int{key(column): 0}}
	number, title := 0, ""
	for line := range strings.Lines(text) {
		number++
		cell := strings.Trim(strings.TrimRight(line, separators+" \n"), "\" \t`")
		if cell == "" {
			continue
		}
		if len(table.Rows) == 0 && number <= maxTitleLines && key(title) != key(column) && isTitle(cell) {
			title = cell
			continue
		}
		if strings.ContainsAny(cell, ";\t|") || strings.Contains(cell, ",") && strings.Contains(cell, ".") {
			return nil, fmt.Errorf("%s:%d: %q is not one number; give one value on each line, or name a column %q", path, number, cell, column)
		}
		table.Rows = append(table.Rows, Row{Line: number, cells: []string{cell}, table: table})
	}
	if len(table.Rows) == 0 {
		return nil, fmt.Errorf("%s: no data rows", path)
	}
	if slices.Contains([]string{"time", "timestamp", "seconds", "hour"}, key(title)) {
		return nil, fmt.Errorf("%s: the only column is %q; name a column %q", path, title, column)
	}
	return table, nil
}

// isTitle tells words from a first sample that is merely bad.
func isTitle(cell string) bool {
	missing := []string{"nan", "inf", "infinity", "na", "null", "none", "div0", "ref", "num"}
	isError := slices.Contains(missing, key(cell)) || cell == "#VALUE!"
	words := strings.Fields(cell)
	_, isNumber := plainNumber(cell)
	if len(words) == 2 && strings.ContainsAny(cell, ".,") { // such as "about 0.9" or "0.9 pu"
		isNumber = slices.ContainsFunc(words, func(word string) bool { _, ok := plainNumber(word); return ok })
	}
	return !isNumber && !isError && strings.ContainsFunc(cell, unicode.IsLetter)
}
