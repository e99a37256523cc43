package trial_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/testbed/trial"
)

func utility(t testing.TB, shape generate.Shape) *grid.Grid {
	g, err := generate.Utility(shape)
	require.NoError(t, err)
	return g
}

func planned(t testing.TB, g *grid.Grid, scheme planner.Scheme) *plan.Plan {
	p, err := planner.Plan(g, planner.Options{Scheme: scheme})
	require.NoError(t, err)
	return p
}

func search(t testing.TB, g *grid.Grid, p *plan.Plan, faults int) trial.Verdict {
	v, err := trial.Search(g, p, 1, faults)
	require.NoError(t, err)
	return v
}

// holds requires that nothing fails, even in states that the proof leaves out.
func holds(t testing.TB, v trial.Verdict) {
	t.Helper()
	require.Empty(t, slices.Concat(v.Findings, v.Unproven))
}

func TestNoAllowedGroupsBreakTheMargin(t *testing.T) {
	for _, shape := range []generate.Shape{
		{Feeders: 4, Relays: 160, Sites: 44, Seed: 1},
		{Feeders: 3, Relays: 45, Sites: 60, Seed: 2, Groups: 4},
		{Feeders: 2, Relays: 8, Sites: 2, Seed: 3},
		{Feeders: 1, Relays: 3, Seed: 4},
		{Feeders: 2, Relays: 40, Sites: 12, Seed: 5, SwitchTime: time.Second},
		{Feeders: 2, Relays: 40, Sites: 12, Seed: 6, SwitchTime: 20 * time.Millisecond, Control: grid.Nameplate},
	} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			g := utility(t, shape)
			v := search(t, g, planned(t, g, planner.Leases), 4000)
			holds(t, v)
			require.Greater(t, v.Combinations, v.Faults/2)
			require.Less(t, v.LeastMarginS, 0.32, "the settings have room to spare")
		})
	}
}

// A large battery's reactive current, below a primary, turns the leading phase of a resistive
// fault backwards. The backup, with more load, still sees it forwards.
func TestABackupSeesNoFaultThatABatteryHidesFromItsPrimary(t *testing.T) {
	g := utility(t, generate.Shape{Feeders: 3, Relays: 38, Sites: 3, Seed: 2124, Groups: 8, SwitchTime: time.Second})
	v, err := trial.New(g.Parts()[0], planned(t, g, planner.Leases), 2124).Search(2000)
	require.NoError(t, err)
	holds(t, v)
}

// TestMixedEquipment gives generated feeders what the generator does not.
func TestMixedEquipment(t *testing.T) {
	sweeptest.Long(t)
	for name, change := range map[string]func(*grid.Grid){
		"machines": func(g *grid.Grid) {
			for i := 0; i < len(g.Sites); i += 4 {
				site := &g.Sites[i]
				site.Kind, site.Support, site.LimitPU, site.RPU, site.XPU = grid.Machine, false, 0, 0.01, 0.2
			}
		},
		"fuses on the spurs": func(g *grid.Grid) {
			for i := range g.Relays {
				if relay := &g.Relays[i]; relay.CTRatio == 100/5 {
					link := protection.Element{Curve: protection.FuseK, PickupA: 60, TMS: 1}
					relay.Type, relay.Groups, relay.SwitchTime, relay.Fixed = nil, 1, 0, &protection.Settings{Fuse: true, Phase: link}
				}
			}
			g.Limits.GroundFaultOhm = 5
		},
		"reactive support": func(g *grid.Grid) {
			for i := range g.Sites {
				g.Sites[i].Support = true
			}
		},
		"grounded and unbalanced loads": func(g *grid.Grid) {
			for i := range g.Loads {
				load := &g.Loads[i]
				load.Legs, load.LegKV = []grid.Leg{{grid.A + grid.Node(i%3), grid.Ground}}, load.LegKV/math.Sqrt(3)
			}
			g.Limits.GroundFaultOhm = 5
		},
		"single-phase sites": func(g *grid.Grid) {
			for i := range g.Sites {
				site := &g.Sites[i]
				site.Leg, site.KV, site.KVA = &grid.Leg{grid.A + grid.Node(i%3), grid.Ground}, site.KV/math.Sqrt(3), site.KVA/3
			}
			g.Limits.GroundFaultOhm = 2
		},
		"gateways and slow relays": func(g *grid.Grid) {
			for i := range g.Relays {
				g.Relays[i].Gateway = []string{"", grid.Watchdog, "", grid.Plain, ""}[i%5]
				g.Relays[i].SwitchTime = []time.Duration{4, 15, 4, 60}[i%4] * time.Millisecond
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := utility(t, generate.Shape{Feeders: 2, Relays: 50, Sites: 24, Seed: 8})
			change(g)
			require.NoError(t, g.Validate())
			holds(t, search(t, g, planned(t, g, planner.Leases), 6000))
		})
	}
}

// BenchmarkMillionFaults is run with -benchtime 1x.
func BenchmarkMillionFaults(b *testing.B) {
	for _, isMixed := range []bool{true, false} {
		for seed := range uint64(5) {
			shape := larkspur(*firstSeed + seed)
			shape.Mixed = isMixed
			b.Run(fmt.Sprintf("mixed=%v/seed=%d", isMixed, shape.Seed), func(b *testing.B) {
				g := utility(b, shape)
				v := search(b, g, planned(b, g, planner.Leases), map[bool]int{true: 1_000_000, false: 200_000}[isMixed])
				require.Empty(b, v.Findings)
				for _, finding := range v.Unproven {
					b.Log("left out of the proof:", finding)
				}
				b.ReportMetric(float64(v.Faults), "faults")
				b.ReportMetric(float64(v.InModes), "in-modes")
				b.ReportMetric(float64(v.Services), "behind-services")
				b.ReportMetric(float64(v.Combinations), "combinations")
				b.ReportMetric(1e3*v.LeastMarginS, "least-margin-ms")
			})
		}
	}
}

func larkspur(seed uint64) generate.Shape {
	return generate.Shape{Feeders: 120, Relays: 4800, Sites: 1300, Seed: seed}
}
