package trial_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/figures"
)

func mixed(shape generate.Shape) generate.Shape {
	shape.Mixed = true
	return shape
}

func TestTheMixedUtilityHoldsOnTheTrueGrid(t *testing.T) {
	sweeptest.Long(t)
	g := utility(t, mixed(generate.Shape{Feeders: 8, Relays: 160, Sites: 60, Seed: 1, Machines: new(0.5)}))
	v := search(t, g, planned(t, g, planner.Leases), 8000)
	holds(t, v)
	require.Less(t, v.LeastMarginS, 0.32, "the settings have room to spare")
}

// A machine of 5 MVA on a rural feeder hides most of a far fault from the backup, and leaves the bounds no room to spare.
func TestRuralFeedersWithLargeMachinesHavePlansThatHold(t *testing.T) {
	sweeptest.Long(t)
	feeders := []struct {
		seed uint64
		name string
	}{{0, "F115"}, {8, "F100"}, {28, "F112"}, {35, "F97"}}
	for _, c := range feeders {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			g := utility(t, mixed(larkspur(c.seed)))
			feeder, parts := slices.IndexFunc(g.Feeders, func(f grid.Feeder) bool { return f.Name == c.name }), g.Parts()
			g = parts[slices.IndexFunc(parts, func(part *grid.Part) bool { return slices.Contains(part.Feeders, feeder) })].Excerpt()
			require.Empty(t, search(t, g, planned(t, g, planner.Fixed), 5000).Findings)
		})
	}
}

// The machine takes much of a faint fault's lag, and the backup cannot also be kept above all of that.
func TestARuralFeederKeepsItsPlanThoughItsMachineExports(t *testing.T) {
	shape := mixed(larkspur(1))
	shape.FireRisk, shape.Islands, shape.NoTies = new(1.0), new(0.0), true
	g := utility(t, shape)
	feeder, parts := slices.IndexFunc(g.Feeders, func(f grid.Feeder) bool { return f.Name == "F103" }), g.Parts()
	g = parts[slices.IndexFunc(parts, func(part *grid.Part) bool { return slices.Contains(part.Feeders, feeder) })].Excerpt()
	require.Empty(t, search(t, g, planned(t, g, planner.Fixed), 2000).Findings)
}

// BenchmarkMixed gives the mixed utility's clearing times on the true grid over a day, beside the
// bound for ideal relays, and searches for broken margins. It is run with -benchtime 1x.
func BenchmarkMixed(b *testing.B) {
	eachSeed(b, func(b *testing.B, g *grid.Grid) {
		start := time.Now()
		p := planned(b, g, planner.Leases)
		b.ReportMetric(time.Since(start).Seconds(), "planning-s")
		collector := figures.NewCollector(g)
		_, err := planner.Plan(g, planner.Options{Inspect: collector.Add})
		require.NoError(b, err)
		day, summary := playDay(b, g, p, 30), collector.Summary(p)
		b.ReportMetric(clearingMs(day.Default.Primary), "default-ms")
		b.ReportMetric(clearingMs(day.Adaptive.Primary), "clearing-ms")
		b.ReportMetric(clearingMs([]float64{summary.OperateS.Adaptive}), "planner's-ms")
		b.ReportMetric(clearingMs([]float64{summary.BoundS.Adaptive}), "ideal-ms")
		b.ReportMetric(float64(summary.Groups), "groups")
		v := search(b, g, p, 100_000)
		require.Empty(b, v.Findings)
		b.ReportMetric(v.LeastMarginS, "least-margin-s")
	})
}
