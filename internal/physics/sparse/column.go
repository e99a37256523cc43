package sparse

import "slices"

// Column is the solution for a right-hand side with a few entries. It works out only the rows that are
// asked for, and those that they depend on: in a radial network, the way from each to the middle.
type Column struct {
	m *Matrix
	// slot[row] is the row's place in values, or 0 while it is not known. The row after the last stands for zero.
	slot   []int32
	values []complex128
	known  []int32
	path   Path
}

// Solve starts the column anew, for a factored matrix. The rows must be of one clique, or the row after the last.
func (c *Column) Solve(m *Matrix, rows []int32, given []complex128) {
	size := int32(m.Size())
	if c.slot == nil {
		c.slot = make([]int32, size+1)
	}
	for _, row := range c.known {
		c.slot[row] = 0
	}
	c.m, c.known, c.values = m, c.known[:0], append(c.values[:0], 0)
	c.path.Eliminate(m, rows, given)
	for i, j := range c.path.rows {
		c.keep(j, c.path.values[i])
	}
	c.keep(size, 0)
	for i, j := range slices.Backward(c.path.rows) {
		c.values[i+1] = c.substitute(j, c.values[i+1]*m.Values[m.start[j]])
	}
}

// At is the solution in one row. It is valid until the matrix changes.
func (c *Column) At(row int32) complex128 {
	if slot := c.slot[row]; slot != 0 {
		return c.values[slot]
	}
	return c.find(row)
}

func (c *Column) find(row int32) complex128 {
	c.At(c.m.parent(row))
	x := c.substitute(row, 0)
	c.keep(row, x)
	return x
}

// substitute needs the row's parent to be known. So then is every row below it in its column.
func (c *Column) substitute(j int32, x complex128) complex128 {
	for e := c.m.start[j] + 1; e < c.m.start[j+1]; e++ {
		x -= c.m.Values[e] * c.values[c.slot[c.m.row[e]]]
	}
	return x
}

func (c *Column) keep(row int32, x complex128) {
	c.slot[row] = int32(len(c.values))
	c.known, c.values = append(c.known, row), append(c.values, x)
}

// parent is the first row below a column's diagonal, or else the row after the last.
func (p *Pattern) parent(j int32) int32 {
	if first := p.start[j] + 1; first < p.start[j+1] {
		return p.row[first]
	}
	return int32(p.Size())
}
