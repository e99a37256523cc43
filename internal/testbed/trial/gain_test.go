package trial_test

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/figures"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/trial"
	"github.com/epochrelay/epochrelay/internal/testbed/truegrid"
)

const dayLength = 240 * time.Second

func dayOn(t testing.TB, g *grid.Grid, p *plan.Plan) *timeline.Timeline {
	s, err := scenario.Parse("day.toml", fmt.Sprintf(`duration = "%v"
[grid]
feeders = 1
relays = 3
sites = 0
[[event]]
kind = "day"
at = "0s"
for = "%[1]v"`, dayLength))
	require.NoError(t, err)
	return timeline.New(s, g, p)
}

func playDay(t testing.TB, g *grid.Grid, p *plan.Plan, faultsAtOnce int) (day trial.Day) {
	tl := dayOn(t, g, p)
	for _, station := range tl.Stations {
		require.NoError(t, trial.New(station.Part, p, 1).Play(&day, tl.Stream(station), dayLength, 48, faultsAtOnce))
	}
	return day
}

// clearingMs is the mean time until the breaker has opened.
func clearingMs(operateS []float64) float64 {
	return 1e3 * (stat.Mean(operateS, nil) + truegrid.Breaker.Seconds())
}

func TestGroupsAreNeverSlowerAndOrderingPays(t *testing.T) {
	g := utility(t, generate.Shape{Feeders: 4, Relays: 80, Sites: 44, Seed: 1})
	ms := map[planner.Scheme]float64{}
	for _, scheme := range planner.Schemes() {
		day := playDay(t, g, planned(t, g, scheme), 20)
		for i, seconds := range day.Adaptive.Primary {
			require.LessOrEqual(t, seconds, day.Default.Primary[i])
		}
		if ms[scheme] = clearingMs(day.Adaptive.Primary); scheme == planner.Fixed {
			require.Equal(t, day.Default, day.Adaptive)
		}
	}
	require.Less(t, ms[planner.Leases], 0.99*ms[planner.Independent])
	require.Less(t, ms[planner.Independent], ms[planner.Fixed])
}

// variants are the utilities and schemes whose gain is measured.
var variants = []struct {
	name   string
	scheme planner.Scheme
	change func(*generate.Shape)
	// wyeReachOhm, if set, grounds the loads' star points, and is the stated ground fault resistance.
	wyeReachOhm float64
}{
	{"ties", planner.Leases, func(*generate.Shape) {}, 0},
	{"ties-independent", planner.Independent, func(*generate.Shape) {}, 0},
	{"ties-4-groups", planner.Leases, func(s *generate.Shape) { s.Groups = 4 }, 0},
	{"ties-1s-switch", planner.Leases, func(s *generate.Shape) { s.SwitchTime = time.Second }, 0},
	{"no-ties", planner.Leases, func(s *generate.Shape) { s.NoTies = true }, 0},
	{"no-ties-independent", planner.Independent, func(s *generate.Shape) { s.NoTies = true }, 0},
	{"no-ties-4-groups", planner.Leases, func(s *generate.Shape) { s.NoTies, s.Groups = true, 4 }, 0},
	{"wye-20-ohm", planner.Leases, func(*generate.Shape) {}, 20},
	{"wye-10-ohm", planner.Leases, func(*generate.Shape) {}, 10},
}

func eachVariant(b *testing.B, measure func(*testing.B, *grid.Grid, planner.Scheme)) {
	for _, variant := range variants {
		for seed := *firstSeed; seed < *firstSeed+5; seed++ {
			b.Run(fmt.Sprintf("%s/seed=%d", variant.name, seed), func(b *testing.B) {
				shape := larkspur(seed)
				variant.change(&shape)
				g := utility(b, shape)
				for i := 0; i < len(g.Loads) && variant.wyeReachOhm > 0; i++ {
					g.Loads[i].Legs, g.Loads[i].LegKV = grid.Wye(grid.Ground), g.Loads[i].LegKV/math.Sqrt(3)
					g.Limits.GroundFaultOhm = variant.wyeReachOhm
				}
				measure(b, g, variant.scheme)
			})
		}
	}
}

// BenchmarkGain gives clearing times on the true grid over a day. It is run with -benchtime 1x.
func BenchmarkGain(b *testing.B) {
	eachVariant(b, func(b *testing.B, g *grid.Grid, scheme planner.Scheme) {
		p := planned(b, g, scheme)
		day := playDay(b, g, p, 30)
		report := func(name string, fixed, adaptive []float64) {
			require.False(b, math.IsInf(clearingMs(fixed), 1), "a fault within reach was not seen")
			b.ReportMetric(clearingMs(fixed), name+"-default-ms")
			b.ReportMetric(clearingMs(adaptive), name+"-ms")
			b.ReportMetric(100*(1-clearingMs(adaptive)/clearingMs(fixed)), name+"-gain-%")
		}
		report("primary", day.Default.Primary, day.Adaptive.Primary)
		report("backup", day.Default.Backup, day.Adaptive.Backup)
		report("slowest", trial.Slowest(day.Default.Primary, 0.05), trial.Slowest(day.Adaptive.Primary, 0.05))
		report("head", day.Default.Head, day.Adaptive.Head)
		b.ReportMetric(float64(len(figures.Count(p).Refused)), "refused")
	})
}

