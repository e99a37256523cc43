package importer

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// keptTables are those of a grid file in which every edit is kept.
var keptTables = []string{"curve", "relay_type", "feeder", "relay", "site", "transfer", "island", "grounding"}

// restOf gives, for each entry of a grid's file, the text of each key that no merge has seen. So it has any that the format gains.
func (e *edits) restOf(g *grid.Grid) map[string]map[string]string {
	text, _ := g.Text() // a valid grid can be written, and read
	var tables map[string]any
	_ = toml.Unmarshal(text, &tables)
	rest := map[string]map[string]string{}
	for table, value := range tables {
		list, _ := value.([]any)
		for _, item := range list {
			if keys, isEntry := item.(map[string]any); isEntry && !slices.Contains(keptTables, table) {
				texts := map[string]string{}
				for name, value := range keys {
					texts[name] = textOf(value)
				}
				rest[fmt.Sprint(table, " ", keys["name"])] = texts
			}
		}
	}
	for _, t := range e.merged {
		for _, entry := range t(g) {
			for _, k := range entry.keys {
				delete(rest[entry.name], k.name)
			}
		}
	}
	return rest
}

// Any other edit goes, and a note names it with its value. A grid of an earlier version cannot show who changed the network, so
// each difference is named.
//
//reference:import Edits that are kept
func (e *edits) nameTheRest(d *draft.Draft) {
	topic := "the network comes from the model, so these edits of the earlier grid are lost"
	if !e.knowsAll() {
		topic = "the network comes from the model, which lacks these of the earlier grid"
	}
	before, now := e.restOf(e.earlier), e.restOf(d.Grid)
	for _, name := range slices.Sorted(maps.Keys(before)) {
		switch was, is := before[name], now[name]; {
		case e.old[mark(markWritten, name, textOf(was))], maps.Equal(was, is):
		case is == nil:
			d.NoteInFull(topic, name)
		default:
			d.NoteInFull(topic, fmt.Sprintf("%s (%s)", name, differences(was, is)))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(now)) {
		if before[name] == nil && e.old[mark(markWritten, name)] {
			d.NoteInFull(backNote, name)
		}
		e.next[mark(markWritten, name)], e.next[mark(markWritten, name, textOf(now[name]))] = true, true
	}
}

// differences says what one entry has in place of another's.
func differences(own, other map[string]string) string {
	var list []string
	for name, text := range own {
		if text != other[name] {
			list = append(list, name+" = "+text)
		}
	}
	for name := range other {
		if own[name] == "" {
			list = append(list, "no "+name)
		}
	}
	slices.Sort(list)
	return strings.Join(list, ", ")
}

// Your own entries in `left_out` and `assumed` are kept.
//
//reference:import Edits that are kept
func (e *edits) keepRemarks(d *draft.Draft) {
	with := func(imported, earlier []string) []string {
		for _, remark := range imported {
			e.next[mark(markWritten, remark)] = true
		}
		for _, remark := range earlier {
			if written := mark(markWritten, remark); e.knowsAll() && !e.old[written] && !e.next[written] {
				imported = append(imported, remark)
			}
		}
		return imported
	}
	d.LeftOut, d.Assumed = with(d.LeftOut, e.earlier.LeftOut), with(d.Assumed, e.earlier.Assumed)
}
