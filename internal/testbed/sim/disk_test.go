package sim_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/sim"
)

func TestASlowWriteEndsWhenItsDiskIsHealedAndNoSooner(t *testing.T) {
	r := play(t, prepare(t, "5s", substation, `kind = "churn"; at = "1100ms"; for = "100ms"; rate = 200`,
		`kind = "slow_disk"; at = "1s"; for = "2s"; target = "agent"; count = 12; delay = "20s"`,
		`kind = "clock"; at = "1500ms"; for = "100ms"; target = "agent"; count = 12; drift = 0.01`), sim.Options{})
	require.NoError(t, r.Broken())
	require.Positive(t, r.SaveMs.Count)
	require.Zero(t, r.SaveMs.Unfinished)
	require.Greater(t, r.SaveMs.P50, 1800.0, "the end of another failure does not heal the disk")
	require.Less(t, r.SaveMs.Max, 2500.0)
}
