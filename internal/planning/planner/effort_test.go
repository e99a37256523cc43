package planner

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

func TestAnUngroundedNetworkIsOfferedABankUnlessTheWorkRunsOut(t *testing.T) {
	g, err := grid.ReadFile("testdata/large-fuse.toml")
	require.NoError(t, err)
	g.Sources[0].R0Ohm = 1e6
	for i := range g.Loads {
		g.Loads[i].Legs, g.Loads[i].LegKV = grid.Delta(), 12.47
	}
	search := func(work fault.Work) (changes []Change, found bool, tries int64) {
		var tried atomic.Int64
		r := &remedy{g: g, allowed: func(Change) bool { return true }, count: func() { tried.Add(1) }}
		changes, found = r.find(work)
		return changes, found, tried.Load()
	}
	changes, found, all := search(remedyWork)
	require.True(t, found)
	require.Equal(t, []Change{{Kind: AddGrounding, Relay: "head"}}, changes)

	_, _, some := search(fault.WorkSecond / 40)
	require.Greater(t, some, int64(1))
	require.Less(t, some, all)

	_, found, tries := search(0)
	require.False(t, found)
	require.EqualValues(t, 1, tries)
}
