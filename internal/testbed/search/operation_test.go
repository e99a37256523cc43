package search

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/sim"
)

func TestOperations(t *testing.T) {
	sweeptest.Long(t)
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
event = [{kind = "churn", rate = 8, for = "120s"}, {kind = "short_circuit", rate = 3, for = "120s"}]
[operation]
at = "1s"
`

// Each blunder breaks a promise in a scenario that holds without it.
func TestBlundersAreCaught(t *testing.T) {
	const (
		rollout = "kind = 'rollout'\npace = '10s'\nload_growth = 0.5\n%s\n[grid]\nfeeders = 1\nrelays = 8\nsites = 3\nseed = 20\nevery_group = true\nkept_off = true"
		// The links must be down for long enough to hold up well over 1% of the moves.
		rotation = "kind = 'rotate_keys'\npace = '40s'\n%s\n[grid]\nfeeders = 2\nrelays = 14\nsites = 6\nseed = 4\nevery_group = true\nkept_off = true"
	)
	for _, c := range []struct {
		operation string
		blunder   scenario.Blunder
		breaks    string
		seeds     int
	}{
		{rollout, scenario.AgentsRunning, "P1 broken.*not its default", 1},
		{rollout, scenario.WrongOrder, "P1 broken.* fault on ", 1},
		{rotation, scenario.NoOverlap, "P4 broken", 4},
	} {
		play := func(seed int, line string) error {
			text := fmt.Sprintln("seed =", seed) + slowOperation + fmt.Sprintf(c.operation, line)
			r, err := new(Search).play(t.Context(), text, sim.Options{Quick: true})
			require.NoError(t, err, c.blunder)
			return r.Broken()
		}
		for seed := range sweeptest.Size(c.seeds, 1) {
			require.NoError(t, play(seed, ""), c.blunder)
			require.Regexp(t, c.breaks, fmt.Sprint(play(seed, fmt.Sprintf("blunder = %q", c.blunder))))
		}
	}
}
