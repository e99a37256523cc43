package commands

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func TestVerifyLeavesTheAlarmOnOrderedPairsUntilTheyAreAccepted(t *testing.T) {
	grid := savedAs(t, "grid.toml", twoFeeders)
	running := planWith(t, grid, "--every-group", "--scheme", "leases")
	outdated := func(flags ...string) bool {
		dir := t.TempDir()
		exitsWith(t, 0, append([]string{"verify", grid, "--groups", filepath.Join(filepath.Dir(running), "groups.csv"), "--out", dir}, flags...)...)
		return slices.ContainsFunc(loadPlan(t, filepath.Join(dir, plan.FileName)).Zones, func(z *plan.Zone) bool { return z.Outdated })
	}
	require.True(t, outdated())
	require.False(t, outdated("--ordered-pairs"))
}
