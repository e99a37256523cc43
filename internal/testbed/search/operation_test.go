package search

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/sim"
)

func TestOperations(t *testing.T) {
	for _, procedure := range scenario.Procedures() {
		s := &Search{Procedure: procedure}
		sweep := Sweep{Count: 24, Play: func(ctx context.Context, number uint64) (*report.Report, error) {
			return s.Play(ctx, number*(seedsPerGrid+1)) // each on a grid of its own
		}}
		tally, err := sweep.Run(t.Context())
		require.NoError(t, err)
		require.Empty(t, tally.Failures, procedure)
		require.Greater(t, tally.Faults, 200, procedure)
	}
}

const slowOperation = `duration = "150s"
grid = {feeders = 2, relays = 14, sites = 6, seed = 4}
event = [{kind = "churn", rate = 8, for = "120s"}, {kind = "short_circuit", rate = 3, for = "120s"}]
[operation]
at = "1s"
pace = "10s"
`

// Each blunder breaks a promise in a scenario that holds without it.
func TestBlundersAreCaught(t *testing.T) {
	const rollout = "kind = 'rollout'\nload_growth = 0.3\n"
	for _, c := range []struct {
		operation string
		blunder   scenario.Blunder
		breaks    string
	}{
		{rollout, scenario.AgentsRunning, "P1 broken.*not its default"},
		{rollout, scenario.WrongOrder, "P1 broken.* fault on "},
		{"kind = 'rotate_keys'\n", scenario.NoOverlap, "P4 broken"},
	} {
		play := func(text string) error {
			r, err := new(Search).play(t.Context(), text, sim.Options{Quick: true})
			require.NoError(t, err, c.blunder)
			return r.Broken()
		}
		require.NoError(t, play(slowOperation+c.operation), c.blunder)
		require.Regexp(t, c.breaks, fmt.Sprint(play(fmt.Sprintf("%s%sblunder = %q", slowOperation, c.operation, c.blunder))))
	}
}
