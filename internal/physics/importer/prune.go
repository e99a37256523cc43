package importer

import (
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

// dropDead removes whatever no source reaches in the normal topology.
func dropDead(d *draft.Draft) {
	live := newTree(d.Grid).live
	buses := keep(&d.Buses, func(i int, bus *grid.Bus) bool {
		if !live[i] {
			d.Note("buses that no source reaches are left out, with what is on them", bus.Name)
		}
		return live[i]
	})
	lines := keep(&d.Lines, func(_ int, l *grid.Line) bool { return follow(&l.From, buses) && follow(&l.To, buses) })
	transformers := keep(&d.Transformers, func(_ int, t *grid.Transformer) bool {
		for i := range t.Windings {
			follow(&t.Windings[i].Bus, buses)
		}
		return t.Windings[0].Bus != grid.None
	})
	keep(&d.Sources, func(_ int, s *grid.Source) bool { return follow(&s.Bus, buses) })
	keep(&d.Loads, func(_ int, l *grid.Load) bool { return follow(&l.Bus, buses) })
	keep(&d.Shunts, func(_ int, s *grid.Shunt) bool { return follow(&s.Bus, buses) })
	keep(&d.Sites, func(_ int, s *grid.Site) bool { return follow(&s.Bus, buses) })
	keep(&d.Relays, func(_ int, r *grid.Relay) bool { return follow(&r.Line, lines) })
	keep(&d.Regulators, func(_ int, r *draft.Regulator) bool { return follow(&r.Transformer, transformers) })

	used := make([]bool, len(d.Conductors))
	for _, line := range d.Lines {
		used[line.Conductor] = true
	}
	conductors := keep(&d.Conductors, func(i int, _ *grid.Conductor) bool { return used[i] })
	for i := range d.Lines {
		follow(&d.Lines[i].Conductor, conductors)
	}
}

// keepRadialDevices keeps the model's devices that can be graded: one to a line, on a line that alone feeds something.
func keepRadialDevices(d *draft.Draft, t *tree) {
	taken := map[int]bool{}
	keep(&d.Relays, func(_ int, r *grid.Relay) bool {
		switch {
		case t.beyond[r.Line] == grid.None:
			d.Note("devices on open lines or on loops are left out", r.Name)
		case taken[r.Line]:
			d.Note("only the first device on a line is kept; left out", r.Name)
		default:
			taken[r.Line] = true
			return true
		}
		return false
	})
}
