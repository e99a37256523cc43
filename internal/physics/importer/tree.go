package importer

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// tree is the normal topology as seen from the sources. Lines that close loops are left out of it.
type tree struct {
	// order lists the live buses, each after its parent.
	order []int
	// parent is grid.None at a source's bus, and line is grid.None there and behind a transformer.
	parent, line []int
	// beyond gives the bus that a line alone feeds, or grid.None if it is open, dead or on a loop.
	// Only such a line can hold a relay.
	beyond []int
	live   []bool
}

type edge struct{ id, to, line int }

// edges lists each bus's neighbours. One more bus, the last, stands for the system behind all the sources.
func edges(g *grid.Grid) [][]edge {
	all, count := make([][]edge, len(g.Buses)+1), 0
	join := func(a, b, line int) {
		count++
		all[a], all[b] = append(all[a], edge{count, b, line}), append(all[b], edge{count, a, line})
	}
	for _, source := range g.Sources {
		join(len(g.Buses), source.Bus, grid.None)
	}
	for i, line := range g.Lines {
		if !line.Open {
			join(line.From, line.To, i)
		}
	}
	for _, t := range g.Transformers {
		for _, w := range t.Windings[1:] {
			join(t.Windings[0].Bus, w.Bus, grid.None)
		}
	}
	return all
}

// newTree searches depth first, and finds the lines on no loop as Tarjan's bridges.
func newTree(g *grid.Grid) *tree {
	none := func(n int) []int { return slices.Repeat([]int{grid.None}, n) }
	system, around := len(g.Buses), edges(g)
	t := &tree{parent: none(system), line: none(system), beyond: none(len(g.Lines)), live: make([]bool, system)}
	rank, visited := make([]int, system+1), 0
	// visit returns the lowest rank that the bus's subtree reaches by another way than the one it came.
	var visit func(bus, via int) int
	visit = func(bus, via int) int {
		visited++
		rank[bus] = visited
		lowest := visited
		for _, e := range around[bus] {
			switch {
			case e.id == via:
			case rank[e.to] != 0:
				lowest = min(lowest, rank[e.to])
			default:
				t.order, t.line[e.to], t.live[e.to] = append(t.order, e.to), e.line, true
				if bus != system {
					t.parent[e.to] = bus
				}
				reaches := visit(e.to, e.id)
				if lowest = min(lowest, reaches); reaches > rank[bus] && e.line != grid.None {
					t.beyond[e.line] = e.to
				}
			}
		}
		return lowest
	}
	visit(system, 0)
	return t
}

// protectors returns, for each bus, the nearest relay towards the source, or grid.None.
func (t *tree) protectors(relays []grid.Relay) []int {
	nearest := slices.Repeat([]int{grid.None}, len(t.parent))
	for i, relay := range relays {
		if far := t.beyond[relay.Line]; far != grid.None { // not on a tie
			nearest[far] = i
		}
	}
	for _, bus := range t.order {
		if nearest[bus] == grid.None && t.parent[bus] != grid.None {
			nearest[bus] = nearest[t.parent[bus]]
		}
	}
	return nearest
}

// upstream returns the bus at which a relay sits.
func (t *tree) upstream(relay grid.Relay) int { return t.parent[t.beyond[relay.Line]] }

// sumBeyond adds up, for each bus, a value over it and every bus beyond it.
func (t *tree) sumBeyond(value func(bus int) float64) []float64 {
	sums := make([]float64, len(t.parent))
	for _, bus := range slices.Backward(t.order) {
		if sums[bus] += value(bus); t.parent[bus] != grid.None {
			sums[t.parent[bus]] += sums[bus]
		}
	}
	return sums
}
