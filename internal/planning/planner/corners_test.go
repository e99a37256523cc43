package planner_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/testbed/trial"
)

// Each grid has a current that is easy to bound too low, and is named after it.
func TestCornerCasesHoldOnTheTrueGrid(t *testing.T) {
	// With a sound bound these have no room left for a plan, and the last none for a plan with modes.
	refused := []string{"capacitor-behind-an-open-switch.toml", "bank-feeds-a-neighbours-fault.toml"}
	const refusedWithModes = "service-fault-in-a-transfer.toml"
	files, err := filepath.Glob("testdata/corners/*.toml")
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			sweeptest.OneIn(t, 3)
			t.Parallel()
			g, err := grid.ReadFile(file)
			require.NoError(t, err)
			for _, options := range []planner.Options{{EveryGroup: true}, {Scheme: planner.Modes}}[:sweeptest.Size(2, 1)] {
				p, err := planner.Plan(g, options)
				mayRefuse := slices.Contains(refused, filepath.Base(file)) || filepath.Base(file) == refusedWithModes && options.Scheme == planner.Modes
				if errors.As(err, new(*planner.Refusal)) && mayRefuse {
					continue
				}
				require.NoError(t, err)
				for _, part := range g.Parts() {
					v, err := trial.New(part, p, 1).Search(40_000)
					require.NoError(t, err)
					require.Empty(t, v.Findings)
				}
			}
		})
	}
}
