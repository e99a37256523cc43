package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// releasedPlan reads a grid, and the plan that eb9f02d made for it.
func releasedPlan(t *testing.T, name string) (*grid.Grid, *plan.Plan) {
	g, err := grid.ReadFile("testdata/" + name + "/grid.toml")
	require.NoError(t, err)
	p, err := plan.Load("testdata/" + name + "/plan.jsonl.gz")
	require.NoError(t, err)
	return g, p
}

// F2.R1 has no reach to spare for trailing the dropout of its primary's old default.
func TestAPlanWhoseBackupOutlastsADropoutCanBeReplaced(t *testing.T) {
	g, from := releasedPlan(t, "late-dropout")
	for _, afresh := range []bool{false, true} {
		to, err := planner.Plan(g, planner.Options{After: &planner.Running{Grid: g, Plan: from}, Afresh: afresh})
		require.NoError(t, err)
		route, err := planner.Changeover(g, from, to)
		require.NoError(t, err)
		require.NotEmpty(t, route.Inherited)
		_, err = planner.Changeover(g, to, from)
		require.ErrorIs(t, err, planner.ErrNoOrder, "there is no way back into the flaw")
	}
}

func TestAnEarlierPlanWithNoReachToSpareCanBeReplaced(t *testing.T) {
	sweeptest.Long(t)
	g, from := releasedPlan(t, "no-reach-to-spare")
	to, err := planner.Plan(g, planner.Options{After: &planner.Running{Grid: g, Plan: from}})
	require.NoError(t, err)
	_, err = planner.Changeover(g, from, to)
	require.NoError(t, err)
}
