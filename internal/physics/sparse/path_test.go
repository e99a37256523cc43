package sparse

import (
	"math/cmplx"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALongLineHasShortPathsThatGiveItsInverse(t *testing.T) {
	const size = 2000
	var cliques [][]int32
	for u := range int32(size - 1) {
		cliques = append(cliques, []int32{u, u + 1})
	}
	p := Analyse(size, cliques)
	m := p.NewMatrix()
	m.Values[p.Entry(p.Place[0], p.Place[0])] = 1
	for _, ends := range cliques {
		a, b := p.Place[ends[0]], p.Place[ends[1]]
		m.Values[p.Entry(a, a)]++
		m.Values[p.Entry(b, b)]++
		m.Values[p.Entry(a, b)]--
	}
	m.Factor()
	var one, other Path
	for u := 0; u < size; u += 37 {
		one.Eliminate(m, []int32{p.Place[u]}, []complex128{1})
		other.Eliminate(m, []int32{p.Place[size/3]}, []complex128{1})
		require.Less(t, len(one.rows), 25)
		sharedOhm := complex(float64(1+min(u, size/3)), 0)
		require.InDelta(t, 0, cmplx.Abs(m.Between(&one, &other)-sharedOhm), 1e-6)
	}
}
