package trial_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/testbed/trial"
	"github.com/epochrelay/epochrelay/internal/testbed/truegrid"
)

// fireDay is what an order for fast trip does for a utility's feeders with fire risk.
type fireDay struct {
	trial.Clearing
	// misses names those that have no fast trip. The other lists have an entry for each that has.
	misses           []string
	waves, groundOhm []float64
	headAlone        []bool
}

// playFireDay gives each feeder with fire risk 300 faults on the true grid.
func playFireDay(t testing.TB, g *grid.Grid, p *plan.Plan) (day fireDay) {
	for _, part := range g.Parts() {
		bench := trial.New(part, p, 1)
		for _, feeder := range part.Feeders {
			z := p.Zones[feeder]
			number := z.ForFastTrip()
			if !g.Feeders[feeder].FireRisk {
				continue
			}
			if z.Guard(number) != plan.TripsFast {
				day.misses = append(day.misses, fmt.Sprint(z.Name, ": ", z.NoFastTrip()))
				continue
			}
			require.NoError(t, bench.Clear(&day.Clearing, feeder, number-1, true, 300))
			mode, tripping := &z.Modes[number-1], 0
			for r, end := range z.Ends(number) {
				if relay := &z.Relays[r]; relay.Settings(end).Trips() && !relay.IsFuse() && !relay.OnTie {
					tripping++
				}
			}
			day.waves, day.groundOhm = append(day.waves, float64(slices.Max(mode.Waves()))), append(day.groundOhm, mode.GroundOhm)
			day.headAlone = append(day.headAlone, tripping == 1)
		}
	}
	return day
}

func (d *fireDay) longestS() float64 { return slices.Max(d.System) + truegrid.Breaker.Seconds() }

func smallFused(t *testing.T) (*grid.Grid, *plan.Plan) {
	g := utility(t, generate.Shape{Fused: true, Feeders: 4, Relays: 100, Sites: 24, Seed: 1, FireRisk: new(1.0)})
	return g, planned(t, g, planner.Independent)
}

func TestFastTripsAreFastOnTheFusedUtility(t *testing.T) {
	sweeptest.Long(t)
	g, p := smallFused(t)
	day := playFireDay(t, g, p)
	require.Empty(t, day.misses)
	require.Len(t, day.System, 4*300)
	require.LessOrEqual(t, clearingMs(day.System), 150.0)
	require.LessOrEqual(t, day.longestS(), 0.5)
	v := search(t, g, p, 12_000)
	require.Empty(t, v.Findings)
	require.Greater(t, v.InModes, 2000)
}

// Most of such a feeder is trunk, of which the head's share would wait 0.34 s if a recloser tripped too.
func TestFastTripsAreFastWithFewFusedLaterals(t *testing.T) {
	g := utility(t, generate.Shape{Fused: true, Feeders: 8, Relays: 80, Sites: 24, Seed: 1, FireRisk: new(1.0), NoTies: true})
	day := playFireDay(t, g, planned(t, g, planner.Independent))
	require.Empty(t, day.misses)
	require.LessOrEqual(t, clearingMs(day.System), 150.0)
}

func TestTheTrialHoldsAFastTripToWhatItSays(t *testing.T) {
	sweeptest.Long(t)
	g, p := smallFused(t)
	findings := func(spoil func(*plan.Mode)) string {
		spoiled := *p
		spoiled.Zones = nil
		for _, z := range p.Zones {
			own := *z
			own.Modes = slices.Clone(z.Modes)
			spoil(&own.Modes[z.ForFastTrip()-1])
			spoiled.Zones = append(spoiled.Zones, &own)
		}
		return strings.Join(search(t, g, &spoiled, 4000).Findings, "\n")
	}
	require.Contains(t, findings(func(m *plan.Mode) { m.LongestS /= 2 }), "over the plan's longest clearing time")
	require.Regexp(t, `F\d\.R[123] on group \d .* trails F\d\.R\d+ on group 1`, findings(func(m *plan.Mode) {
		m.GivesUp = slices.DeleteFunc(slices.Clone(m.GivesUp), func(what string) bool { return what == plan.LineFuses })
	}))
}

// BenchmarkFastTrips gives the figures of docs/gain.md, for three seeds from -first on. It is run with -benchtime 1x.
func BenchmarkFastTrips(b *testing.B) {
	for _, profile := range []string{"mixed", "fused"} {
		for seed := *firstSeed; seed < *firstSeed+3; seed++ {
			b.Run(fmt.Sprint(profile, "/seed=", seed), func(b *testing.B) {
				shape := mixed(larkspur(seed))
				shape.Fused = profile == "fused"
				measureFastTrips(b, utility(b, shape))
			})
		}
	}
}

func measureFastTrips(b *testing.B, g *grid.Grid) {
	p := planned(b, g, planner.Independent)
	day := playFireDay(b, g, p)
	for _, miss := range day.misses {
		b.Log(miss)
	}
	b.ReportMetric(float64(len(day.waves)), "fast-trips")
	b.ReportMetric(float64(len(day.misses)), "misses")
	b.ReportMetric(clearingMs(day.System), "ms")
	b.ReportMetric(day.longestS(), "longest-s")
	b.ReportMetric(clearingMs(day.NormalOnly), "normal-ms")
	b.ReportMetric(100*stat.Mean(day.Lost, nil), "lost-%")
	b.ReportMetric(share(day.headAlone, func(is bool) bool { return is }), "head-alone-%")
	b.ReportMetric(share(day.waves, func(waves float64) bool { return waves <= 3 }), "in-3-waves-%")
	b.ReportMetric(slices.Max(day.waves), "waves")
	b.ReportMetric(share(day.groundOhm, func(ohm float64) bool { return ohm >= 40 }), "at-40-ohm-%")
	faint := *g
	faint.Limits.GroundFaultOhm = 40
	b.ReportMetric(clearingMs(slices.DeleteFunc(playFireDay(b, &faint, p).System, func(s float64) bool { return s > g.Limits.PrimaryS })), "to-40-ohm-ms")
	v := search(b, g, p, 200_000)
	require.Empty(b, v.Findings)
	b.ReportMetric(float64(v.InModes), "faults-searched-in-modes")
}
