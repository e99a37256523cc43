package sim_test

import (
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/sim"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

var stride = flag.Int("stride", 25, "the coordinator is killed at every so many steps of each change of mode")

const mixed = `profile = "mixed"; feeders = 3; relays = 120; sites = 12; seed = 7; fire_risk = 1; islands = 1`

// A step is an epoch, a relay's move or a switch's. The run is the same up to the kill, so it is struck exactly.
//
// `go test ./internal/testbed/sim -run EachStep -stride 1` kills all agents for 25 s at each epoch and each move of a change of
// mode. It covers fast trip with and without a bypassed relay, restorations, and islands that are planned, live, or form or
// return by themselves. Every promise must hold, and the change must finish.
func TestAChangeOfModeSurvivesItsCoordinatorAtEachStep(t *testing.T) {
	sweeptest.Long(t)
	for kind, event := range map[string]string{
		"fast trip":      `kind = "mode"; at = "1s"; for = "6s"; fraction = 0.1`,
		"planned island": `kind = "island"; at = "1s"; for = "6s"; fraction = 0.1; planned = true`,
		"formed island":  `kind = "island"; at = "1s"; for = "6s"; fraction = 0.1`,
		"live island":    `kind = "island"; at = "1s"; for = "6s"; planned = true`,
		"island returns": `kind = "island"; at = "1s"; for = "6s"; fraction = 0.1; returns_by_itself = true`,
		"bypass":         `kind = "mode"; at = "1s"; for = "6s"`,
		"restoration":    `kind = "restoration"; at = "1s"; for = "3s"; rate = 2`,
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			utility := fmt.Sprintf("%s; dead_transfer = %t", mixed, kind != "live island")
			events := []string{event, `kind = "short_circuit"; at = "9s"; for = "20s"; rate = 2`}
			if kind == "bypass" {
				events = append(events, `kind = "bypass"; at = "900ms"; for = "4s"`)
			}
			calm := prepareShared(t, "70s", utility, events...)
			steps := stepsOf(t, calm)
			require.Greater(t, len(steps), 30)
			for i := 0; i < len(steps); i += *stride {
				s := *calm.Scenario
				s.Events = append(slices.Clip(s.Events), scenario.Event{Kind: scenario.Kill, Target: scenario.Agent, Count: 9, At: steps[i] + 1, For: 25 * time.Second})
				r := play(t, calm.Playing(&s), sim.Options{Quick: true})
				require.NoError(t, r.Broken(), "killed at %v", steps[i])
				require.Positive(t, r.Promises.P6.Checked)
				require.Positive(t, r.Faults.Margins)
				require.Positive(t, r.Convergence.Checked)
				require.Zero(t, r.SettleMs.Unfinished, "killed at %v", steps[i])
			}
			t.Logf("%d steps", len(steps))
		})
	}
}

// stepsOf returns the times of the steps before the faults begin.
func stepsOf(t *testing.T, tl *timeline.Timeline) (steps []time.Duration) {
	dir, zero := t.TempDir(), node.Never
	require.NoError(t, play(t, tl, sim.Options{Dir: dir, Quick: true}).Broken())
	take := func(r *history.Record) error {
		switch at := r.At - zero; {
		case r.Kind == history.Begin:
			zero = r.At
		case at >= time.Second && at < 9*time.Second && (r.Kind == history.Certified || r.Kind == history.Active || r.Kind == history.Moved):
			steps = append(steps, at)
		}
		return nil
	}
	for part := range tl.Stations {
		require.NoError(t, history.Read(history.StreamFile(dir, part), take))
	}
	return steps
}

func TestControlsOfModesAreCaught(t *testing.T) {
	sweeptest.Long(t)
	faults := `kind = "short_circuit"; rate = 1; during_switch = true`
	for control, events := range map[history.Control][]string{
		history.Unordered: {faults, `kind = "mode"; at = "1s"; for = "10s"`,
			`kind = "partition"; at = "900ms"; for = "8s"; target = "relay"; count = 12; same_feeder = true; with_mode = "fast-trip"`},
		history.EarlyClose: {faults, `kind = "restoration"; for = "8s"; rate = 2`},
	} {
		tl := prepareShared(t, "20s", mixed, events...)
		require.NoError(t, play(t, tl, sim.Options{Quick: true}).Broken(), control)
		require.False(t, play(t, tl, sim.Options{Quick: true, Control: control}).Promises.P1.Held, control)
	}
}

func TestNoFaultOutlastsTheLimitInAnIslandWithAMachine(t *testing.T) {
	sweeptest.Long(t)
	tl := prepare(t, "60s", mixed+"; machines = 1", `kind = "island"; at = "1s"; for = "55s"; planned = true`, `kind = "short_circuit"; at = "2s"; for = "50s"; rate = 3`)
	r := play(t, tl, sim.Options{Quick: true})
	require.NoError(t, r.Broken())
	require.Greater(t, r.ByMode["island"].Faults, 40)
	require.Zero(t, r.ByMode["island"].Missed.System)
	require.InDelta(t, 1, r.ByMode["island"].LongestS, 0.01, "the battery's own trips")
}

func TestAFaultWhileARelayIsBlindForLongIsExposure(t *testing.T) {
	g, err := generate.Utility(generate.Shape{Mixed: true, Feeders: 1, Relays: 20, Seed: 1, FireRisk: new(1.0)})
	require.NoError(t, err)
	for i := 1; i < len(g.Relays); i++ {
		g.Relays[i].SwitchTime, g.Relays[i].AcceptBlind = time.Second, true
	}
	file := filepath.Join(t.TempDir(), "grid.toml")
	require.NoError(t, g.WriteFile(file))
	r := play(t, prepare(t, "60s", fmt.Sprintf("file = %q", file), `kind = "short_circuit"; rate = 1.5`, `kind = "mode"; at = "1s"; for = "3s"; every = "6s"`), sim.Options{Quick: true})
	require.NoError(t, r.Broken())
	require.Equal(t, 20, r.Switches.ByCause["order"].RelaysP50)
	require.Equal(t, []report.Cause{report.Blind}, slices.Collect(maps.Keys(r.Faults.ExposureByCause)))
	require.Positive(t, r.ByMode["fast-trip"].Faults-r.Faults.ExposureByCause[report.Blind])
}

func TestFaultsKeepTheirMarginsWhileARelayIsBypassed(t *testing.T) {
	sweeptest.Long(t)
	tl := prepareShared(t, "40s", mixed, `kind = "mode"; at = "1s"; for = "30s"`, `kind = "bypass"; at = "900ms"; for = "20s"`, `kind = "short_circuit"; at = "8s"; for = "12s"; rate = 10`)
	r := play(t, tl, sim.Options{Quick: true})
	require.NoError(t, r.Broken())
	require.Positive(t, r.ByMode["fast-trip"].Faults)
	require.Nil(t, r.ByMode["changing"], "no feeder waits for the broken relay")
	require.Empty(t, r.Faults.ExposureByCause)
	require.Positive(t, r.Convergence.Checked)
}
