package sparse_test

import (
	"math/cmplx"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/sparse"
)

func TestMeshedSystemsAreSolvedAndInverted(t *testing.T) {
	const size = 60
	random := rand.New(rand.NewPCG(1, 2))
	var branches [][]int32
	for range 150 {
		from := random.Int32N(size)
		branches = append(branches, []int32{from, (from + 1 + random.Int32N(size-1)) % size})
	}
	m := sparse.Analyse(size, branches).NewMatrix()
	var dense [size][size]complex128
	add := func(i, j int32, y complex128) {
		m.Values[m.Entry(i, j)] += y
		dense[i][j], dense[j][i] = dense[i][j]+y, dense[i][j]+y
	}
	for i := range int32(size) {
		add(i, i, 0.1)
	}
	for _, branch := range branches {
		i, j, y := m.Place[branch[0]], m.Place[branch[1]], complex(random.Float64(), -random.Float64())
		add(i, i, y)
		add(j, j, y)
		add(i, j, -y)
	}
	m.Factor()
	inverse := m.Inverse()
	var column sparse.Column

	for j := range int32(size) {
		x := make([]complex128, size)
		x[j] = 1
		m.Solve(x)
		column.Solve(m, []int32{j, size}, []complex128{1, 7})
		for _, i := range random.Perm(size) {
			require.Less(t, cmplx.Abs(x[i]-column.At(int32(i))), 1e-10)
		}
		require.Zero(t, column.At(size))
		for i := range int32(size) {
			var residual complex128
			for k, value := range dense[i] {
				residual += value * x[k]
			}
			if i == j {
				residual--
			}
			require.Less(t, cmplx.Abs(residual), 1e-10)
			if dense[i][j] != 0 {
				require.Less(t, cmplx.Abs(x[i]-inverse.Values[m.Entry(i, j)]), 1e-10)
			}
		}
	}
}
