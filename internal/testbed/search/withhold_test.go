package search

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/testbed/sim"
)

// No order of change suits this grid's transfers.
const withholding = `duration = "150s"
event = [{kind = "churn", rate = 4, for = "120s"}, {kind = "short_circuit", rate = 3, for = "120s"}, {kind = "switching", rate = 2, for = "120s"}]
grid = {feeders = 2, relays = 24, sites = 3, seed = 104}
[operation]
kind = "rollout"
at = "20s"
pace = "8s"
load_growth = 0.5
after = true
`

// The blunder shows only if a fault of the run meets a pair with a default from each plan on a
// transferred section, which happens under about two seeds in five.
func TestARolloutWithholdsTransfers(t *testing.T) {
	sweeptest.Long(t)
	search, caught := new(Search), 0
	for seed := range 16 {
		text := fmt.Sprintf("seed = %d\n%s", seed, withholding)
		r, err := search.play(t.Context(), text, sim.Options{Quick: true})
		require.NoError(t, err)
		require.NoError(t, r.Broken())
		require.Positive(t, r.Activity.Transfers)

		blundered, err := search.play(t.Context(), text+`blunder = "no_withdrawal"`, sim.Options{Quick: true})
		require.NoError(t, err)
		require.Greater(t, blundered.Activity.Transfers, r.Activity.Transfers)
		if strings.Contains(fmt.Sprint(blundered.Promises.P1.Examples), "with a default from each plan") {
			caught++
		}
	}
	require.GreaterOrEqual(t, caught, 3)
}

// TestRegressions plays it. A change to the planner once left that case with nothing to withhold.
func TestTheCaseOfAnAddedSiteWithholdsTransfers(t *testing.T) {
	text, err := os.ReadFile("testdata/added-site-withholds-transfers.toml")
	require.NoError(t, err)
	drawn, _, err := new(Search).parse(string(text))
	require.NoError(t, err)
	require.NotEmpty(t, drawn.Operation.Withheld)
}
