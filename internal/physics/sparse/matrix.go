package sparse

// Matrix holds the lower triangle of a symmetric matrix, and after Factor its factors L D Lᵀ.
type Matrix struct {
	*Pattern
	// Values is indexed by Entry. After Factor, a diagonal entry holds the reciprocal of D.
	Values []complex128
}

// NewMatrix returns a matrix of zeros.
func (p *Pattern) NewMatrix() *Matrix { return &Matrix{p, make([]complex128, len(p.row))} }

// below returns the rows and values of a column under its diagonal.
func (m *Matrix) below(j int) ([]int32, []complex128) {
	from, to := m.start[j]+1, m.start[j+1]
	return m.row[from:to], m.Values[from:to]
}

// Factor works in place. It does not pivot: the admittance matrix of a lossy network needs none.
func (m *Matrix) Factor() {
	for j := range m.Size() {
		pivot := Reciprocal(m.Values[m.start[j]])
		m.Values[m.start[j]] = pivot
		rows, values := m.below(j)
		for a, column := range rows {
			scaled, target := values[a]*pivot, m.start[column]
			for b := a; b < len(rows); b++ {
				for m.row[target] != rows[b] {
					target++
				}
				m.Values[target] -= scaled * values[b]
			}
			values[a] = scaled
		}
	}
}

// Solve turns a right-hand side into the solution, using the factors.
func (m *Matrix) Solve(x []complex128) {
	// Columns hold two or three entries, so slicing each would cost as much as its arithmetic.
	start, row := m.start, m.row
	values := m.Values[:len(row)]
	x = x[:len(start)-1]
	for j, xj := range x {
		if xj == 0 {
			continue
		}
		for e := start[j] + 1; e < start[j+1]; e++ {
			x[row[e]] -= values[e] * xj
		}
		x[j] = xj * values[start[j]]
	}
	end := len(row)
	for j := len(x) - 1; j >= 0; j-- {
		xj, diagonal := x[j], int(start[j])
		for e := diagonal + 1; e < end; e++ {
			xj -= values[e] * x[row[e]]
		}
		x[j], end = xj, diagonal
	}
}

// Inverse returns those entries of a factored matrix's inverse that lie in the pattern, for
// the cost of one more factoring (Takahashi's recurrence).
func (m *Matrix) Inverse() *Matrix {
	z := m.NewMatrix()
	for j := m.Size() - 1; j >= 0; j-- {
		rows, factors := m.below(j)
		_, column := z.below(j)
		diagonal := m.Values[m.start[j]]
		for a, i := range rows {
			for b, k := range rows {
				column[a] -= factors[b] * z.Values[z.Entry(i, k)]
			}
			diagonal -= factors[a] * column[a]
		}
		z.Values[m.start[j]] = diagonal
	}
	return z
}

// Reciprocal is 1/z, without the cost of guarding against overflow.
func Reciprocal(z complex128) complex128 {
	scale := 1 / (real(z)*real(z) + imag(z)*imag(z))
	return complex(real(z)*scale, -imag(z)*scale)
}
