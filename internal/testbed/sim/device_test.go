package sim_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/sim"
)

// recorded plays a scenario on one substation, and returns its history from time zero, by kind.
func recorded(t *testing.T, duration, grid string, events ...string) map[history.Kind][]history.Record {
	dir, records := t.TempDir(), map[history.Kind][]history.Record{}
	require.NoError(t, play(t, prepare(t, duration, grid, events...), sim.Options{Dir: dir}).Broken())
	require.NoError(t, history.Read(history.StreamFile(dir, 0), func(r *history.Record) error {
		if len(records[history.Begin]) > 0 || r.Kind == history.Begin || r.Kind == history.Commissioned {
			records[r.Kind] = append(records[r.Kind], *r)
		}
		return nil
	}))
	return records
}

func TestRelaysProtectAndFallBackWithoutTheirNodes(t *testing.T) {
	records := recorded(t, "10s", substation, `kind = "kill"; at = "1s"; target = "relay"; count = 48`, `kind = "short_circuit"; at = "2s"; for = "5s"; rate = 3`)
	require.Len(t, records[history.Down], 48)
	require.Greater(t, len(records[history.Cleared]), 5)
	for _, r := range records[history.Cleared] {
		require.Empty(t, r.Text, "a breaker ends it")
	}
	fallbacks := 0
	for _, r := range records[history.Active] {
		if r.At > records[history.Down][0].At {
			require.Equal(t, node.CauseFallback, r.Cause)
			fallbacks++
		}
	}
	require.Greater(t, fallbacks, 5)
}

func TestAnInverterFreesItselfWithoutItsNode(t *testing.T) {
	records := recorded(t, "20s", substation, `kind = "mass_trip"; for = "2s"; fraction = 1`, `kind = "kill"; at = "500ms"; target = "site"; count = 100`)
	freed := 0
	for _, r := range records[history.Limited] {
		if since := r.At - records[history.Down][0].At; since.Seconds() > 1 {
			require.InDelta(t, 12.5, since.Seconds(), 2.5)
			freed++
		}
	}
	require.Greater(t, freed, 10)
}

func TestASimulatedInverterKeepsItsLowestBandAsARealOneDoes(t *testing.T) {
	keptOff := func(grid string) bool {
		records := recorded(t, "5s", grid, `kind = "mass_trip"; for = "2s"; fraction = 1`)
		require.Greater(t, len(records[history.Limited]), 10)
		return slices.ContainsFunc(records[history.Limited], func(r history.Record) bool { return r.Level == 0 })
	}
	require.False(t, keptOff(substation), "an inverter was kept off")
	require.True(t, keptOff(substation+"; kept_off = true"))
}

func TestADeadWatchdogFailsCommissioning(t *testing.T) {
	for _, mode := range []string{"never_falls_back", "ignores_pulses"} {
		records := recorded(t, "5s", substation, `kind = "churn"; rate = 20`, `kind = "dead_watchdog"; leased = true; count = 6; mode = "`+mode+`"`)
		dead := map[node.ID]bool{}
		for _, r := range records[history.Inject] {
			dead[r.Failure.Nodes[0]] = true
		}
		require.Len(t, dead, 6)
		for _, kind := range []history.Kind{history.Commissioned, history.Active} {
			require.NotEmpty(t, records[kind])
			for _, r := range records[kind] {
				require.False(t, dead[r.Node], "%s: %s of %s", mode, kind, r.Node)
			}
		}
	}
}
