package fault

import (
	"github.com/epochrelay/epochrelay/internal/physics/sparse"
)

// maxWires is the most conductors in a line: three phases and a neutral.
const maxWires = 4

// block is a small symmetric matrix, of which the top left corner is used.
type block [maxWires][maxWires]complex128

// invert turns impedances into admittances in place. Passive impedances need no pivoting.
func (m *block) invert(size int) {
	for k := range size {
		pivot := sparse.Reciprocal(m[k][k])
		m[k][k] = 1
		for j := range size {
			m[k][j] *= pivot
		}
		for i := range size {
			if i == k {
				continue
			}
			factor := m[i][k]
			m[i][k] = 0
			for j := range size {
				m[i][j] -= factor * m[k][j]
			}
		}
	}
}

// float lifts the star point of an admittance off ground, so that its currents sum to zero.
func (m *block) float(size int) {
	var sums [maxWires]complex128
	var total complex128
	for i := range size {
		for j := range size {
			sums[i] += m[i][j]
		}
		total += sums[i]
	}
	perTotal := sparse.Reciprocal(total)
	for i := range size {
		for j := range size {
			m[i][j] -= sums[i] * sums[j] * perTotal
		}
	}
}

// balanced returns the phase matrix with the given positive- and zero-sequence values.
func balanced(positive, zero complex128) (m block) {
	for i := range 3 {
		for j := range 3 {
			m[i][j] = (zero - positive) / 3
		}
		m[i][i] += positive
	}
	return m
}

// positiveSequence is a balanced set of unit phasors.
func positiveSequence() [3]complex128 {
	const sin120 = 0.8660254037844386
	return [3]complex128{1, complex(-0.5, -sin120), complex(-0.5, sin120)}
}

func scale(z complex128, by float64) complex128 { return complex(real(z)*by, imag(z)*by) }

func squared(z complex128) float64 { return real(z)*real(z) + imag(z)*imag(z) }
