package importer

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// keep drops the items of a list that keeps refuses, and returns each item's new index, or grid.None.
func keep[T any](list *[]T, keeps func(i int, item *T) bool) []int {
	var kept []T
	moved := slices.Repeat([]int{grid.None}, len(*list))
	for i, item := range *list {
		if keeps(i, &item) {
			moved[i], kept = len(kept), append(kept, item)
		}
	}
	*list = kept
	return moved
}

// follow renumbers a reference, and reports whether its target was kept.
func follow(index *int, moved []int) bool {
	*index = moved[*index]
	return *index != grid.None
}

// Lines, transformers, loads and devices that no source reaches are named in the grid's `left_out`.
//
//reference:import Errors and notes
const unreached = "as no source reaches there"

// dropDead removes whatever no source reaches in the normal topology. A switch may only be missing from the model, so the grid names it.
func dropDead(d *draft.Draft) {
	live := newTree(d.Grid).live
	buses := keep(&d.Buses, func(i int, bus *grid.Bus) bool {
		if !live[i] {
			d.Note("buses that no source reaches are left out, with what is on them", bus.Name)
		}
		return live[i]
	})
	named := func(kept bool, item string) bool {
		if !kept {
			d.LeaveOut(unreached, item)
		}
		return kept
	}
	lines := keep(&d.Lines, func(_ int, l *grid.Line) bool {
		return named(follow(&l.From, buses) && follow(&l.To, buses), fmt.Sprintf("line %s (%.4g km)", l.Name, l.LengthKm))
	})
	transformers := keep(&d.Transformers, func(_ int, t *grid.Transformer) bool {
		for i := range t.Windings {
			follow(&t.Windings[i].Bus, buses)
		}
		return named(t.Windings[0].Bus != grid.None, "transformer "+t.Name)
	})
	keep(&d.Sources, func(_ int, s *grid.Source) bool { return follow(&s.Bus, buses) })
	keep(&d.Loads, func(_ int, l *grid.Load) bool {
		return named(follow(&l.Bus, buses), fmt.Sprintf("load %s (%.6g kW)", l.Name, l.KW))
	})
	keep(&d.Groundings, func(_ int, g *grid.Grounding) bool { return follow(&g.Bus, buses) })
	keep(&d.Shunts, func(_ int, s *grid.Shunt) bool { return follow(&s.Bus, buses) })
	keep(&d.Sites, func(_ int, s *grid.Site) bool {
		if !follow(&s.Bus, buses) { // it could keep its own island alive
			d.LeaveOut("as it is cut off from the grid", "site "+s.Name)
		}
		return s.Bus != grid.None
	})
	keep(&d.Relays, func(_ int, r *grid.Relay) bool { return named(follow(&r.Line, lines), "device "+r.Name) })
	keep(&d.Regulators, func(_ int, r *draft.Regulator) bool {
		return follow(&r.Transformer, transformers) && follow(&r.Bus, buses)
	})

	used := make([]bool, len(d.Conductors))
	for _, line := range d.Lines {
		used[line.Conductor] = true
	}
	conductors := keep(&d.Conductors, func(i int, _ *grid.Conductor) bool { return used[i] })
	for i := range d.Lines {
		follow(&d.Lines[i].Conductor, conductors)
	}
}

// seatDevices gives a switch of its own to each of the model's devices that sits at the far end of its line,
// since it does not protect that line, and to a second fixed device on one line. It reports whether it added any.
func seatDevices(d *draft.Draft, t *tree) (added bool) {
	taken, lines := map[int]bool{}, slices.Clone(d.Lines)
	for i := range d.Relays {
		r := &d.Relays[i]
		if t.beyond[r.Line] == grid.None {
			continue
		}
		moveToCTs(d, t, lines, r)
		line := lines[r.Line]
		atFarEnd := r.AtTo == (t.beyond[r.Line] == line.To) && line.LengthKm > draft.JumperKm
		if atFarEnd || taken[r.Line] && (r.Fixed != nil || d.Unset[r.Name] != nil) {
			moved := d.SplitEnd(r.Line, r.AtTo)
			if r.Line, r.AtTo, added = moved, false, true; atFarEnd {
				d.Note("these devices are at the far end of their lines, and protect only what lies beyond", r.Name)
			}
		}
		taken[r.Line] = true
	}
	return added
}

// moveToCTs puts a device where it measures, if a line lies between its breaker and there: it sees no fault on that.
func moveToCTs(d *draft.Draft, t *tree, lines []grid.Line, r *grid.Relay) {
	cts, apart := d.CTs[r.Name]
	if !apart {
		return
	}
	at := slices.IndexFunc(lines, func(l grid.Line) bool { return l.Name == cts.Line })
	if at < 0 || t.beyond[at] == grid.None {
		return
	}
	alongKm := func(line int, atTo bool) float64 {
		if atTo == (t.beyond[line] == lines[line].To) {
			return lines[line].LengthKm
		}
		return 0
	}
	betweenKm := alongKm(at, cts.AtTo) - alongKm(r.Line, r.AtTo)
	if t.parent[t.beyond[at]] == t.beyond[r.Line] {
		betweenKm += lines[r.Line].LengthKm
	} else if at != r.Line {
		return
	}
	if betweenKm > draft.JumperKm {
		r.Line, r.AtTo = at, cts.AtTo
		d.Note("these devices measure beyond their breakers, and are placed where they measure", r.Name)
	}
}

// keepGradable keeps the model's devices that can be graded: one to a line, on a tie or on a line that alone feeds something.
func keepGradable(d *draft.Draft, t *tree) {
	taken := map[int]bool{}
	keep(&d.Relays, func(_ int, r *grid.Relay) bool {
		switch {
		case t.beyond[r.Line] == grid.None && !d.Lines[r.Line].Open:
			d.LeaveOut("as its line lies on a loop", r.Name)
		case taken[r.Line]:
			d.LeaveOut("as its line has a device already", r.Name)
		default:
			taken[r.Line] = true
			return true
		}
		return false
	})
}
