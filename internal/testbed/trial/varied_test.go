package trial_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/testbed/trial"
)

// variations each add one kind of equipment to a generated grid, at random places.
var variations = map[string]func(*grid.Grid, *rand.Rand){
	"capacitors": func(g *grid.Grid, r *rand.Rand) {
		for i := range 3 {
			g.Shunts = append(g.Shunts, grid.Shunt{Name: fmt.Sprint("cap", i), Bus: trunkBus(g, r), Legs: grid.Wye(grid.Ground), XOhm: -130 - 400*r.Float64()})
		}
	},
	"grounding bank": func(g *grid.Grid, r *rand.Rand) {
		g.Groundings = append(g.Groundings, grid.Grounding{Name: "zigzag", Bus: trunkBus(g, r), R0Ohm: 1, X0Ohm: 10 + 60*r.Float64()})
	},
	"machines": func(g *grid.Grid, r *rand.Rand) {
		for i := range 3 {
			g.Sites = append(g.Sites, grid.Site{
				Name: fmt.Sprint("machine", i), Kind: grid.Machine, Bus: trunkBus(g, r), KVA: 300 + 2500*r.Float64(), KV: 12.47,
				Control: grid.Permit, RPU: 0.01, XPU: 0.2, X0PU: 0.3 * float64(r.IntN(2)),
			})
		}
	},
	"no direction": func(g *grid.Grid, r *rand.Rand) {
		for i := range g.Relays {
			g.Relays[i].NonDirectional = g.Relays[i].NonDirectional || r.IntN(2) == 0
		}
	},
	"other support": func(g *grid.Grid, r *rand.Rand) {
		for i := range g.Sites {
			g.Sites[i].Support = !g.Sites[i].Rotating() && r.IntN(2) == 0
		}
	},
	"large solar": func(g *grid.Grid, r *rand.Rand) {
		g.Sites = append(g.Sites, grid.Site{
			Name: "farm", Kind: grid.Solar, Bus: trunkBus(g, r), KVA: 8000 * r.Float64(), KV: 12.47, Control: grid.Permit, LimitPU: 1.2, Support: r.IntN(3) == 0,
		})
	},
	"rooftop solar": func(g *grid.Grid, r *rand.Rand) {
		for i, load := range g.Loads {
			if leg := load.Legs[r.IntN(len(load.Legs))]; r.IntN(2) == 0 {
				g.Sites = append(g.Sites, grid.Site{
					Name: fmt.Sprint("roof", i), Kind: grid.Solar, Bus: load.Bus, KVA: 10 + 40*r.Float64(), KV: load.LegKV, Leg: &leg, Control: grid.Permit, LimitPU: 1.2,
				})
			}
		}
	},
	"step-down": func(g *grid.Grid, r *rand.Rand) {
		high := grid.Winding{Bus: trunkBus(g, r), Legs: grid.Delta(), CoilKV: 12.47, RPercent: 0.5}
		if r.IntN(2) == 0 {
			high.Legs, high.CoilKV = grid.Wye(grid.Ground), 7.2
		}
		low, line, relay := len(g.Buses), g.Lines[0], g.Relays[0]
		g.Buses = append(g.Buses, grid.Bus{Name: "low", KV: 8.32}, grid.Bus{Name: "pocket", KV: 8.32})
		g.Transformers = append(g.Transformers, grid.Transformer{
			Name: "bank", KVA: 5000, XPercent: []float64{5}, Windings: []grid.Winding{high, {Bus: low, Legs: grid.Wye(grid.Ground), CoilKV: 4.8, RPercent: 0.5}},
		})
		g.Loads = append(g.Loads, grid.Load{Name: "pocket", Bus: low + 1, Legs: []grid.Leg{{grid.A, grid.Ground}}, KW: 200, KVAr: 50, LegKV: 4.8})
		line.Name, line.From, line.To, relay.Name, relay.Line = "pocket", low, low+1, "pocket", len(g.Lines)
		if g.Lines = append(g.Lines, line); r.IntN(3) > 0 {
			g.Relays = append(g.Relays, relay)
		}
	},
	"fuses": func(g *grid.Grid, r *rand.Rand) {
		for i := range g.Relays {
			relay := &g.Relays[i]
			if link, _ := protection.Link("40T").Settings(); relay.CTRatio == 100/5 && r.IntN(2) == 0 {
				*relay = grid.Relay{Name: relay.Name, Feeder: relay.Feeder, Line: relay.Line, Fixed: link}
			} else if r.IntN(2) == 0 {
				relay.OpenS, relay.FastShots, relay.Fuses = []float64{2, 2}, 1, grid.SaveFuses
			}
		}
	},
	"slow to reset or open": func(g *grid.Grid, r *rand.Rand) {
		for i := range g.Relays {
			if relay := &g.Relays[i]; relay.Fixed == nil && r.IntN(3) == 0 {
				kind := relay.Spec()
				kind.Name, kind.Reset = fmt.Sprint("disk", i), protection.Disk
				relay.Type, relay.BreakerS = &kind, 0.05+0.1*r.Float64()
			}
		}
	},
	"cable": func(g *grid.Grid, r *rand.Rand) {
		for i := range g.Conductors {
			if wire := &g.Conductors[i]; len(wire.ROhmPerKm) == 3 && r.IntN(2) == 0 {
				wire.BMicroSPerKm = grid.Balanced(110, 110)
			}
		}
	},
	"centre-tapped services": func(g *grid.Grid, r *rand.Rand) {
		for i, line := range g.Lines {
			if r.IntN(4) > 0 || line.Open {
				continue
			}
			low, name := len(g.Buses), fmt.Sprint("pole", i)
			g.Buses = append(g.Buses, grid.Bus{Name: name, KV: 0.208})
			g.Transformers = append(g.Transformers, grid.Transformer{Name: name, KVA: 50, XPercent: []float64{2.04, 2.04, 1.36}, Windings: []grid.Winding{
				{Bus: line.To, Legs: []grid.Leg{{line.Nodes[0], grid.Ground}}, CoilKV: g.Buses[line.To].KV / math.Sqrt(3), RPercent: 0.6},
				{Bus: low, Legs: []grid.Leg{{grid.A, grid.Ground}}, CoilKV: 0.12, RPercent: 1.2},
				{Bus: low, Legs: []grid.Leg{{grid.Ground, grid.B}}, CoilKV: 0.12, RPercent: 1.2},
			}})
		}
	},
	"weak ground": func(g *grid.Grid, r *rand.Rand) { g.Sources[0].X0Ohm *= 1 + 9*r.Float64() },
}

