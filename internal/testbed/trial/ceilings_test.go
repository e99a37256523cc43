package trial_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/ideal"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/testbed/trial"
	"github.com/epochrelay/epochrelay/internal/testbed/truegrid"
)

// eachSeed runs a benchmark on the mixed utility of five seeds, from -first on.
func eachSeed(b *testing.B, measure func(*testing.B, *grid.Grid)) {
	for seed := *firstSeed; seed < *firstSeed+5; seed++ {
		b.Run(fmt.Sprint("seed=", seed), func(b *testing.B) { measure(b, utility(b, mixed(larkspur(seed)))) })
	}
}

// BenchmarkMachines says what rural feeders could gain from their machines' being off all the time: by a plan of their
// own, by ideal relays against ideal ones, and at the very most, by ideal relays against the real plan. It is run with -benchtime 1x.
func BenchmarkMachines(b *testing.B) {
	eachSeed(b, func(b *testing.B, g *grid.Grid) {
		var with, without cleared
		var feeders float64
		for _, part := range g.Parts() {
			on := part.Excerpt()
			off, rural := *on, map[int]bool{}
			off.Sites = slices.DeleteFunc(slices.Clone(on.Sites), func(s grid.Site) bool { return s.Rotating() })
			for _, own := range on.Parts() {
				tree, err := own.Tree()
				require.NoError(b, err)
				for _, index := range own.Sites {
					if relay := tree.Sections[tree.OfBus(on.Sites[index].Bus)].Relay; on.Sites[index].Rotating() && on.Feeders[on.Relays[relay].Feeder].Rural {
						rural[on.Relays[relay].Feeder] = true
					}
				}
			}
			if feeders += float64(len(rural)); len(rural) > 0 {
				with.add(b, on, rural)
				without.add(b, &off, rural)
			}
		}
		b.ReportMetric(feeders, "feeders")
		b.ReportMetric(100*(1-without.planned/with.planned), "own-plan-%")
		b.ReportMetric(100*(1-without.ideal/with.ideal), "ideal-%")
		b.ReportMetric(100*(1-without.ideal/with.planned), "ideal-over-real-%")
	})
}

// cleared sums clearing times over the planner's own faults, which no machine feeds, in km-seconds.
type cleared struct{ planned, ideal float64 }

func (c *cleared) add(t testing.TB, g *grid.Grid, feeders map[int]bool) {
	inspect := func(s *study.Study, ladders []study.Ladder) {
		best := ideal.Planned(s, s.Top(), true)
		for r, ladder := range ladders {
			u := study.UnitOf(r, false)
			for i := 0; i < len(s.Samples[u]) && feeders[s.Relay(u).Feeder] && s.InService(u); i++ {
				sample := s.Samples[u][i]
				seconds := u.Seconds(ladder.Default(), sample.Amps)
				c.planned += sample.Weight * (seconds + truegrid.Breaker.Seconds())
				c.ideal += sample.Weight * (min(seconds, best.Seconds(u, sample.Amps)) + truegrid.Breaker.Seconds())
			}
		}
	}
	require.Len(t, g.Parts(), 1, "inspect is not safe for several at once")
	_, err := planner.Plan(g, planner.Options{Scheme: planner.Fixed, Inspect: inspect})
	require.NoError(t, err)
}

// BenchmarkRungs says what a ladder under a mode could gain: with every site all but off, the mode's own groups against
// those that are planned for just that. It is run with -benchtime 1x.
func BenchmarkRungs(b *testing.B) {
	eachSeed(b, func(b *testing.B, g *grid.Grid) {
		dark := *g
		dark.Sites = slices.Clone(g.Sites)
		for i := range dark.Sites {
			if !slices.ContainsFunc(g.Islands, func(island grid.Island) bool { return island.Site == g.Sites[i].Name }) {
				dark.Sites[i].KVA /= 1000
			}
		}
		plans, times := [2]*plan.Plan{planned(b, g, planner.Leases), planned(b, &dark, planner.Leases)}, map[plan.Kind]*[2]trial.Clearing{}
		for _, part := range dark.Parts() {
			benches := [2]*trial.Bench{trial.New(part, plans[0], 1), trial.New(part, plans[1], 1)}
			for _, zone := range part.Feeders {
				for number, mode := range plans[0].Zones[zone].Modes {
					other, found := plans[1].Zones[zone].ModeNamed(mode.Name)
					if !found || mode.Kind == plan.Ordered && mode.Name != plan.FastTrip {
						continue
					}
					if times[mode.Kind] == nil {
						times[mode.Kind] = &[2]trial.Clearing{}
					}
					require.NoError(b, benches[0].Clear(&times[mode.Kind][0], zone, number, true, 300))
					require.NoError(b, benches[1].Clear(&times[mode.Kind][1], zone, other-1, true, 300))
				}
			}
		}
		for kind, both := range times {
			b.ReportMetric(100*(1-clearingMs(both[1].System)/clearingMs(both[0].System)), string(kind)+"-%")
		}
	})
}
