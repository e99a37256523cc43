package sim_test

import (
	"io/fs"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/sim"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

const substation = "feeders = 4; relays = 48; sites = 24; seed = 7; every_group = true"

// prepare takes a scenario's tables with "; " for the ends of lines.
func prepare(t *testing.T, duration, grid string, events ...string) *timeline.Timeline {
	s := parse(t, duration, grid, events)
	g, p, err := s.Build()
	require.NoError(t, err)
	return timeline.New(s, g, p)
}

func parse(t *testing.T, duration, grid string, events []string) *scenario.Scenario {
	text := "duration = \"" + duration + "\"; [network]; delay = \"2ms\"; jitter = \"1ms\"; [grid]; " + grid
	for _, fields := range events {
		text += "; [[event]]; " + fields
	}
	s, err := scenario.Parse("test.toml", strings.ReplaceAll(text, "; ", "\n"))
	require.NoError(t, err)
	return s
}

// prepareShared is prepare for a grid whose plan takes longer than its plays. The test must not change that plan.
func prepareShared(t *testing.T, duration, grid string, events ...string) *timeline.Timeline {
	s := parse(t, duration, grid, events)
	build, _ := utilities.LoadOrStore(grid, sync.OnceValues(func() (u utility, err error) {
		u.grid, u.plan, err = s.Build()
		return u, err
	}))
	u, err := build.(func() (utility, error))()
	require.NoError(t, err)
	return timeline.New(s, u.grid, u.plan)
}

type utility struct {
	grid *grid.Grid
	plan *plan.Plan
}

var utilities sync.Map

func play(t *testing.T, tl *timeline.Timeline, options sim.Options) *report.Report {
	r, err := sim.Play(t.Context(), tl, options)
	require.NoError(t, err)
	return r
}

func files(t *testing.T, dir string) map[string]string {
	contents := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(os.DirFS(dir), path)
		contents[path] = string(content)
		return err
	}))
	return contents
}

// Substations share nothing, so each runs on its own core, with its own random numbers and history file. The same build and
// seed give the same files, byte for byte, on any number of cores.
func TestSeedReplaysByteForByteOnAnyCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	var runs []map[string]string
	for _, cores := range []int{1, 4} {
		runtime.GOMAXPROCS(cores)
		dir := t.TempDir()
		r := play(t, prepare(t, "8s", "feeders = 8; relays = 48; sites = 24",
			`kind = "churn"; rate = 20`, `kind = "switching"; rate = 1`, `kind = "short_circuit"; rate = 2; during_switch = 0.5`,
			`kind = "network"; at = "1s"; for = "1s"; jitter = "100ms"; loss = 0.1; duplicate = 0.1`,
			`kind = "wipe"; at = "3s"; for = "1s"; target = "leader"; count = 4`), sim.Options{Dir: dir})
		require.NoError(t, r.Broken())
		again, err := check.Dir(dir, check.Options{})
		require.NoError(t, err)
		require.Equal(t, r, again, "the files hold all that the checker saw")
		runs = append(runs, files(t, dir))
	}
	require.Contains(t, runs[0], "history/part-0001.jsonl")
	for name, content := range runs[0] {
		require.True(t, content == runs[1][name], "%s differs", name) //nolint:testifylint // a diff would run to megabytes
	}
}

func TestControlsAreCaught(t *testing.T) {
	storm := prepare(t, "30s", substation, `kind = "churn"; for = "27s"; rate = 20`, `kind = "short_circuit"; for = "25s"; rate = 1`,
		`kind = "partition"; at = "3s"; for = "7s"; every = "12s"; target = "relay"; count = 16`)
	sound := play(t, storm, sim.Options{Quick: true})
	require.NoError(t, sound.Broken())
	require.Less(t, sound.ClearingS.System, sound.ClearingS.Fixed)

	for _, control := range []history.Control{history.Unordered, history.LoneFallback} {
		require.False(t, play(t, storm, sim.Options{Quick: true, Control: control}).Promises.P1.Held, control)
	}
	broken := play(t, storm, sim.Options{Quick: true, Control: history.Unordered, Dir: t.TempDir()}).Promises.P1
	require.Len(t, broken.Examples, 20)
	require.Len(t, broken.Later, broken.Violations-20, "the page has every violation")
	fixed := play(t, storm, sim.Options{Quick: true, Control: history.AlwaysDefault})
	require.InDelta(t, 0, fixed.ClearingS.Gain(), 0.001)
	require.Less(t, fixed.SwitchableRightShare, 0.5)

	flood := prepare(t, "6s", substation, `kind = "churn"; for = "3s"; rate = 300`)
	require.Less(t, play(t, flood, sim.Options{Quick: true}).SettleMs.All.P99, 100.0)
	require.Greater(t, play(t, flood, sim.Options{Quick: true, Control: history.PerChange}).SettleMs.All.P99, 500.0)
}

