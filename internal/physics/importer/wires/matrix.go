// Package wires works out a line's impedance and capacitance from its conductors and their positions.
// Lengths are in metres.
package wires

import "slices"

// Matrix is a small symmetric matrix with one row for each wire.
type Matrix [][]complex128

// Fill returns the matrix with the given entries.
func Fill(order int, entry func(i, j int) complex128) Matrix {
	m := make(Matrix, order)
	for i := range m {
		m[i] = make([]complex128, order)
		for j := range m[i] {
			m[i][j] = entry(i, j)
		}
	}
	return m
}

// Sequence returns the matrix of a transposed line with the given positive- and zero-sequence values.
func Sequence(order int, positive, zero complex128) Matrix {
	return Fill(order, func(i, j int) complex128 {
		if i == j {
			return (zero + 2*positive) / 3
		}
		return (zero - positive) / 3
	})
}

// Scaled returns the matrix times a factor.
func (m Matrix) Scaled(factor complex128) Matrix {
	return Fill(len(m), func(i, j int) complex128 { return m[i][j] * factor })
}

// Without drops a wire's row and column, which grounds it in a matrix of admittances.
func (m Matrix) Without(wire int) Matrix {
	rest := slices.Delete(m.Scaled(1), wire, wire+1)
	for i := range rest {
		rest[i] = slices.Delete(rest[i], wire, wire+1)
	}
	return rest
}

// Kron grounds a wire in a matrix of impedances, and drops it.
func (m Matrix) Kron(wire int) Matrix { return m.sweep(wire).Without(wire) }

// Inverse needs no pivoting for a passive line. That of a singular matrix is not finite.
func (m Matrix) Inverse() Matrix {
	for wire := range m {
		m = m.sweep(wire)
	}
	return m.Scaled(-1)
}

// sweep eliminates one variable. Sweeping them all gives minus the inverse.
func (m Matrix) sweep(k int) Matrix {
	return Fill(len(m), func(i, j int) complex128 {
		switch {
		case i == k && j == k:
			return -1 / m[k][k]
		case i == k || j == k:
			return m[i][j] / m[k][k]
		}
		return m[i][j] - m[i][k]*m[k][j]/m[k][k]
	})
}
