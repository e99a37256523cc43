package search_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/search"
)

// regressions are seeds that once failed.
var regressions = map[uint64]string{
	339: "the leader heard that a dwell time was over only at the next renewal",
	638: "election waits drawn from a slow network outlasted it",
}

func TestSeeds(t *testing.T) {
	sweep := search.Sweep{Count: 200, MostFailures: 3, Play: new(search.Search).Play}
	tally, err := sweep.Run(t.Context())
	require.NoError(t, err)
	require.Empty(t, tally.Failures, "replay one with: epochrelay search --seed N --seeds 1 --out DIR")
	for what, count := range map[string]int{
		"group changes": tally.GroupChanges, "fallbacks": tally.Fallbacks, "elections": tally.Elections,
		"transfers": tally.Transfers, "faults in mid-switch": tally.DuringSwitch,
	} {
		require.Greater(t, count, 20, "the seeds hardly try %s", what)
	}
}

func TestRegressions(t *testing.T) {
	seeds := new(search.Search)
	for seed, what := range regressions {
		r, err := seeds.Play(t.Context(), seed)
		require.NoError(t, err, "seed %d: %s", seed, what)
		require.NoError(t, r.Broken(), "seed %d: %s", seed, what)
	}
}