func TestCutOffRelaysFallBackAndCatchUp(t *testing.T) {
	r := play(t, prepare(t, "100s", substation, `kind = "churn"; rate = 2`,
		`kind = "partition"; at = "2s"; for = "8s"; every = "25s"; target = "relay"; leased = true; count = 15`), sim.Options{Quick: true})
	require.NoError(t, r.Broken())
	require.Greater(t, r.FallbackMs.Count, 20)
	require.Less(t, r.FallbackMs.Max, 5000.0)
	require.Greater(t, r.HealMs.Count, 20)
	require.Less(t, r.HealMs.Max, 2000.0)
}

func TestClockStepsAndDriftCauseNoFallback(t *testing.T) {
	r := play(t, prepare(t, "30s", substation, `kind = "churn"; rate = 5`,
		`kind = "clock"; for = "3s"; every = "5s"; target = "agent"; count = 6; step = "1m"; drift = 0.01`,
		`kind = "clock"; for = "4s"; every = "7s"; target = "relay"; count = 24; step = "-1m"; drift = -0.01`), sim.Options{Quick: true})
	require.NoError(t, r.Broken())
	require.Positive(t, r.GroupChanges.System)
	require.Zero(t, r.GroupChanges.Fallbacks)
	require.Zero(t, r.Activity.Elections)
}

func TestAZoneThatLosesEveryDiskIsBegunAgainAboveItsOldEpochs(t *testing.T) {
	dir := t.TempDir()
	r := play(t, prepare(t, "30s", "feeders = 1; relays = 8; sites = 4", `kind = "churn"; for = "20s"; rate = 20`,
		`kind = "wipe"; at = "3s"; for = "1s"; target = "agent"; count = 3`), sim.Options{Dir: dir})
	require.NoError(t, r.Broken())
	var begun int
	var highest, jump uint64
	require.NoError(t, history.Read(history.StreamFile(dir, 0), func(r *history.Record) error {
		if r.Kind == history.Begun {
			begun++
		} else if r.Kind == history.Certified && r.Epoch > highest {
			if begun > 1 {
				jump = max(jump, r.Epoch-highest)
			}
			highest = r.Epoch
		}
		return nil
	}))
	require.Greater(t, begun, 1)
	require.Greater(t, jump, uint64(3e6), "the time of day, in microseconds")
}

// Until time zero, `delay` and `jitter` are each at most 0.5 s, and `loss` at most 0.2, so that a run starts on any network.
func TestAScenarioStartsOnAnyNetwork(t *testing.T) {
	tl := prepare(t, "10s", "feeders = 2; relays = 10; sites = 6; agents = 5", `kind = "churn"; rate = 5`)
	tl.Scenario.Network = scenario.Network{Delay: 2 * time.Second, Jitter: 2 * time.Second, Reorder: 1, Loss: 0.9}
	r := play(t, tl, sim.Options{Quick: true})
	require.True(t, r.Promises.P1.Held)
	require.Positive(t, r.SaveMs.Unfinished+r.SaveMs.Blocked, "the scenario's own network holds from time zero")
}

func TestFailuresAreCountedAcrossSubstations(t *testing.T) {
	r := play(t, prepare(t, "4s", "feeders = 12; relays = 48; sites = 12",
		"kind = 'kill'; target = 'leader'; count = 12; at = '1s'; for = '1s'", "kind = 'network'; delay = '3ms'; for = '1s'"), sim.Options{Quick: true})
	require.Equal(t, 12+1, r.Activity.Failures)
}

func TestAddingASiteEndsNoLeaseAtAnotherSubstation(t *testing.T) {
	const grid = `feeders = 8; relays = 48; sites = 24; seed = 7; [operation]; kind = "add_site"; at = "2s"`
	r := play(t, prepare(t, "45s", grid, `kind = "churn"; rate = 20`), sim.Options{Quick: true})
	require.NoError(t, r.Broken())
	require.NotEmpty(t, r.Fallbacks.Listed)
	for _, f := range r.Fallbacks.Listed {
		require.Contains(t, []string{"F1", "F2", "F3", "F4"}, f.Zone)
		require.Equal(t, report.AfterFailure, f.Cause)
	}
}