// trunkBus picks a bus on the first feeder's trunk.
func trunkBus(g *grid.Grid, r *rand.Rand) int { return g.Lines[r.IntN(9)].To }

// varied returns a small utility with a few variations.
func varied(t testing.TB, seed uint64) *grid.Grid {
	r := rand.New(rand.NewPCG(seed, 2))
	feeders := 1 + r.IntN(4)
	shape := generate.Shape{Mixed: r.IntN(3) > 0, Feeders: feeders, Relays: feeders * (4 + r.IntN(8)), Sites: feeders * r.IntN(6), Seed: seed}
	if shape.Mixed && seed%2 == 0 {
		shape.FireRisk, shape.Islands = new(1.0), new(1.0)
	}
	g := utility(t, shape)
	g.Limits.GroundFaultOhm, g.Limits.PhaseFaultOhm = 6*r.Float64(), 2*r.Float64()
	names := slices.Sorted(maps.Keys(variations))
	r.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = names[:1+r.IntN(3)]
	for _, name := range names {
		variations[name](g, r)
	}
	g.Name = fmt.Sprintf("varied from seed %d, with %q", seed, names)
	require.NoError(t, g.Validate())
	return g
}

// family makes small grids from seeds.
type family func(testing.TB, uint64) *grid.Grid

