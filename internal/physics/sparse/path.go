package sparse

import "slices"

// Path is a right-hand side with a few entries, after elimination. That carries a clique's entries along one path of rising rows.
type Path struct {
	rows   []int32
	values []complex128
}

// Eliminate starts the path anew, for a factored matrix. The rows must be of one clique, or the row after the last.
func (p *Path) Eliminate(m *Matrix, rows []int32, given []complex128) {
	p.rows, p.values = p.rows[:0], p.values[:0]
	for j := slices.Min(rows); j < int32(m.Size()); j = m.parent(j) {
		p.rows, p.values = append(p.rows, j), append(p.values, 0)
	}
	for i, row := range rows {
		if at := slices.Index(p.rows, row); at >= 0 {
			p.values[at] += given[i]
		}
	}
	for i, j := range p.rows {
		at := i
		for e := m.start[j] + 1; e < m.start[j+1]; e++ {
			for p.rows[at] != m.row[e] {
				at++
			}
			p.values[at] -= m.Values[e] * p.values[i]
		}
	}
}

// Between is the solution for one right-hand side, weighted by another. Only the rows that their paths share bear on it.
func (m *Matrix) Between(a, b *Path) (sum complex128) {
	for i, j := len(a.rows)-1, len(b.rows)-1; min(i, j) >= 0 && a.rows[i] == b.rows[j]; i, j = i-1, j-1 {
		sum += a.values[i] * m.Values[m.start[a.rows[i]]] * b.values[j]
	}
	return sum
}
