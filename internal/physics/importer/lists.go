package importer

import (
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// names finds things by name, in any letter case.
type names struct {
	draft *draft.Draft
	kind  string
	index map[string]int
}

func namesOf[T any](d *draft.Draft, kind string, list []T, name func(T) string) names {
	n := names{d, kind, map[string]int{}}
	for i, item := range list {
		n.index[draft.Key(name(item))] = i
	}
	return n
}

func lineNames(d *draft.Draft) names {
	return namesOf(d, "line", d.Lines, func(l grid.Line) string { return l.Name })
}

// find looks up a cell, which may have OpenDSS's class before the name.
func (n names) find(row sheet.Row, column string) (int, bool) {
	name := draft.Key(row.Name(column))
	if len(n.draft.Twins(n.kind, name)) == 0 {
		name = strings.TrimPrefix(name, n.kind+".")
	}
	index, ok := n.index[n.resolve(row, column, name)]
	if !ok {
		row.Failf(column, "the model has no live %s named %q", n.kind, row.Text(column))
	}
	return index, ok
}

// resolve returns the key of what a name means. One that the model uses twice means nothing, and NAME~1 the first of them.
//
// Names of lines, buses and sites match in any letter case. A name that the model gives to two of them is an error: write `Mill~1`
// for the first and `Mill~2` for the second.
//
//reference:import Lists
func (n names) resolve(row sheet.Row, column, name string) string {
	twins := n.draft.Twins(n.kind, name)
	if len(twins) > 1 {
		twins[0] += "~1"
		row.Failf(column, "%q fits %d of the model's; in its order they are %s", row.Text(column), len(twins), strings.Join(twins[:min(len(twins), 5)], ", "))
	}
	if first, numbered := strings.CutSuffix(name, "~1"); numbered && len(twins) == 0 && len(n.draft.Twins(n.kind, first)) > 1 {
		name = first
	}
	return draft.Key(name)
}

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
		name := draft.Plain(row.Name(columns[0]))
		if first := seen[draft.Key(name)]; first != 0 {
			row.Failf(columns[0], "%q is already on line %d", name, first)
		}
		seen[draft.Key(name)] = row.Line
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