// searchFamily tries some, and counts those that have a plan.
func searchFamily(t testing.TB, build family, first, count uint64, faults int) int {
	var proven atomic.Int64
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for seed := range count {
		g := build(t, first+seed)
		workers.Go(func() error {
			if g.Validate() != nil || fault.Check(g) != nil {
				return nil
			}
			if gaps, failures, err := planner.Try(g, true); errors.Is(err, bounds.ErrUnsolvable) {
				return nil
			} else if err != nil || len(gaps)+len(failures) > 0 {
				return err
			}
			p, err := planner.Plan(g, planner.Options{EveryGroup: true})
			if err != nil {
				return fmt.Errorf("%s: %w", g.Name, err)
			}
			proven.Add(1)
			v, err := trial.Search(g, p, 1, faults)
			if len(v.Findings) > 0 {
				t.Errorf("%s: %s", g.Name, strings.Join(v.Findings, "\n"))
			}
			return err
		})
	}
	require.NoError(t, workers.Wait())
	return int(proven.Load())
}

// `varied` has one to four generated feeders, with up to three of capacitors, machines, banks, fuses, cables and the like.
func TestVariedEquipmentHoldsOnTheTrueGrid(t *testing.T) {
	require.Greater(t, searchFamily(t, varied, 0, sweeptest.Size[uint64](30, 2), 1000), sweeptest.Size(20, 0))
}

// `grown` has random trees with regulators, step-down banks, open wyes, switches, laterals of one or two phases, and every kind of
// site and relay. `crowded` has three times as many capacitors, grounding banks and sites.
func TestGrownFeedersHoldOnTheTrueGrid(t *testing.T) {
	require.Greater(t, searchFamily(t, grown, 0, sweeptest.Size[uint64](60, 12), 1000), sweeptest.Size(30, 4))
}

// switched is crowded, with a control on each capacitor.
func switched(t testing.TB, seed uint64) *grid.Grid {
	g := crowded(t, seed)
	for i := range g.Shunts {
		g.Shunts[i].Switched = true
	}
	return g
}

// `switched` is `crowded` with a control on every capacitor.
func TestSwitchedCapacitorsHoldInAndOut(t *testing.T) {
	require.Equal(t, 1, searchFamily(t, switched, 163, 1, 3000))
	v, err := trial.Search(switched(t, 163), planned(t, crowded(t, 163), planner.Leases), 1, 3000)
	require.NoError(t, err)
	require.Contains(t, strings.Join(v.Findings, "\n"), "trips on cold load", "a plan that counts on their being in")
}

// Each of these was once proven, and failed.
func TestGrownCornersHoldOnTheTrueGrid(t *testing.T) {
	for name, seed := range map[string]uint64{
		"a bank loses the capacitor beside it":          803,
		"a site turns a fault behind a bank backwards":  12739,
		"export between two phases looks forward":       15346,
		"a branch opens behind unequal taps":            1472,
		"a weak source raises a residual behind a bank": 2072,
		"an open wye lies behind a step-down bank":      3117,
	} {
		t.Run(name, func(t *testing.T) {
			sweeptest.OneIn(t, 3)
			t.Parallel()
			require.Equal(t, 1, searchFamily(t, grown, seed, 1, 30_000))
		})
	}
}

func TestUnequalTapsGiveResidualsThatAreAllowedFor(t *testing.T) {
	require.Equal(t, 1, searchFamily(t, crowded, 5521, 1, 20_000), "through a grounded machine")
	require.Equal(t, 1, searchFamily(t, crowded, 26223, 1, 3000), "backwards, in a fault between phases")
}

func TestARelayThatIsBlindForLongKeepsOneGroupIfAFastShotHasNoRoomForIt(t *testing.T) {
	require.Equal(t, 1, searchFamily(t, crowded, 78783, 1, 1000))
}

var (
	firstSeed = flag.Uint64("first", 1000, "the first seed of each benchmark")
	grids     = flag.Uint64("grids", 1000, "how many grids of each family BenchmarkSmallGrids tries")
)

// BenchmarkSmallGrids is those tests on many more grids. It is run with -benchtime 1x.
func BenchmarkSmallGrids(b *testing.B) {
	for name, build := range map[string]family{"varied": varied, "grown": grown, "crowded": crowded, "switched": switched, "joined": joined, "tuned": tuned, "banked": banked, "equipped": equipped, "linked": linked, "roofed": roofed, "served": served} {
		b.Run(name, func(b *testing.B) {
			b.ReportMetric(float64(searchFamily(b, build, *firstSeed, *grids, 3000)), "proven")
		})
	}
}
