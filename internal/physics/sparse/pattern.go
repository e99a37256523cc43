// Package sparse solves complex symmetric systems with the sparsity of a distribution network.
package sparse

import "slices"

// Pattern is where a matrix's factors have entries. It is immutable.
type Pattern struct {
	// Place[unknown] is the unknown's row and column: the order of elimination.
	Place []int32
	// Column j holds the entries start[j] to start[j+1]: the diagonal, then rising rows.
	start, row []int32
}

// Analyse orders the unknowns for elimination. Each clique lists unknowns that are all coupled to each other.
func Analyse(size int, cliques [][]int32) *Pattern {
	e := newElimination(size, cliques)
	e.run()
	order, neighbours := e.order, e.neighbours
	p := &Pattern{Place: e.place, start: make([]int32, 1, size+1)}
	for j, u := range order {
		p.row = append(p.row, int32(j))
		for _, v := range neighbours[u] {
			p.row = append(p.row, p.Place[v])
		}
		slices.Sort(p.row[p.start[j]:])
		p.start = append(p.start, int32(len(p.row)))
	}
	return p
}

// Size is the number of unknowns.
func (p *Pattern) Size() int { return len(p.Place) }

// Entry returns the place among a matrix's values of the entry that couples two rows of one clique.
func (p *Pattern) Entry(i, j int32) int32 {
	column := min(i, j)
	offset, found := slices.BinarySearch(p.row[p.start[column]:p.start[column+1]], max(i, j))
	if !found {
		panic("sparse: the entry is not in the pattern")
	}
	return p.start[column] + int32(offset)
}
