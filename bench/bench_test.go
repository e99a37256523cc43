package main

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/bench/pool"
	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

func TestEveryLineIsAScenario(t *testing.T) {
	for _, l := range lines {
		file := filepath.Join(t.TempDir(), "line.toml")
		require.NoError(t, os.WriteFile(file, []byte(l.scenario(1, 7, "")), 0o600))
		s, err := scenario.Load(file)
		require.NoError(t, err, l.name)
		require.Equal(t, l.network.delay, s.Network.Delay)
	}
}

func TestASmallerLineGivesEachFeederTheSameLoad(t *testing.T) {
	chosen, err := options{only: "restoration,storm-kill", feeders: 30}.chosen()
	require.NoError(t, err)
	for i, parts := range [][]string{{`"restoration", rate = 2,`, `"churn", rate = 13,`}, {`"leader", count = 30,`, `"churn", rate = 125,`}} {
		for _, part := range append(parts, "feeders = 30, relays = 1200, sites = 325") {
			require.Contains(t, chosen[i].scenario(1, 7, ""), part)
		}
	}
	require.NotEqual(t, options{}.form(), options{feeders: 30}.form())
	require.NotEqual(t, options{}.form(), options{sim: true}.form())
}

func TestVirtualTimeTakesNoLineThatNeedsAMachine(t *testing.T) {
	chosen, err := options{sim: true}.chosen()
	require.NoError(t, err)
	require.NotEmpty(t, chosen)
	require.False(t, slices.ContainsFunc(chosen, line.needsMachine))
	_, err = options{sim: true, only: "feeder,crowded"}.chosen()
	require.EqualError(t, err, "-sim: crowded needs real processes")
}

// oneFeeder is a line cut down to one feeder.
func oneFeeder(t *testing.T, name string) (l line, drawn *timeline.Timeline, file string) {
	chosen, err := choose([]string{name}, false)
	require.NoError(t, err)
	l, file = chosen[0], filepath.Join(t.TempDir(), "line.toml")
	l.utility, l.rate = small, 5
	l.utility.feeders = 1
	b := &bench{options: options{keep: t.TempDir()}}
	drawn, err = b.prepare(l, &result{Seed: 1, Grid: 7}, file)
	require.NoError(t, err)
	return l, drawn, file
}

func TestARunsSamplesAreTheReportsAndNoFasterThanTheFloor(t *testing.T) {
	l, drawn, file := oneFeeder(t, "feeder-kill")
	out, r := filepath.Join(t.TempDir(), "out"), new(result)
	require.Zero(t, commands.Main([]string{"sim", file, "--out", out}, io.Discard, io.Discard))
	require.NoError(t, r.read(l, out, false))
	report, err := check.Dir(out, check.Options{})
	require.NoError(t, err)

	require.Empty(t, r.Broken)
	require.Equal(t, report.SettleMs.WithBlocked.Count, moves([]*result{r}))
	require.Equal(t, report.SettleMs.All.Count, r.Series[pool.Name(check.All)].Count())
	require.InDelta(t, report.SaveMs.Count, r.Saved, 3, "at this rate hardly any is merged")
	whole, met := r.Series[pool.Name(check.Feeder)], r.Series[pool.Met(check.Feeder)]
	require.InEpsilon(t, report.SettleMs.Feeder.P99, whole.Percentile(99), 0.01)
	require.Positive(t, met.Count())
	require.Less(t, met.Count(), whole.Count(), "the last kills come after the change")

	r.Floors = l.floors(drawn, new(primitives))
	without, with := r.Floors[0][pool.Name(check.Feeder)], r.Floors[1][pool.Name(check.Feeder)]
	require.Equal(t, whole.Count(), without.Count())
	require.Less(t, with.Percentile(50), without.Percentile(50))
	require.Less(t, without.Percentile(1), whole.Percentile(1))

	b := &bench{options: options{moves: moves([]*result{r}) * 4}, lines: []line{l}, systems: []*system{{name: ours}}, results: map[entry][]*result{{l.name, ours}: {r}}}
	require.False(t, b.enough(l, []*result{r, r, r}))
	require.True(t, b.enough(l, []*result{r, r, r, r}))
	var text strings.Builder
	b.summarise(&text)
	require.Contains(t, text.String(), "| feeder-kill | feeder met | "+short(float64(met.Count()))+" | "+short(met.Percentile(50)))
	require.NoError(t, b.broken())
	r.Broken = []string{"P4"}
	require.ErrorContains(t, b.broken(), "broke P4")
}

func TestAFeedersFloorIsTwoHopsAndASyncAndThenItsWaves(t *testing.T) {
	l, drawn, _ := oneFeeder(t, "slow-relays")
	l.network.jitter, l.write = 0, 100*time.Millisecond
	zone := drawn.Plan.Zones[0]
	number, _ := zone.ModeNamed(plan.FastTrip)
	waves := float64(slices.Max(zone.Modes[number-1].Waves()))
	hopsBetweenWaves := [reaches]float64{byAgents: 2, byRoutes: 1, inProcess: 0}
	for reach, series := range l.floors(drawn, &primitives{SyncWait: 10 * time.Millisecond}) {
		require.InEpsilon(t, 2+10+2+100, series[pool.FirstWave].Percentile(99), 0.005)
		require.InEpsilon(t, (waves-1)*(1+2*hopsBetweenWaves[reach]+100), series[pool.LaterWaves].Percentile(1), 0.01)
	}
}

func TestEveryLineHasFrozenPlansThatFitItsGrids(t *testing.T) {
	b, tried := &bench{options: options{keep: t.TempDir()}}, map[utility]bool{}
	for _, l := range lines {
		if tried[l.utility] {
			continue
		}
		tried[l.utility] = true
		for _, grid := range gridSeeds[:sweeptest.Size(len(gridSeeds), 1)] {
			_, err := frozen.Open("plans/" + l.utility.planName(grid))
			require.NoError(t, err)
			idle := line{name: l.name, utility: l.utility, length: second}
			_, err = b.prepare(idle, &result{Seed: 1, Grid: grid}, filepath.Join(b.keep, "line.toml"))
			require.NoError(t, err)
			p, err := plan.Load(filepath.Join(b.keep, l.utility.planName(grid)))
			require.NoError(t, err)
			require.Equal(t, scheme, p.Scheme, l.name)
			require.Equal(t, l.utility.everyGroup, p.EveryGroup, l.name)
		}
	}
}
