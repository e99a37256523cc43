package trial_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/testbed/trial"
)

var (
	kicks    = flag.Int("kicks", 0, "restart the search for each fixed setting so many times in BenchmarkFixed")
	feeders  = flag.Int("feeders", 120, "the size of BenchmarkFixed's utilities")
	oddSeeds = flag.Int("odd-seeds", 2, "how many grids of each odd family to find fixed settings for")
)

var rivals = map[string]trial.Setting{"fixed": (*plan.Relay).Fixed, "selective": (*plan.Relay).FixedSelective}

func onDefault(r *plan.Relay) *protection.Settings { return r.Settings(r.Default()) }

// measured is one setting's faults on the true grid. Every setting meets the same ones.
type measured struct{ normal, transferred, islanded trial.Outcomes }

func measureFixed(t testing.TB, g *grid.Grid, p *plan.Plan, setting trial.Setting, faultsAtOnce int) (m measured) {
	var day trial.Day
	tl := dayOn(t, g, p)
	for _, station := range tl.Stations {
		bench := trial.NewFixed(station.Part, p, setting, 1)
		require.NoError(t, bench.Play(&day, tl.Stream(station), dayLength, 48, faultsAtOnce))
		require.NoError(t, bench.Away(&m.transferred, &m.islanded, 4*faultsAtOnce))
	}
	m.normal = day.OnDefaults
	return m
}

func missed(seconds float64) bool { return math.IsInf(seconds, 1) }

func clearedMs(o trial.Outcomes) float64 {
	return clearingMs(slices.DeleteFunc(slices.Clone(o.Seconds), missed))
}

// gain is in per cent, over the faults that a fixed setting does not miss.
func gain(adaptive, fixed []float64) float64 {
	var both [2][]float64
	for i, seconds := range fixed {
		if !missed(seconds) {
			both[0], both[1] = append(both[0], adaptive[i]), append(both[1], seconds)
		}
	}
	return 100 * (1 - clearingMs(both[0])/clearingMs(both[1]))
}

func searchFixed(t testing.TB, g *grid.Grid, p *plan.Plan, setting trial.Setting, faults int) trial.Verdict {
	for _, z := range p.Zones {
		require.True(t, z.Compared, z.Name)
	}
	v, err := trial.SearchFixed(g, p, setting, 1, faults)
	require.NoError(t, err)
	return v
}

func TestTheFixedSettingsKeepEveryMarginAndMissLittle(t *testing.T) {
	sweeptest.Long(t)
	for name, shape := range map[string]generate.Shape{
		"plain": {Feeders: 2, Relays: 40, Sites: 12, Seed: 1},
		"mixed": mixed(generate.Shape{Feeders: 4, Relays: 80, Sites: 24, Seed: 2, Islands: new(0.5)}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := utility(t, shape)
			p, err := planner.Plan(g, planner.Options{Compare: planner.BestFixed})
			require.NoError(t, err)
			for name, setting := range rivals {
				require.Empty(t, searchFixed(t, g, p, setting, 3000).Findings, name)
			}
			free, selective := measureFixed(t, g, p, rivals["fixed"], 10), measureFixed(t, g, p, rivals["selective"], 10)
			defaults := measureFixed(t, g, p, onDefault, 10)
			require.NotEmpty(t, free.transferred.Seconds)
			require.Zero(t, share(slices.Concat(free.normal.Seconds, free.transferred.Seconds, selective.normal.Seconds, selective.transferred.Seconds), missed))
			require.Equal(t, defaults.normal.Lost, selective.normal.Lost, "every relay trips in normal running")
			require.Less(t, clearedMs(free.normal), clearedMs(selective.normal))
			if !shape.Mixed {
				require.Less(t, clearedMs(selective.normal), 0.99*clearedMs(defaults.normal), "the defaults must trail back-fed reclosers, which it need not")
				return
			}
			require.Less(t, share(free.islanded.Seconds, missed), share(defaults.islanded.Seconds, missed))
			require.NotEmpty(t, searchFixed(t, g, p, onDefault, 3000).Findings, "the defaults are not safe in a restoration")
		})
	}
}

// BenchmarkFixed gives the gains over the fixed settings, and searches those for broken margins. It is run with -benchtime 1x.
func BenchmarkFixed(b *testing.B) {
	for _, generator := range []string{"plain", "mixed"} {
		for seed := *firstSeed; seed < *firstSeed+5; seed++ {
			b.Run(fmt.Sprintf("%s/seed=%d", generator, seed), func(b *testing.B) {
				n := *feeders
				compare(b, utility(b, generate.Shape{Mixed: generator == "mixed", Feeders: n, Relays: 40 * n, Sites: 1300 * n / 120, Seed: seed}))
			})
		}
	}
}

