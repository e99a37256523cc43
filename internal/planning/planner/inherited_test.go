package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// The plan is eb9f02d's. F2.R1 has no reach to spare for trailing the dropout of its primary's old default.
func TestAPlanWhoseBackupOutlastsADropoutCanBeReplaced(t *testing.T) {
	g, err := grid.ReadFile("testdata/late-dropout/grid.toml")
	require.NoError(t, err)
	from, err := plan.Load("testdata/late-dropout/plan.jsonl.gz")
	require.NoError(t, err)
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
