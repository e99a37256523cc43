package sheet

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"

	"github.com/epochrelay/epochrelay/internal/files"
)

// ReadSeries reads evenly spaced samples: the named column of a table, the column beside a table's
// times, or else a file with one value on each line, below any title or header.
func ReadSeries(path, column string) ([]float64, error) {
	text, err := files.ReadText(path)
	if err != nil {
		return nil, err
	}
	table, column, err := parseSeries(path, text, column)
	if err != nil {
		return nil, err
	}
	values := make([]float64, len(table.Rows))
	for i, row := range table.Rows {
		values[i] = row.Number(column)
	}
	if i := slices.IndexFunc(table.header, isTime); i >= 0 {
		requireEven(table, table.header[i])
	}
	return values, table.Err()
}

// parseSeries returns the samples as a table, and the name of their column.
func parseSeries(path, text, column string) (*Table, string, error) {
	if err := checkText(path, text); err != nil {
		return nil, "", err
	}
	if head := findHeader(text, []string{column}); len(head.missing) == 0 && len(head.names) > 1 {
		table, err := Parse(path, text, column)
		return table, column, err
	}
	line, names := headings(text)
	if len(names) < 2 {
		table, err := parseLines(path, text, column)
		return table, column, err
	}
	values := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return isTime(name) || key(name) == "" || slices.Contains(remarks, key(name)) })
	if len(values) != 1 {
		return nil, "", fmt.Errorf("%s:%d: of the columns %q, name the one to read %q", path, line, names, column)
	}
	table, err := Parse(path, text, names...)
	return table, values[0], err
}

// headings returns the last line of words above the data, if a separator splits both alike.
func headings(text string) (number int, names []string) {
	var above string
	count := 0
	for line := range strings.Lines(text) {
		if count++; count > maxTitleLines {
			break
		}
		if strings.Trim(line, separators+" \n`") == "" {
			continue
		}
		for _, separator := range separators {
			names, _ = newReader(above, separator).Read()
			cells, _ := newReader(line, separator).Read()
			if len(names) > 1 && len(names) == len(cells) && slices.ContainsFunc(names, isTime) {
				return number, names
			}
			cells, _ = newReader(strings.TrimRight(line, separators+" \n"), separator).Read()
			if slices.ContainsFunc(cells, func(cell string) bool { _, ok := plainNumber(strings.TrimSpace(cell)); return ok }) {
				if names, _ = newReader(strings.TrimRight(above, separators+" \n"), separator).Read(); len(names) == len(cells) && len(names) > 1 {
					return number, names
				}
			}
		}
		if !isTitle(strings.TrimSpace(line)) {
			break
		}
		number, above = count, line
	}
	return 0, nil
}

// parseLines reads one value from each line.
func parseLines(path, text, column string) (*Table, error) {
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
		table.Rows = append(table.Rows, Row{Line: number, cells: []string{cell}, used: []bool{false}, table: table})
	}
	if len(table.Rows) == 0 {
		return nil, fmt.Errorf("%s: no data rows", path)
	}
	if countsUp(table.Rows) {
		return nil, fmt.Errorf("%s:%d: %q could be one number or a time and a value; write decimal points, or add a header with a column %q",
			path, table.Rows[0].Line, table.Rows[0].cells[0], column)
	}
	if isTime(title) {
		return nil, fmt.Errorf("%s: the only column is %q; name a column %q", path, title, column)
	}
	return table, nil
}

// countsUp reports whether every line has a comma, and what stands before it rises like a time.
func countsUp(rows []Row) bool {
	last := math.Inf(-1)
	for _, row := range rows {
		whole, _, split := strings.Cut(row.cells[0], ",")
		number, _ := plainNumber(whole)
		if !split || number <= last {
			return false
		}
		last = number
	}
	return len(rows) > 1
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