// BenchmarkCeiling gives what limits the gain, in operate time over the planner's own faults: the
// plan beside a group designed for each moment's envelope, with and without the cuts that leases
// need, and the bound for any characteristic. It is run with -benchtime 1x.
func BenchmarkCeiling(b *testing.B) {
	eachVariant(b, func(b *testing.B, g *grid.Grid, scheme planner.Scheme) {
		if scheme != planner.Leases || g.Relays[0].SwitchTime == time.Second {
			b.Skip()
		}
		var studies sync.Map
		collector := figures.NewCollector(g)
		p, err := planner.Plan(g, planner.Options{Inspect: func(s *study.Study, ladders []study.Ladder) {
			studies.Store(s.Part.Feeders[0], s)
			collector.Add(s, ladders)
		}})
		require.NoError(b, err)
		var c ceiling
		tl := dayOn(b, g, p)
		for _, station := range tl.Stations[:len(tl.Stations)/3] {
			s, _ := studies.Load(station.Part.Feeders[0])
			c.addDay(b, s.(*study.Study), p, tl.Stream(station))
		}
		summary := collector.Summary(p)
		b.ReportMetric(100*(1-c.planned/c.fixed), "plan-%")
		b.ReportMetric(100*(1-c.unlimited/c.fixed), "unlimited-%")
		b.ReportMetric(100*(1-c.uncut/c.fixed), "uncut-%")
		b.ReportMetric(100*(1-summary.BoundS.Adaptive/summary.BoundS.Fixed), "ideal-%")
		b.ReportMetric(100*(1-summary.BoundS.Adaptive/summary.OperateS.Fixed), "ideal-over-real-fixed-%")
		b.ReportMetric(100*(summary.OperateS.Fixed/summary.BoundS.Fixed-1), "fixed-gap-%")
		b.ReportMetric(100*(summary.OperateS.Adaptive/summary.BoundS.Adaptive-1), "adaptive-gap-%")
	})
}

// ceiling sums operate times in km-seconds.
type ceiling struct{ fixed, planned, unlimited, uncut float64 }

func (c *ceiling) addDay(t testing.TB, s *study.Study, p *plan.Plan, stream *timeline.Stream) {
	const moments = 12
	caps := make([]plan.Level, len(p.Sites))
	act := func(action timeline.Action) {
		if change := action.Site; change != nil {
			caps[change.Site] = p.Sites[change.Site].Wish(caps[change.Site], change.Status)
		}
	}
	for _, action := range stream.Initial {
		act(action)
	}
	for moment := range time.Duration(moments) {
		for stream.Due() <= dayLength*(2*moment+1)/(2*moments) {
			act(stream.Take())
		}
		var assigned, defaults []*protection.Settings
		for _, feeder := range s.Part.Feeders {
			zone := p.Zones[feeder]
			envelope, groups, table := make(plan.Envelope, len(zone.Sites)), make([]plan.Group, len(zone.Relays)), zone.NewTable()
			for i, site := range zone.Sites {
				envelope[i] = caps[site.Index]
			}
			table.Evaluate(envelope)
			table.Assign(groups)
			for r, relay := range zone.Relays {
				assigned, defaults = append(assigned, &relay.Ladder[groups[r]-1]), append(defaults, &relay.Ladder[relay.Default()-1])
			}
		}
		c.fixed, c.planned = c.fixed+kmSeconds(s, defaults), c.planned+kmSeconds(s, assigned)
		reanchor(s, caps)
		c.unlimited += tailored(t, s, optimiser.Options{})
		c.uncut += tailored(t, s, optimiser.Options{Uncut: true})
	}
}

// reanchor makes one envelope the study's only anchor below nameplate.
func reanchor(s *study.Study, caps []plan.Level) {
	now, top := study.Anchor{Share: 1}, study.Anchor{Caps: s.Anchors[s.Top()].Caps}
	for _, site := range s.Part.Sites {
		now.Caps = append(now.Caps, caps[site])
	}
	s.Anchors = []study.Anchor{now, top}
	again := func(bounds ...*study.Bound) {
		for _, bound := range bounds {
			*bound = *s.NewBound(bound.Base, bound.Terms)
		}
	}
	for _, duties := range s.Duties {
		for _, duty := range duties {
			again(duty.Standing[:]...)
			for _, link := range duty.Links {
				again(link.Through, link.Excess)
			}
		}
	}
}

func tailored(t testing.TB, s *study.Study, options optimiser.Options) float64 {
	ladders, err := optimiser.Optimise(s, options)
	require.NoError(t, err)
	var groups []*protection.Settings
	for _, ladder := range ladders {
		groups = append(groups, ladder.At(0))
	}
	return kmSeconds(s, groups)
}

func kmSeconds(s *study.Study, groups []*protection.Settings) (sum float64) {
	for r, group := range groups {
		for _, sample := range s.Samples[study.UnitOf(r, false)] {
			sum += sample.Weight * group.Time(protection.Currents{Phase: sample.Amps[study.Phase], Ground: sample.Amps[study.Ground]})
		}
	}
	return sum
}
