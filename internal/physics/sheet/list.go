package sheet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
)

// ReadList reads a list of names, and gives each once. They are in the column whose heading is one of some
// nouns, as in "Feeder" or "Feeder name", or else "Name". A file with only one column needs no heading.
func ReadList(path string, nouns ...string) ([]string, error) {
	text, err := files.ReadText(path)
	if err != nil {
		return nil, err
	}
	return parseList(path, text, nouns)
}

// PastedList is ReadList for a text that a person has pasted or typed. One line alone may hold several names.
func PastedList(text string, nouns ...string) ([]string, error) {
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	if !strings.ContainsAny(strings.TrimSpace(text), "\n\"") {
		text = strings.Join(strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(separators, r) }), "\n")
	}
	return parseList("the list", text, nouns)
}

func parseList(path, text string, nouns []string) (names []string, err error) {
	if err := checkText(path, text); err != nil {
		return nil, err
	}
	head, column := findList(text, nouns)
	table := &Table{Path: path, separator: head.separator}
	if err := table.readRows(text[head.end:], head.line, maxLineBytes); err != nil {
		return nil, err
	}
	if err := table.refuseRowsAbove(text, head, []int{column}); err != nil {
		return nil, err
	}
	named := *table
	named.Rows = slices.DeleteFunc(slices.Clone(table.Rows), func(row Row) bool { return row.at(column) == "" })
	if err := named.refuseNamesAbove(text, head, column); err != nil {
		return nil, err
	}
	seen := map[string]bool{}
	for _, row := range table.Rows {
		switch {
		case strings.HasPrefix(row.cells[0], "# "), slices.Equal(row.cells, head.names): // a comment, or the heading of a second page
		case head.names == nil && len(row.cells) > 1:
			return nil, fmt.Errorf("%s:%d: there are several columns, and none is headed %s", path, row.Line, strings.Join(nouns, " or "))
		case head.names != nil && len(row.cells) > len(head.names):
			return nil, fmt.Errorf("%s:%d: there are more fields than headings; put quotes round a value that holds %q", path, row.Line, head.separator)
		case row.at(column) == "" && len(named.Rows) > 0 && named.strayName(row, head, column) != noName:
			return nil, fmt.Errorf("%s:%d: this row seems to have its name outside the column %s; move it there, or start a note with \"# \"", path, row.Line, head.names[column])
		case row.at(column) == "": // a total, or a note
		case !seen[row.cells[column]]:
			seen[row.cells[column]], names = true, append(names, row.cells[column])
		}
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("%s: it lists no %s", path, nouns[0])
	}
	return names, nil
}

func filled(head header) int {
	return len(slices.DeleteFunc(slices.Clone(head.names), func(name string) bool { return name == "" }))
}

// findList returns the header and the column of the first noun that has one. Without any, the header has no names.
func findList(text string, nouns []string) (head header, column int) {
	var headings []string
	for _, noun := range nouns {
		headings = append(headings, noun, noun+"s", noun+" name", noun+" id")
	}
	for _, heading := range append(headings, "name") {
		found := findHeader(text, []string{heading})
		// A title has fewer cells than the header, and a row that happens to hold such a word comes after it.
		i := slices.IndexFunc(found.names, func(name string) bool {
			return key(name) == key(heading) && !strings.HasSuffix(name, " S") // "Feeder S" is a name, and no plural
		})
		if i >= 0 && cmp.Or(filled(found)-filled(head), head.line-found.line) > 0 {
			head, column = found, i
		}
	}
	if head.names != nil {
		return head, column
	}
	head.separator = ','
	if i := strings.IndexAny(text, separators); i >= 0 {
		head.separator = rune(text[i])
	}
	return head, 0
}

// stray is how much a cell outside a list's column looks like one of its names.
type stray int

const (
	noName stray = iota
	maybeName
	surelyName
)

// strayName judges a row that may come from a list with other columns.
func (t *Table) strayName(row Row, head header, column int) stray {
	for i := range row.cells {
		switch cell := row.at(i); {
		case t.likeness(cell, column) > 1 && (i == column || t.likeness(cell, i) <= 0):
			return surelyName
		case filled(header{names: row.cells}) == 1 && i == 0 && t.couldName(cell, column, head.names[column]) && !strings.Contains(key(cell), "total"):
			return maybeName
		}
	}
	return noName
}

// refuseNamesAbove refuses another list that was pasted above the heading. One short line there is a title.
func (t *Table) refuseNamesAbove(text string, head header, column int) error {
	var sum stray
	for _, row := range t.rowsAbove(text, head) {
		if sum += t.strayName(row, head, column); sum >= surelyName {
			return t.errAbove(row, head)
		}
	}
	return nil
}
