package sheet

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// ReadSeries reads one column of numbers: the named column of a table, or else a file with one
// value on each line, below any title or header.
func ReadSeries(path, column string) ([]float64, error) {
	text, err := ReadText(path)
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
	number := 0
	for line := range strings.Lines(text) {
		number++
		cell := strings.Trim(strings.TrimRight(line, separators+" \n"), "\" \t`")
		if cell == "" || len(table.Rows) == 0 && number <= maxTitleLines && isTitle(cell) {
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
	return table, nil
}

// isTitle tells words from a first sample that is merely bad.
func isTitle(cell string) bool {
	missing := []string{"nan", "inf", "infinity", "na", "null", "none", "div0", "ref", "num"}
	isError := slices.Contains(missing, key(cell)) || cell == "#VALUE!"
	_, isNumber := plainNumber(cell)
	return !isNumber && !isError && strings.ContainsFunc(cell, unicode.IsLetter)
}
