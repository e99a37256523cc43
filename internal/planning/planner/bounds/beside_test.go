package bounds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// setsOf gives those that are solved of some transfers with no feeder in common, half of which bring lines to one source.
func setsOf(count int) [][]int {
	g, moves := &grid.Grid{}, []move(nil)
	for i := range count {
		g.Transfers, moves = append(g.Transfers, grid.Transfer{From: 2 * i, To: 2*i + 1}), append(moves, move{i, i % 2, 1 - i%2})
	}
	return together(g, moves, 0)
}

func TestEverySetOfAFewTransfersIsSolved(t *testing.T) {
	require.Len(t, setsOf(6), 1<<6-1)
}

func TestEverySetOfManyTransfersIsSolved(t *testing.T) {
	bugtest.Open(t, "only the extremes")
	require.Equal(t, 1<<7-1, len(setsOf(7)), "only the extremes")
}
