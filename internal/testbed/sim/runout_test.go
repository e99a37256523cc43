package sim_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/sim"
)

func TestChangesAtTheLastMomentHaveTimeToSettle(t *testing.T) {
	r := play(t, prepare(t, "3s", substation, `kind = "churn"; at = "2.9s"; rate = 1000`), sim.Options{})
	require.NoError(t, r.Broken())
	require.Positive(t, r.SettleMs.Switching.Count)
	require.Zero(t, r.SettleMs.Unfinished)
	require.Zero(t, r.SaveMs.Unfinished)
	require.InDelta(t, 3, r.DurationS, 1e-9, "the figures are those of the scenario alone")
}

// The verdicts cover the 2 s after the scenario, but no sample starts in them. A sample that is still open then, or after a
// minute, is **unfinished**. Unless it is blocked, it counts as infinite.
func TestChangesThatAreStuckAtTheEndStayUnfinished(t *testing.T) {
	r := play(t, prepare(t, "3s", substation, `kind = "churn"; at = "2.9s"; rate = 1000`,
		`kind = "slow_disk"; at = "2s"; target = "agent"; count = 12; delay = "5s"`), sim.Options{})
	require.Positive(t, r.SettleMs.Switching.Unfinished)
}
