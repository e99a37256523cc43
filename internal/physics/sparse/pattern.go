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

// Analyse orders the unknowns by least degree, which leaves a radial network without fill.
// Each clique lists unknowns that are all coupled to each other.
func Analyse(size int, cliques [][]int32) *Pattern {
	neighbours := make([][]int32, size)
	for _, clique := range cliques {
		for _, u := range clique {
			neighbours[u] = append(neighbours[u], clique...)
		}
	}
	var queue degreeQueue
	for u := range int32(size) {
		neighbours[u] = distinct(neighbours[u], u, u)
		queue.push(u, len(neighbours[u]))
	}

	p := &Pattern{Place: slices.Repeat([]int32{-1}, size), start: make([]int32, 1, size+1)}
	order := make([]int32, 0, size)
	for len(order) < size {
		u, degree := queue.pop()
		if p.Place[u] >= 0 || degree != len(neighbours[u]) {
			continue // queued again since
		}
		p.Place[u], order = int32(len(order)), append(order, u)
		for _, v := range neighbours[u] {
			neighbours[v] = distinct(append(neighbours[v], neighbours[u]...), u, v)
			queue.push(v, len(neighbours[v]))
		}
	}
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

// distinct sorts a list and drops repeats and the two given members.
func distinct(list []int32, drop, dropToo int32) []int32 {
	slices.Sort(list)
	return slices.DeleteFunc(slices.Compact(list), func(u int32) bool { return u == drop || u == dropToo })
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

// degreeQueue yields unknowns by rising degree.
type degreeQueue struct {
	byDegree [][]int32
	least    int
}

func (q *degreeQueue) push(u int32, degree int) {
	for len(q.byDegree) <= degree {
		q.byDegree = append(q.byDegree, nil)
	}
	q.byDegree[degree], q.least = append(q.byDegree[degree], u), min(q.least, degree)
}

func (q *degreeQueue) pop() (u int32, degree int) {
	for len(q.byDegree[q.least]) == 0 {
		q.least++
	}
	list := q.byDegree[q.least]
	q.byDegree[q.least] = list[:len(list)-1]
	return list[len(list)-1], q.least
}
