package fault_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

func TestAnAlteredNetworkGivesTheCurrentsOfANewOne(t *testing.T) {
	g, err := generate.Utility(generate.Shape{Mixed: true, Feeders: 2, Relays: 12, Sites: 4, Seed: 5})
	require.NoError(t, err)
	for i := range g.Conductors {
		c := &g.Conductors[i]
		c.OutageRFactor, c.BMicroSPerKm = 1.2, nil
		for j := range c.ROhmPerKm {
			c.BMicroSPerKm = append(c.BMicroSPerKm, make([]float64, len(c.ROhmPerKm)))
			c.BMicroSPerKm[j][j] = 90
		}
	}
	whole := g.Parts()[0]
	at := g.Lines[whole.Lines[0]].To
	g.Shunts = append(g.Shunts, grid.Shunt{Name: "bank", Bus: at, Legs: grid.Wye(grid.Ground), XOhm: -100})
	whole = g.Parts()[0]

	less, uncharged := *whole, whole.Lines[:len(whole.Lines)/2]
	less.Shunts, less.Transformers = nil, nil
	fresh := less
	fresh.Grid = new(*g)
	fresh.Grid.Lines, fresh.Grid.Conductors = slices.Clone(g.Lines), slices.Concat(g.Conductors, g.Conductors)
	for _, line := range uncharged {
		fresh.Grid.Lines[line].Conductor += len(g.Conductors)
		fresh.Grid.Conductors[fresh.Grid.Lines[line].Conductor].BMicroSPerKm = nil
	}

	amps := func(n *fault.Network, outage bool) complex128 {
		solver := n.NewSolver()
		solver.Set(fault.State{Load: 1, SourcePU: 1, Outage: outage})
		return solver.SolveBus(at, fault.AG, 30).Line(whole.Lines[0])[1]
	}
	network := fault.NewNetwork(whole)
	for _, outage := range []bool{false, true} {
		before, want, got := amps(network, outage), amps(fault.NewNetwork(&fresh), outage), amps(network.Altered(&less, uncharged), outage)
		require.InDelta(t, real(want), real(got), 1e-6)
		require.InDelta(t, imag(want), imag(got), 1e-6)
		require.NotEqual(t, before, got)
		require.Equal(t, before, amps(network, outage), "the first is left as it was")
	}
}