func compare(b *testing.B, g *grid.Grid) {
	start := time.Now()
	p, err := planner.Plan(g, planner.Options{Compare: func(r *modes.Rival) error { return r.Find(*kicks) }})
	require.NoError(b, err)
	b.ReportMetric(time.Since(start).Seconds(), "planning-s")
	day := playDay(b, g, p, 30)
	b.ReportMetric(clearingMs(day.Adaptive.Primary), "adaptive:ms")
	b.ReportMetric(100*stat.Mean(day.OnDefaults.Lost, nil), "adaptive:lost-%")
	for name, setting := range rivals {
		m := measureFixed(b, g, p, setting, 30)
		b.ReportMetric(clearedMs(m.normal), name+":ms")
		b.ReportMetric(gain(day.Adaptive.Primary, m.normal.Seconds), name+":gain-%")
		b.ReportMetric(100*stat.Mean(m.normal.Lost, nil), name+":lost-%")
		b.ReportMetric(share(m.normal.Seconds, missed), name+":missed-%")
		b.ReportMetric(share(m.transferred.Seconds, missed), name+":transferred-missed-%")
		if len(m.islanded.Seconds) > 0 {
			b.ReportMetric(share(m.islanded.Seconds, missed), name+":islanded-missed-%")
		}
		v := searchFixed(b, g, p, setting, 800*len(g.Feeders))
		require.Empty(b, v.Findings, name)
		b.ReportMetric(v.LeastMarginS, name+":least-margin-s")
	}
}

func TestTheFixedSettingsHoldOnOddEquipment(t *testing.T) {
	compared := 0
	for _, build := range []family{varied, grown, switched} {
		for seed := range uint64(sweeptest.Size(*oddSeeds, 1)) {
			g := build(t, seed)
			p, err := planner.Plan(g, planner.Options{Compare: planner.BestFixed})
			if _, refused := errors.AsType[*planner.Refusal](err); refused {
				continue
			}
			require.NoError(t, err)
			if slices.ContainsFunc(p.Zones, func(z *plan.Zone) bool { return !z.Compared }) {
				t.Logf("%s, seed %d: none was found", g.Name, seed)
				continue
			}
			compared++
			for name, setting := range rivals {
				assert.Empty(t, searchFixed(t, g, p, setting, 500).Findings, "%s, seed %d, %s", g.Name, seed, name)
			}
		}
	}
	require.GreaterOrEqual(t, compared, sweeptest.Size(*oddSeeds, 1))
}

// A machine feeds faults behind a recloser, which must not trip before the battery has.
func TestAFixedSettingOutwaitsAnIslandsBattery(t *testing.T) {
	sweeptest.Long(t)
	g := utility(t, mixed(larkspur(2902)))
	feeder, parts := slices.IndexFunc(g.Feeders, func(f grid.Feeder) bool { return f.Name == "F95" }), g.Parts()
	g = parts[slices.IndexFunc(parts, func(part *grid.Part) bool { return slices.Contains(part.Feeders, feeder) })].Excerpt()
	g.Transfers = slices.DeleteFunc(g.Transfers, func(t grid.Transfer) bool { return !strings.Contains(t.Name, "F95") })
	for i := range g.Feeders {
		g.Feeders[i].FireRisk = false
	}
	p, err := planner.Plan(g, planner.Options{Compare: func(r *modes.Rival) error {
		if !slices.Contains(r.Feeders, g.Islands[0].Feeder) {
			return nil
		}
		return planner.BestFixed(r)
	}})
	require.NoError(t, err)
	require.True(t, p.Zones[g.Islands[0].Feeder].Compared)
	v, err := trial.SearchFixed(g, p, rivals["selective"], 1, 20_000)
	require.NoError(t, err)
	require.Empty(t, v.Findings)
}

// On one of these ties, resting a back-fed recloser gains only once the laterals are tuned to it: 378 ms, from 402.
func TestTheSelectiveSettingRestsWhatSlowsItsLaterals(t *testing.T) {
	sweeptest.Long(t)
	g := utility(t, generate.Shape{Mixed: true, Feeders: 8, Relays: 320, Sites: 86, Seed: 7101})
	meanS := make([]float64, len(g.Feeders))
	_, err := planner.Plan(g, planner.Options{Compare: func(r *modes.Rival) error {
		p, err := r.Problem()
		if err == nil {
			p.Selective = true
			meanS[r.Feeders[0]] = p.Score(p.Search(0)).MeanS
		}
		return err
	}})
	require.NoError(t, err)
	require.InDelta(t, 0.35, slices.Max(meanS), 0.035)
}
