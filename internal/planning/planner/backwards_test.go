package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// Solar between R2 and R3 turns the leading phase of a faint fault beyond R3 reverse at R2.
func TestExportTripsNoBackupBackwardsAtAnyFaultResistance(t *testing.T) {
	g, err := grid.ReadFile("testdata/export-between-relays.toml")
	require.NoError(t, err)
	p, err := planner.Plan(g, planner.Options{})
	require.NoError(t, err)
	const backup = 1
	ladder := p.Zones[0].Relays[backup].Ladder
	settings := ladder[len(ladder)-1]
	require.Positive(t, settings.ReversePhase.PickupA)
	solver := fault.NewNetwork(g.Parts()[0]).NewSolver()
	solver.Set(fault.State{Load: 0.3, SourcePU: 1, Sites: []fault.SiteState{{Connected: true, Output: 1}}})
	var mostA float64
	for ohm := range 200 {
		mostA = max(mostA, solver.Solve(fault.Fault{Type: fault.AB, Line: 2, At: 0.5, Ohm: float64(ohm)}).Relay(backup).ReversePhase)
	}
	require.Greater(t, mostA, 150.0, "more than the export itself")
	require.Less(t, mostA, settings.ReversePhase.PickupA)
}
