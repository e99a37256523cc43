package trial_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// uneven is grown, with single-phase loads of several profiles, and sets of single-phase machines.
func uneven(t testing.TB, seed uint64) *grid.Grid {
	g := grown(t, seed)
	w := &grower{Grid: g, Rand: rand.New(rand.NewPCG(seed, 9))}
	g.Limits.ProfileSpread = oneOf(w, 0.3, 0.7, 1)
	profiles, machines := w.chance(0.7), w.chance(0.4)
	for _, line := range g.Lines {
		kv := g.Buses[line.To].KV / 1.732
		if len(line.Nodes) < 3 || line.Open || kv < 1 || !w.chance(0.3) {
			continue
		}
		kw, kva, first, withMachines := w.between(50, 400), w.between(50, 250), w.IntN(2), machines && w.chance(0.5)
		for i, leg := range grid.Wye(grid.Ground) {
			name := fmt.Sprint(line.Name, "-", i)
			if profiles {
				g.Loads = append(g.Loads, grid.Load{
					Name: name, Bus: line.To, Legs: []grid.Leg{leg}, KW: kw, KVAr: kw * w.between(0, 0.5), LegKV: kv, Profile: fmt.Sprint((first + i) % 3),
				})
			}
			if withMachines {
				g.Sites = append(g.Sites, grid.Site{Name: name, Kind: grid.Machine, Bus: line.To, Leg: &leg, KV: kv, KVA: kva, XPU: 0.2, Control: grid.Nameplate})
			}
		}
	}
	return g
}

// shifted is uneven on a source whose star point moves, and with some loads that lead.
func shifted(t testing.TB, seed uint64) *grid.Grid {
	g := uneven(t, seed)
	w := &grower{Grid: g, Rand: rand.New(rand.NewPCG(seed, 10))}
	g.Limits.GroundFaultOhm = min(g.Limits.GroundFaultOhm, 1)
	for i := range g.Sources {
		g.Sources[i].R0Ohm += w.between(2, 20)
	}
	for i, leads := 0, w.chance(0.3); i < len(g.Loads) && leads; i++ {
		if w.chance(0.3) {
			g.Loads[i].KVAr = -g.Loads[i].KW * w.between(0, 1.5)
		}
	}
	return g
}

// requireEveryHourHolds tries a plan with each set of three profiles at their least.
func requireEveryHourHolds(t testing.TB, g *grid.Grid, faults int) (proven bool) {
	if g.Validate() != nil || fault.Check(g) != nil {
		return false
	}
	if gaps, failures, err := planner.Try(g, true); err != nil || len(gaps)+len(failures) > 0 {
		return false
	}
	p := planned(t, g, planner.Leases)
	share := 1 - cmp.Or(g.Limits.ProfileSpread, 1)
	for low := range 7 {
		hour := *g
		hour.Loads, hour.Limits.Inrush = slices.Clone(g.Loads), 0 // a load stands for a transformer, which no hour shrinks
		for i := range hour.Loads {
			if load := &hour.Loads[i]; load.Profile != "" && low>>(load.Profile[0]-'0')&1 == 1 {
				load.KW, load.KVAr = load.KW*share, load.KVAr*share
			}
		}
		if v := search(t, &hour, p, faults); len(v.Findings) > 0 {
			t.Errorf("%s, with profiles %03b low: %s", g.Name, low, v.Findings)
			break
		}
	}
	return true
}

// `uneven` adds single-phase machines and loads of three profiles to `grown`, and tries each plan at seven hours. `shifted` adds an
// earthing resistor, and loads that lead. `-bench Uneven` searches more of them.
func TestUnevenLoadsAndMachinesHoldOnTheTrueGrid(t *testing.T) {
	proven := 0
	for seed := range uint64(16) {
		if requireEveryHourHolds(t, uneven(t, seed), 300) {
			proven++
		}
	}
	require.Greater(t, proven, 4)
}

// Each of these was once proven, and failed.
func TestUnevenCornersHoldOnTheTrueGrid(t *testing.T) {
	for _, name := range []string{
		"one-phase-machines", "three-profiles", "leading-load", "wye-returns-solar", "wye-returns-profiles",
		"bank-returns-solar", "bank-returns-profiles", "bank-returns-alone", "bank-returns-an-open-branch",
	} {
		t.Run(name, func(t *testing.T) { require.True(t, requireEveryHourHolds(t, small(t, name), 2000)) })
	}
}

func TestTheHighestGroundPickupThatIsProvenSeesEveryFaultAtEveryHour(t *testing.T) {
	g := small(t, "three-profiles")
	g.Limits.ColdLoad = 1
	for amps := 700; amps > 200; amps -= 10 {
		if p, err := verified(t, g, definite("R", 0.2, 900, amps)); err == nil {
			g.Limits.Inrush, g.Loads[1].KW, g.Loads[1].KVAr = 0, 0.3*g.Loads[1].KW, 0.3*g.Loads[1].KVAr
			require.Empty(t, search(t, g, p, 5000).Findings)
			return
		}
	}
	t.Fatal("no pickup is proven")
}

func TestAGroundElementThatLooksBehindRidesAColdStart(t *testing.T) {
	g := small(t, "transfer-cold-imbalance")
	p := planned(t, g, planner.Leases)
	refusesNothing(t, p)
	solver := fault.NewNetwork(g.Parts()[0]).NewSolver()
	solver.Set(fault.State{Load: g.Limits.ColdLoad, SourcePU: g.Limits.MaxSourcePU, Transfers: []int{0}})
	relay := p.Zones[0].RelayNamed("A2")
	for bus := range g.Buses {
		for _, kind := range []fault.Type{fault.AG, fault.BG, fault.CG} {
			amps := solver.SolveBus(bus, kind, 1e5).Relay(1) // too faint to do more than give the residual a direction
			require.Less(t, amps.Ground, relay.Ladder[relay.Default()-1].Ground.PickupA)
		}
	}
}

// BenchmarkUneven searches more of them. It is run with -benchtime 1x.
func BenchmarkUneven(b *testing.B) {
	for name, build := range map[string]family{"uneven": uneven, "shifted": shifted} {
		b.Run(name, func(b *testing.B) {
			proven := 0.0
			for seed := range *grids {
				if requireEveryHourHolds(b, build(b, *firstSeed+seed), 1000) {
					proven++
				}
			}
			b.ReportMetric(proven, "proven")
		})
	}
}
