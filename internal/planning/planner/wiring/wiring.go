// Package wiring traces a topology from its sources: which wires are live, and by which way each bus is fed.
package wiring

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// Feed is how the source reaches a bus: from the bus Parent, by a line or a transformer. Each may be grid.None.
type Feed struct {
	Parent, Line, Transformer int
	// Level is the first bus of those that lines alone join to this one.
	Level int
	// Live says which phases have a voltage.
	Live [3]bool
}

// Wiring is one topology of a part.
type Wiring struct {
	// Order lists the buses that a source reaches, each after its parent.
	Order []int

	part      *grid.Part
	transfers []int
	feeds     []Feed
}

// Trace follows the lines that are in service with the given transfers in force.
func Trace(part *grid.Part, transfers ...int) *Wiring {
	unreached := Feed{Parent: grid.None, Line: grid.None, Transformer: grid.None, Level: grid.None}
	w := &Wiring{part: part, transfers: transfers, feeds: slices.Repeat([]Feed{unreached}, len(part.Buses))}
	g := part.Grid
	linesAt, transformersAt := make([][]int, len(part.Buses)), make([][]int, len(part.Buses))
	list := func(at [][]int, bus, index int) {
		local := grid.Local(part.Buses, bus)
		at[local] = append(at[local], index)
	}
	for _, index := range part.Lines {
		if g.InService(index, transfers) {
			list(linesAt, g.Lines[index].From, index)
			list(linesAt, g.Lines[index].To, index)
		}
	}
	for _, index := range part.Transformers {
		for _, winding := range g.Transformers[index].Windings {
			list(transformersAt, winding.Bus, index)
		}
	}

	// A bus is queued again whenever another of its phases comes alive.
	var queue []int
	reach := func(bus int, by Feed) {
		feed := w.Feed(bus)
		fresh := feed.Level == grid.None
		if fresh {
			*feed, w.Order = by, append(w.Order, bus)
		}
		for phase, live := range by.Live {
			fresh = fresh || live && !feed.Live[phase]
			feed.Live[phase] = feed.Live[phase] || live
		}
		if fresh {
			queue = append(queue, bus)
		}
	}
	for _, index := range part.Sources {
		by := unreached
		by.Level, by.Live = g.Sources[index].Bus, [3]bool{true, true, true}
		reach(by.Level, by)
	}
	for i := 0; i < len(queue); i++ {
		bus := queue[i]
		local, here := grid.Local(part.Buses, bus), w.Feed(bus)
		for _, index := range linesAt[local] {
			far, live := along(&g.Lines[index], bus, here.Live)
			reach(far, Feed{bus, index, grid.None, here.Level, live})
		}
		for _, index := range transformersAt[local] {
			for _, winding := range g.Transformers[index].Windings {
				reach(winding.Bus, Feed{bus, grid.None, index, winding.Bus, w.induced(&g.Transformers[index], &winding)})
			}
		}
	}
	return w
}

// along carries the live phases of one end of a line to the other.
func along(line *grid.Line, bus int, live [3]bool) (far int, there [3]bool) {
	far, from, to := line.To, line.Nodes, line.NodesAtTo()
	if bus == line.To {
		far, from, to = line.From, to, from
	}
	for wire, node := range from {
		if node.IsPhase() && to[wire].IsPhase() {
			there[to[wire]-grid.A] = live[node-grid.A]
		}
	}
	return far, there
}

// induced gives the phases of a winding whose unit has a voltage across another coil.
func (w *Wiring) induced(t *grid.Transformer, winding *grid.Winding) (live [3]bool) {
	for unit, leg := range winding.Legs {
		excited := slices.ContainsFunc(t.Windings, func(other grid.Winding) bool {
			dead := func(node grid.Node) bool { return node.IsPhase() && !w.Feed(other.Bus).Live[node-grid.A] }
			return slices.ContainsFunc(other.Legs[unit][:], grid.Node.IsPhase) && !slices.ContainsFunc(other.Legs[unit][:], dead)
		})
		for _, node := range leg {
			if excited && node.IsPhase() {
				live[node-grid.A] = true
			}
		}
	}
	return live
}

// Feed returns how one of the part's buses is fed.
func (w *Wiring) Feed(bus int) *Feed { return &w.feeds[grid.Local(w.part.Buses, bus)] }

// Live says which phases of a line have a voltage, as its From end names them.
func (w *Wiring) Live(line int) (live [3]bool) {
	g := w.part.Grid
	for phase, has := range g.Lines[line].Phases() {
		live[phase] = has && g.InService(line, w.transfers) && w.Feed(g.Lines[line].From).Live[phase]
	}
	return live
}

// Beyond returns the bus that a line feeds, or grid.None if the line closes a loop.
func (w *Wiring) Beyond(line int) int {
	l := &w.part.Grid.Lines[line]
	for _, bus := range [...]int{l.To, l.From} {
		if w.Feed(bus).Line == line {
			return bus
		}
	}
	return grid.None
}

// OnLoops marks the lines of the loops that any of some lines close.
func (w *Wiring) OnLoops(lines []int) map[int]bool {
	looped := map[int]bool{}
	for _, line := range lines {
		if w.Beyond(line) != grid.None {
			continue
		}
		// The rest of its loop lies on the way from the source to just one of its ends.
		ways := map[int]int{}
		for _, end := range [...]int{w.part.Grid.Lines[line].From, w.part.Grid.Lines[line].To} {
			for bus := end; bus != grid.None; bus = w.Feed(bus).Parent {
				ways[bus]++
			}
		}
		looped[line] = true
		for bus, count := range ways {
			if count == 1 {
				looped[w.Feed(bus).Line] = true
			}
		}
	}
	return looped
}
