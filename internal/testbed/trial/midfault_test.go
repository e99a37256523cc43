package trial_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/testbed/trial"
)

func TestAUtilityKeepsItsMarginsAsSitesTripInMidFault(t *testing.T) {
	g := utility(t, generate.Shape{Mixed: true, Feeders: 3, Relays: 72, Sites: 18, Seed: 7})
	v := search(t, g, planned(t, g, planner.Leases), 3000)
	require.Empty(t, v.Findings)
	require.Greater(t, v.Stepped, 500)
}

func TestEveryProvenTableKeepsItsMarginsAsSitesTripInMidFault(t *testing.T) {
	g := small(t, "machine-trips-in-mid-fault")
	g.Limits.BackupS = 20
	// The primary's stage drops out as the machine trips, while the backup keeps the travel of its curve.
	const rows = "A2,1,phase,definite,1.8,400,3000,0.2\nA2,1,ground,definite,0.1,400,,\nA1,1,phase,ieee-ei,%.2f,500,,\nA1,1,ground,definite,2,500,,\n"
	steadyTMS := 0.0
	for tms := 0.05; tms < 15; tms += 0.05 {
		p, err := verifiedTable(t, g, "relay,group,element,curve,tms,pickup_a,stage1_a,stage1_s\n"+fmt.Sprintf(rows, tms))
		if err != nil {
			if steadyTMS == 0 && strings.Contains(err.Error(), "sites trip, and step the current") {
				steadyTMS = tms
			}
			continue
		}
		require.Empty(t, search(t, g, p, 40_000).Findings)
		p.Zones[0].Relays[0].Ladder[0].Phase.TMS = steadyTMS
		require.Contains(t, strings.Join(search(t, g, p, 40_000).Findings, "\n"), "as sites step their currents", "the first table that is refused only for that")
		require.NoError(t, planner.Suits(g, p), "an earlier version proved that table, and its deployment must still know its grid")
		return
	}
	t.Fatal("no table is proven")
}

// withOneSite has three relays in series, and one large site anywhere among them.
func withOneSite(t *testing.T, kind string, seed uint64) *grid.Grid {
	r := rand.New(rand.NewPCG(seed, 2))
	g := small(t, "machine-trips-in-mid-fault")
	g.Limits.PrimaryS, g.Limits.BackupS = 2, 3
	g.Limits.GroundFaultOhm, g.Limits.PhaseFaultOhm = float64(1+r.IntN(10)), float64(1+r.IntN(3))
	site := &g.Sites[0]
	site.Bus, site.KVA = r.IntN(4), float64(1000+1000*r.IntN(10))
	switch kind {
	case "solar":
		site.Kind, site.XPU, site.LimitPU = grid.Solar, 0, 1.2
	case "battery":
		site.Kind, site.XPU, site.LimitPU, site.Support, site.KVA = grid.Battery, 0, 1.2, true, site.KVA/2
	case "grounded machine":
		site.X0PU = 0.3
	}
	for i := range g.Lines {
		g.Lines[i].LengthKm = 0.2 + 4*r.Float64()
	}
	g.Buses = append(g.Buses, grid.Bus{Name: "a4", KV: 12.47})
	line, third := g.Lines[2], g.Relays[1]
	line.Name, line.From, line.To = "a-4", 3, 4
	third.Name, third.Line = "A3", 2
	g.Lines, g.Relays = append(g.Lines, line), append(g.Relays, third)
	g.Loads = []grid.Load{{Name: "L", Bus: 4, Legs: grid.Wye(grid.Ground), KW: float64(500 + 500*r.IntN(6)), LegKV: 7.2}}
	return g
}

// leastLeft has the site trip in faults along each line, within the stated resistances.
func leastLeft(g *grid.Grid, relays []plan.Relay) (leastS float64, worst fault.Fault) {
	const places, resistances = 5, 11
	leastS = math.Inf(1)
	network := fault.NewNetwork(g.Parts()[0])
	with, without := network.NewSolver(), network.NewSolver()
	with.Set(fault.State{Load: g.Limits.MaxLoad, SourcePU: 1, Sites: []fault.SiteState{{Connected: true, Output: 1}}})
	without.Set(fault.State{Load: g.Limits.MaxLoad, SourcePU: 1})
	for line := 1; line < len(g.Lines); line++ {
		primary, backup := min(line, 2), min(line, 2)-1
		for kind, reachOhm := range map[fault.Type]float64{fault.ABC: g.Limits.PhaseFaultOhm, fault.AB: g.Limits.PhaseFaultOhm, fault.AG: g.Limits.GroundFaultOhm} {
			for i := range places * resistances {
				f := fault.Fault{Type: kind, Line: line, At: 0.01 + 0.245*float64(i%places), Ohm: reachOhm * float64(i/places) / (resistances - 1)}
				before, after := with.Solve(f), without.Solve(f)
				step := trial.Step{
					Primary: [2]protection.Currents{before.Relay(primary), after.Relay(primary)}, Backup: [2]protection.Currents{before.Relay(backup), after.Relay(backup)},
				}
				if leftS := step.LeastLeftS(relays[primary].Settings(relays[primary].Default()), relays[backup].Settings(relays[backup].Default())); leftS < leastS {
					leastS, worst = leftS, f
				}
			}
		}
	}
	return leastS, worst
}

// Random draws seldom reach the edge of a bound. So one sweep varies a small grid whose large machine, solar farm or battery trips
// in mid-fault, and tries each plan on a fine mesh of faults.
func TestPlansKeepTheirMarginsAsALargeSiteTripsInMidFault(t *testing.T) {
	for _, kind := range []string{"machine", "grounded machine", "solar", "battery"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			sweep(t, func(seed uint64) *grid.Grid { return withOneSite(t, kind, seed) }, func(g *grid.Grid, relays []plan.Relay) {
				if leastS, worst := leastLeft(g, relays); leastS < 0.3-1e-6 {
					t.Errorf("%s: %.3f s are left in %+v", g.Name, leastS, worst)
				}
			})
		})
	}
}

func TestAModeIsProvenInMidFaultAsNormalIs(t *testing.T) {
	g := small(t, "machine-trips-in-mid-fault")
	g.Limits.PrimaryS, g.Limits.BackupS = 20, 20
	const table = `relay,group,element,curve,tms,pickup_a,stage1_a,stage1_s,mode
A2,1,phase,definite,1.8,400,3000,0.2,
A2,1,ground,definite,0.1,400,,,
A1,1,phase,ieee-ei,5,500,,,
A1,1,ground,definite,2,500,,,
A1,2,phase,ieee-ei,%g,500,,,storm
A1,2,ground,definite,2,500,,,storm
`
	_, err := verifiedTable(t, g, fmt.Sprintf(table, 4.5))
	require.NoError(t, err)
	_, err = verifiedTable(t, g, fmt.Sprintf(table, 2.5))
	require.ErrorContains(t, err, "sites trip, and step the current")
	require.ErrorContains(t, err, "mode storm")
}
