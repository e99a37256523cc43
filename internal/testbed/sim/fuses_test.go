package sim_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/sim"
)

// The feeders go to fast trip and back all through the faults, so that some strike on the way.
func TestOnlyAFastTripThatSaysSoMayBeatLineFuses(t *testing.T) {
	tl := prepare(t, "200s", `profile = "fused"; feeders = 3; relays = 45; sites = 6; seed = 7; fire_risk = 1; ties = false`,
		`kind = "mode"; at = "1s"; for = "60s"`, `kind = "mode"; at = "70s"; for = "1s"`, `kind = "mode"; at = "73s"; for = "100s"`,
		`kind = "short_circuit"; at = "900ms"; for = "190s"; rate = 1`)
	r := play(t, tl, sim.Options{Quick: true})
	require.NoError(t, r.Broken())
	fast := r.ByMode[plan.FastTrip]
	require.Greater(t, fast.Faults, 50)
	require.LessOrEqual(t, fast.LongestS, 0.5)

	for _, z := range tl.Plan.Zones {
		for i := range z.Modes {
			z.Modes[i].GivesUp = slices.DeleteFunc(z.Modes[i].GivesUp, func(what string) bool { return what == plan.LineFuses })
		}
	}
	require.NoError(t, tl.Plan.Seal())
	require.ErrorContains(t, play(t, tl, sim.Options{Quick: true}).Broken(), "P1")
}

// A fuse has no breaker, so the current stops before the next fuse can melt.
func TestAFuseThatHasClearedSparesTheOneBeforeIt(t *testing.T) {
	file, err := filepath.Abs("testdata/fuses-in-series.toml")
	require.NoError(t, err)
	tl := prepare(t, "60s", fmt.Sprintf("file = %q", file), `kind = "mode"; at = "30s"; for = "25s"`, `kind = "short_circuit"; at = "1s"; for = "55s"; rate = 2`)
	r := play(t, tl, sim.Options{Quick: true})
	require.NoError(t, r.Broken())
	require.Greater(t, r.ByMode[plan.Normal].Faults, 30)
}

func TestARelayMayBeatAFuseOnlyInItsBand(t *testing.T) {
	file, err := filepath.Abs("../../planning/planner/testdata/large-fuse.toml")
	require.NoError(t, err)
	tl := prepare(t, "400s", fmt.Sprintf("file = %q", file), `kind = "mode"; at = "300s"; for = "60s"`, `kind = "short_circuit"; at = "1s"; for = "390s"; rate = 0.5`)
	r := play(t, tl, sim.Options{Quick: true})
	require.NoError(t, r.Broken())
	require.Greater(t, r.ByMode[plan.Normal].Faults, 50)

	fuse := tl.Plan.Zones[0].RelayNamed("big")
	for _, fuse.Band = range []*plan.Band{{WaitS: 2 * fuse.Band.WaitS}, nil} {
		require.NoError(t, tl.Plan.Seal())
		require.ErrorContains(t, play(t, tl, sim.Options{Quick: true}).Broken(), "P1")
	}
}
