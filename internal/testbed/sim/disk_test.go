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

func TestTheZonesOfAServerShareItsFlushes(t *testing.T) {
	const sync = 100.0
	saves := func(servers int) (p50, most float64) {
		timeline := prepare(t, "5s", substation, `kind = "churn"; at = "1100ms"; for = "3s"; rate = 4`,
			`kind = "slow_disk"; at = "1s"; target = "server"; count = 100; delay = "100ms"`,
			`kind = "mass_trip"; at = "2s"; for = "2s"; fraction = 1`)
		timeline.Scenario.Servers = servers
		r := play(t, timeline, sim.Options{})
		require.NoError(t, r.Broken())
		require.Zero(t, r.SaveMs.Unfinished)
		return r.SaveMs.P50, r.SaveMs.Max
	}
	alone, _ := saves(0)
	shared, longest := saves(3)
	require.Greater(t, shared, alone, "a write that just misses a neighbour's flush waits for it")
	require.Less(t, longest, 4.5*sync, "an epoch in flight and its own, with two flushes each")
}
