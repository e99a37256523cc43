package sim_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/sim"
)

func TestRelaysWhoseLinksKeepDroppingOutStopSwitching(t *testing.T) {
	switches := func(length string) int {
		r := play(t, prepare(t, length, "feeders = 2; relays = 16; sites = 8; seed = 7; every_group = true",
			`kind = "partition"; at = "2s"; for = "2s"; every = "20s"; target = "relay"; count = 16`), sim.Options{Quick: true})
		require.NoError(t, r.Broken())
		return r.GroupChanges.System
	}
	early := switches("155s")
	require.Positive(t, early)
	require.Equal(t, early, switches("300s"))
}
