package trial_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/testbed/trial"
)

func stepped(t testing.TB, g *grid.Grid, p *plan.Plan, states int) (faults int, leastS float64) {
	leastS = math.Inf(1)
	for _, part := range g.Parts() {
		found, err := trial.New(part, p, 1).SearchStepped(states)
		require.NoError(t, err)
		if found.Short > 0 {
			t.Errorf("%s: %s", g.Name, found.Worst)
		}
		faults, leastS = faults+found.Faults, min(leastS, found.LeastS)
	}
	return faults, leastS
}

func TestAUtilityKeepsItsMarginsAsSitesTripInMidFault(t *testing.T) {
	g := utility(t, generate.Shape{Mixed: true, Feeders: 3, Relays: 72, Sites: 18, Seed: 7})
	faults, _ := stepped(t, g, planned(t, g, planner.Leases), 1000)
	require.Greater(t, faults, 500)
}

func TestEveryProvenTableKeepsItsMarginsAsSitesTripInMidFault(t *testing.T) {
	bugtest.Open(t, "as sites step their currents")
	g := small(t, "machine-trips-in-mid-fault")
	// The primary's stage drops out as the machine trips, while the backup keeps the travel of its curve.
	const rows = "A2,1,phase,definite,1.8,400,3000,0.2\nA2,1,ground,definite,0.1,400,,\nA1,1,phase,iec-ei,%.2f,500,,\nA1,1,ground,definite,2,500,,\n"
	for tms := 0.05; tms < 2; tms += 0.01 {
		if p, err := verifiedTable(t, g, "relay,group,element,curve,tms,pickup_a,stage1_a,stage1_s\n"+fmt.Sprintf(rows, tms)); err == nil {
			stepped(t, g, p, 20_000)
			return
		}
	}
	t.Fatal("no table is proven")
}

// BenchmarkMidFault measures that margin on the plans of small grids. It is run with -benchtime 1x.
func BenchmarkMidFault(b *testing.B) {
	for name, build := range map[string]family{"varied": varied, "crowded": crowded, "joined": joined} {
		b.Run(name, func(b *testing.B) {
			faults, leastS := 0, math.Inf(1)
			for seed := range *grids {
				g := build(b, *firstSeed+seed)
				if g.Validate() != nil || fault.Check(g) != nil {
					continue
				}
				if gaps, failures, err := planner.Try(g, true); err == nil && len(gaps)+len(failures) == 0 {
					some, seconds := stepped(b, g, planned(b, g, planner.Leases), 3000)
					faults, leastS = faults+some, min(leastS, seconds)
				}
			}
			b.ReportMetric(float64(faults), "faults")
			b.ReportMetric(leastS, "least-s")
		})
	}
}
