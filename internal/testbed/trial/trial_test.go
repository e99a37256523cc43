package trial_test

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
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

// search spreads faults over every substation.
func search(t testing.TB, g *grid.Grid, p *plan.Plan, faults int) trial.Verdict {
	total := trial.Verdict{LeastMarginS: math.Inf(1)}
	var mu sync.Mutex
	var workers errgroup.Group
	parts := g.Parts()
	for _, part := range parts {
		workers.Go(func() error {
			v, err := trial.New(part, p, 1).Search(faults/len(parts) + 1)
			mu.Lock()
			defer mu.Unlock()
			total.Faults, total.Combinations, total.Broken = total.Faults+v.Faults, total.Combinations+v.Combinations, total.Broken+v.Broken
			total.LeastMarginS, total.Findings = min(total.LeastMarginS, v.LeastMarginS), append(total.Findings, v.Findings...)
			return err
		})
	}
	require.NoError(t, workers.Wait())
	return total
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
			require.Empty(t, v.Findings)
			require.Greater(t, v.Combinations, v.Faults/2)
			require.Less(t, v.LeastMarginS, 0.32, "the settings have room to spare")
		})
	}
}

func TestTheSearchCatchesAWrongTable(t *testing.T) {
	g := utility(t, generate.Shape{Feeders: 2, Relays: 40, Sites: 22, Seed: 1})
	for name, spoil := range map[string]func(*plan.Zone){
		"trails": func(z *plan.Zone) {
			for i := range z.Pairs {
				z.Pairs[i].Ordered = false
			}
		},
		"picks up": func(z *plan.Zone) { z.Relays[0].Ladder[z.Relays[0].Default()-1].Phase.PickupA /= 4 },
	} {
		p := planned(t, g, planner.Leases)
		for _, zone := range p.Zones {
			spoil(zone)
		}
		require.Contains(t, fmt.Sprint(search(t, g, p, 4000).Findings), name)
	}
}

// BenchmarkMillionFaults is run with -benchtime 1x.
func BenchmarkMillionFaults(b *testing.B) {
	for _, seed := range heldOutSeeds {
		b.Run(fmt.Sprint("seed=", seed), func(b *testing.B) {
			g := utility(b, larkspur(seed))
			v := search(b, g, planned(b, g, planner.Leases), 1_000_000/len(heldOutSeeds))
			require.Empty(b, v.Findings)
			b.ReportMetric(float64(v.Faults), "faults")
			b.ReportMetric(float64(v.Combinations), "combinations")
			b.ReportMetric(v.LeastMarginS, "least-margin-s")
		})
	}
}

// heldOutSeeds were first planned once the planner was finished.
var heldOutSeeds = []uint64{101, 102, 103, 104, 105}

func larkspur(seed uint64) generate.Shape {
	return generate.Shape{Feeders: 120, Relays: 4800, Sites: 1300, Seed: seed}
}
