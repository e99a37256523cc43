package commands

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/figures"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

const twoFeeders = "[grid]\nfeeders = 2\nrelays = 40\nsites = 20\nseed = 7\n"

// planWith returns the file of a grid's plan.
func planWith(t *testing.T, grid string, flags ...string) string {
	dir := t.TempDir()
	exitsWith(t, 0, append([]string{"plan", grid, "--out", dir}, flags...)...)
	return filepath.Join(dir, plan.FileName)
}

func loadPlan(t *testing.T, path string) *plan.Plan {
	p, err := plan.Load(path)
	require.NoError(t, err)
	return p
}

func TestARelayThatBeginsToIgnorePulsesNeverFallsBackUnderItsBackup(t *testing.T) {
	const deaf = `duration = "20s"
event = [{kind = "dead_watchdog", mode = "ignores_pulses", at = "5s", for = "1h", count = 20}]
%splan = %q
`
	grid := savedAs(t, "grid.toml", twoFeeders)
	play := func(status int, planFile string) string {
		return exitsWith(t, status, "sim", savedAs(t, "deaf.toml", fmt.Sprintf(deaf, twoFeeders, planFile)), "--out", t.TempDir())
	}
	play(0, planWith(t, grid, "--every-group"))
	require.Regexp(t, `P1: .*BROKEN`, play(exitBroken, planWith(t, grid, "--every-group", "--scheme", "leases")), "ordered pairs rely on pulses")
}

func TestAPlanThatFollowsAnotherKeepsItsSchemeUnlessThatOrdersPairs(t *testing.T) {
	grid := savedAs(t, "grid.toml", twoFeeders)
	for _, scheme := range planner.Schemes() {
		running := planWith(t, grid, "--scheme", string(scheme))
		if scheme == planner.Leases {
			scheme = planner.Independent
		}
		next := func() planner.Scheme {
			return planner.Scheme(loadPlan(t, planWith(t, grid, "--after", running, "--after-grid", grid)).Scheme)
		}
		require.Equal(t, scheme, next())
		if scheme == planner.Fixed || scheme == planner.Modes {
			continue
		}
		unmarked := loadPlan(t, running)
		unmarked.Scheme = ""
		require.NoError(t, unmarked.Save(running))
		require.Equal(t, scheme, next(), "an earlier version's plan")
	}
}

func TestAPlanByTheSchemeTrustStillOpensButNoneIsMade(t *testing.T) {
	grid := savedAs(t, "grid.toml", twoFeeders)
	require.Contains(t, exitsWith(t, exitBadInput, "plan", grid, "--scheme", "trust", "--out", t.TempDir()), `control = "report"`)

	for _, recorded := range []string{"trust", ""} {
		running := planWith(t, savedAs(t, "believed.toml", twoFeeders+"control = 'report'\n"), "--scheme", "leases")
		earlier := loadPlan(t, running)
		earlier.Scheme = recorded
		require.NoError(t, earlier.Save(running))
		exitsWith(t, 0, "sim", savedAs(t, "old.toml", fmt.Sprintf("duration = '2s'\n%splan = %q\n", twoFeeders, running)), "--out", t.TempDir())
		require.Contains(t, exitsWith(t, exitBadInput, "plan", grid, "--after", running, "--after-grid", grid, "--out", t.TempDir()), "--scheme")
		if recorded != "" {
			require.Contains(t, exitsWith(t, exitBadInput, "plan", grid, "--keep", running, "--out", t.TempDir()), "--scheme")
		}
		next := loadPlan(t, planWith(t, grid, "--keep", running, "--scheme", "independent"))
		require.Equal(t, plan.Permit, next.Sites[0].Control)
	}
}

func TestPairsAreOrderedOnlyIfTheSchemeIsNamed(t *testing.T) {
	grid := savedAs(t, "grid.toml", twoFeeders)
	running := planWith(t, grid, "--every-group", "--scheme", "leases")
	g, err := scenario.ReadGrid(grid)
	require.NoError(t, err)
	g.Limits.GroundFaultOhm /= 2
	require.NoError(t, g.WriteFile(grid))
	ordered := func(flags ...string) int {
		next, dir := planWith(t, grid, append(flags, "--keep", running)...), t.TempDir()
		exitsWith(t, 0, "verify", grid, "--groups", filepath.Join(filepath.Dir(next), "groups.csv"))
		exitsWith(t, 0, "verify", grid, "--groups", filepath.Join(filepath.Dir(next), "groups.csv"), "--out", dir)
		require.Equal(t, figures.Count(loadPlan(t, next)).OrderedPairs, figures.Count(loadPlan(t, filepath.Join(dir, plan.FileName))).OrderedPairs)
		return figures.Count(loadPlan(t, next)).OrderedPairs
	}
	require.Positive(t, ordered("--every-group", "--scheme", "leases"))
	require.Zero(t, ordered())
	running = planWith(t, savedAs(t, "grid.toml", twoFeeders), "--every-group")
	require.Zero(t, ordered())
}
