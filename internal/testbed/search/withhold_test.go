package search

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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

func TestARolloutWithholdsTransfers(t *testing.T) {
	r, err := new(Search).play(t.Context(), withholding, sim.Options{Quick: true})
	require.NoError(t, err)
	require.NoError(t, r.Broken())
	require.Positive(t, r.Activity.Transfers)

	blundered, err := new(Search).play(t.Context(), withholding+`blunder = "no_withdrawal"`, sim.Options{Quick: true})
	require.NoError(t, err)
	require.Regexp(t, "P1 broken.*with a default from each plan", fmt.Sprint(blundered.Broken()))
	require.Greater(t, blundered.Activity.Transfers, r.Activity.Transfers)
}
