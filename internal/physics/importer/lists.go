package importer

import (
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// names finds things by name, in any letter case.
type names struct {
	kind  string
	index map[string]int
}

func namesOf[T any](kind string, list []T, name func(T) string) names {
	n := names{kind, map[string]int{}}
	for i, item := range list {
		n.index[lookupKey(name(item))] = i
	}
	return n
}

func lineNames(d *draft.Draft) names {
	return namesOf("line", d.Lines, func(l grid.Line) string { return l.Name })
}

// find looks up a cell, which may have OpenDSS's class before the name.
func (n names) find(row sheet.Row, column string) (int, bool) {
	name := lookupKey(row.Name(column))
	index, ok := n.index[name]
	if !ok {
		if index, ok = n.index[strings.TrimPrefix(name, n.kind+".")]; !ok {
			row.Failf(column, "the model has no live %s named %q", n.kind, row.Text(column))
		}
	}
	return index, ok
}

// plain makes names that look alike the same: accents composed, and spaces ordinary.
func plain(name string) string { return norm.NFC.String(strings.Join(strings.Fields(name), " ")) }

func lookupKey(name string) string { return strings.ToLower(plain(name)) }

// eachRow reads a list, if one is named, whose first required column holds names that must differ.
func eachRow(path, required string, read func(row sheet.Row, name string)) error {
	if path == "" {
		return nil
	}
	columns := strings.Fields(required)
	table, err := sheet.Read(path, columns...)
	if err != nil {
		return err
	}
	seen := map[string]int{}
	return table.Each(func(row sheet.Row) {
		name := plain(row.Name(columns[0]))
		if first := seen[lookupKey(name)]; first != 0 {
			row.Failf(columns[0], "%q is already on line %d", name, first)
		}
		seen[lookupKey(name)] = row.Line
		read(row, name)
	})
}

func positiveOr(row sheet.Row, column string, otherwise float64) float64 {
	if !row.Filled(column) {
		return otherwise
	}
	return row.Positive(column)
}

func between(row sheet.Row, column string, otherwise, least, most float64) float64 {
	value := row.NumberOr(column, otherwise)
	if value < least || value > most {
		row.Failf(column, "must be from %g to %g", least, most)
	}
	return value
}
