// Package groups reads and writes setting groups as a CSV table, with a row for each element
// of each group. Devices whose settings the grid fixes have no rows.
package groups

import (
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// FileName is what the table is called in an output directory.
const FileName = "groups.csv"

// everywhere is the envelope of a default: every grid state and every transfer.
const everywhere = "default"

// Table holds a ladder for each of a grid's relays. Each part may be added from its own goroutine.
type Table struct {
	g      *grid.Grid
	relays [][]group
	// switches finds the grid's transfers and islands by their names in the column mode, and named has those that it lists.
	switches map[string][]switchMode
	named    map[string]bool
	// coversTransfers is set, along with named, if a group of normal is leased or has a reverse element.
	coversTransfers bool
	// timers and stamps are those that a table which was read states. zeros counts its cells in which 0 stands for none.
	timers []timer
	stamps map[string]plan.Stamp
	zeros  int
}

type group struct {
	protection.Settings
	// fast has a recloser's fast shots. One with no element repeats the first, and so do any that follow the last.
	fast []protection.Shot
	// envelope is the key of the anchor that it is meant for, or empty.
	envelope string
	// modes are those that it serves; with none it is normal's. Its fallback is 0 if the table does not say.
	modes    []string
	fallback int
	// rests is set if it does not trip.
	rests bool
}

// New returns an empty table.
func New(g *grid.Grid) *Table {
	return &Table{g: g, relays: make([][]group, len(g.Relays)), stamps: map[string]plan.Stamp{}}
}

// Add takes in the ladders of one part.
func (t *Table) Add(s *study.Study, ladders []study.Ladder) {
	for r, ladder := range ladders {
		index := s.Part.Relays[r]
		if t.g.Relays[index].Fixed != nil {
			continue
		}
		for g, rung := range ladder {
			row := newGroup(rung.Settings)
			if g == len(ladder)-1 {
				row.envelope = everywhere
			} else if rung.Anchor != study.Unstated {
				keys := s.Anchors[rung.Anchor].Keys
				row.envelope = keys[len(keys)-1]
			}
			t.relays[index] = append(t.relays[index], row)
		}
	}
}

// Write writes the table, in primary and in secondary amps. With a plan, each relay also has its stamp, each leased group
// its timers, and the groups of other modes follow.
func (t *Table) Write(out io.Writer, p *plan.Plan) error {
	hasModes := p != nil && (slices.ContainsFunc(p.Zones, func(z *plan.Zone) bool { return len(z.Modes) > 0 }) ||
		slices.ContainsFunc(p.Sites, func(s plan.Site) bool { return s.Control == plan.Switched }))
	slots, paths := make([]int, len(t.g.Feeders)), make([][][][]plan.Group, len(t.g.Feeders))
	for f := 0; hasModes && f < len(p.Zones); f++ {
		for m := range p.Zones[f].Modes {
			paths[f] = append(paths[f], p.Zones[f].OwnPaths(m+1))
		}
	}
	room := t.roomFor(p)
	columns := slices.Concat([]string{"feeder", "relay", "group", "envelope"}, room.columns(), []string{"type", "timeout_s", "fallback_delay_s", "version"})
	if hasModes {
		columns = append(columns, "mode", "fallback")
	}
	w := sheet.NewWriter(out, slices.Concat(columns, shotColumns(), []string{"stamp"})...)
	for index, ladder := range t.relays {
		relay, groups := &t.g.Relays[index], ladder
		slot := slots[relay.Feeder]
		if slots[relay.Feeder]++; hasModes && len(ladder) > 0 {
			groups = withModes(ladder, p.Zones[relay.Feeder], slot, paths[relay.Feeder])
		}
		var stamp any = ""
		if p != nil && p.Zones[relay.Feeder].Relays[slot].Stamp != plan.NoStamp {
			stamp = int(p.Zones[relay.Feeder].Relays[slot].Stamp)
		}
		for g := range groups {
			last := []any{relay.Spec().Name, "", "", version}
			if p != nil && g < len(ladder)-1 {
				planned := &p.Zones[relay.Feeder].Relays[slot]
				last[1], last[2] = tidy(planned.Timeout.Seconds()), tidy(planned.Stagger.Seconds())
			}
			if hasModes {
				last = append(last, strings.Join(groups[g].modes, " "), max(g+1, len(ladder)))
			}
			for _, cell := range groups[g].shotCells(relay) {
				last = append(last, cell)
			}
			for _, cells := range groups[g].cells(relay.CTRatio, room) {
				w.Row(slices.Concat([]any{t.g.Feeders[relay.Feeder].Name, relay.Name, g + 1, groups[g].envelope}, cells, last, []any{stamp})...)
			}
		}
	}
	return w.Flush()
}

// tidy takes away the last digits of a sum or a product, as in 1.3439999999999999.
func tidy(value float64) float64 {
	value, _ = strconv.ParseFloat(strconv.FormatFloat(value, 'g', plan.Digits, 64), 64) // it has just been written
	return value
}
