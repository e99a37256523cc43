package planner_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// changing gives a running grid with its plan, and the grid after a change.
func changing(t *testing.T, name string, change func(*grid.Grid)) (planner.Running, *grid.Grid) {
	var grids [2]*grid.Grid
	for i := range grids {
		var err error
		grids[i], err = grid.ReadFile("testdata/loading/" + name + ".toml")
		require.NoError(t, err)
	}
	p, err := planner.Plan(grids[0], planner.Options{})
	require.NoError(t, err)
	change(grids[1])
	return planner.Running{Grid: grids[0], Plan: p}, grids[1]
}

func TestAnAmendmentProvesARelayAsItWillBehave(t *testing.T) {
	amendedBy := func(change func(*grid.Grid)) *plan.Relay {
		running, after := changing(t, "flat", change)
		p, route, err := planner.Amend(running, after, planner.Options{})
		require.NoError(t, err)
		require.Contains(t, slices.Concat(route.Waves...), planner.Place{Relay: 1})
		return &p.Zones[0].Relays[1]
	}
	swapped := amendedBy(func(g *grid.Grid) { g.Relays[1].Type = g.TypeNamed("new") })
	require.InDelta(t, 40, swapped.Ladder[0].Phase.FlatAt, 0)
	for _, openS := range [][]float64{{2}, {2, 5, 10}} {
		require.Equal(t, len(openS)+1, amendedBy(func(g *grid.Grid) { g.Relays[1].OpenS = openS }).Ladder[0].Shots())
	}
}

func TestADiskIsLoadedBeforeARelayThatGainsShots(t *testing.T) {
	running, after := changing(t, "disk", func(g *grid.Grid) { g.Relays[2].OpenS = []float64{1, 2, 5} })
	p, amendment, err := planner.Amend(running, after, planner.Options{})
	require.NoError(t, err)
	rollout, err := planner.Changeover(running.Grid, running.Plan, p)
	require.NoError(t, err)
	for _, route := range []planner.Route{amendment, rollout} {
		wave := func(relay int) int {
			return slices.IndexFunc(route.Waves, func(wave []planner.Place) bool { return slices.Contains(wave, planner.Place{Relay: relay}) })
		}
		require.GreaterOrEqual(t, wave(0), 0)
		require.Less(t, wave(0), wave(2))
	}
}

func TestABackupIsLoadedBeforeARelayWithASlowerBreaker(t *testing.T) {
	running, after := changing(t, "disk", func(g *grid.Grid) { g.Relays[3].BreakerS, g.Relays[3].CTRatio = 0.17, 120 })
	p, route, err := planner.Amend(running, after, planner.Options{})
	require.NoError(t, err)
	require.Equal(t, []planner.Place{{Relay: 3}}, route.Waves[len(route.Waves)-1])
	route, err = running.ChangeoverTo(&planner.Running{Grid: after, Plan: p})
	require.NoError(t, err)
	require.Equal(t, []planner.Place{{Relay: 3}}, route.Waves[len(route.Waves)-1])
}

// requireSafeOnceLoaded proves an amendment's defaults with its own relays, on the network that still runs.
func requireSafeOnceLoaded(t *testing.T, before, after *grid.Grid) {
	from, err := planner.Plan(before, planner.Options{})
	require.NoError(t, err)
	to, _, err := planner.Amend(planner.Running{Grid: before, Plan: from}, after, planner.Options{})
	require.NoError(t, err)
	loaded := *before
	loaded.Relays = after.Relays
	_, err = verifyLadders(&loaded, func(*study.Study) (ladders []study.Ladder, _ error) {
		for _, r := range to.Zones[0].Relays {
			ladders = append(ladders, study.Ladder{{Settings: r.Ladder[r.Default()-1], Anchor: study.Unstated}})
		}
		return ladders, nil
	}, nil)

	require.NoError(t, err, "unsafe once loaded")
}

func TestNewShotsAreProvenOnTheRunningNetwork(t *testing.T) {
	running, after := changing(t, "three", func(g *grid.Grid) { g.Relays[2].OpenS, g.Sources[0].X1Ohm = []float64{1, 2, 5}, 1.44 })
	requireSafeOnceLoaded(t, running.Grid, after)
}

func TestALossOfDirectionIsProvenOnTheRunningNetwork(t *testing.T) {
	running, after := changing(t, "flat", func(g *grid.Grid) { g.Relays[2].NonDirectional = true })
	for g, kva := range map[*grid.Grid]float64{running.Grid: 2500, after: 300} {
		g.Relays[0].Type, g.Relays[1].Type, g.Relays[2].Type = nil, nil, nil
		g.Sites = []grid.Site{{Name: "mill", Kind: grid.Machine, Bus: 3, KVA: kva, KV: 12.47, Control: grid.Nameplate, XPU: 0.2}}
	}
	requireSafeOnceLoaded(t, running.Grid, after)
}

func TestASlowBreakerCanBeReplaced(t *testing.T) {
	running, after := changing(t, "disk", func(*grid.Grid) {})
	running.Grid.Relays[3].BreakerS = 0.15
	var err error
	running.Plan, err = planner.Plan(running.Grid, planner.Options{})
	require.NoError(t, err)
	p, err := planner.Plan(after, planner.Options{After: &running})
	require.NoError(t, err)
	_, err = running.ChangeoverTo(&planner.Running{Grid: after, Plan: p})
	require.NoError(t, err)
}

var upgrades = flag.Uint64("upgrades", 12, "how many random upgrades of relays to try")

// refit gives some relays another type, direction, reclosing or breaker.
func refit(g *grid.Grid, rng *rand.Rand) {
	for i := range g.Relays {
		switch relay := &g.Relays[i]; rng.IntN(8) {
		case 0:
			relay.OpenS = []float64{1, 2, 5}[:1+rng.IntN(3)]
		case 1:
			relay.BreakerS = 0.15
		case 2:
			relay.NonDirectional = true
		case 3:
			relay.Type = g.TypeNamed([]string{"disk", "default"}[rng.IntN(2)])
			relay.Groups = 1
		}
	}
}

func TestEveryStateOfAnUpgradeOfRelaysIsProven(t *testing.T) {
	amended := 0
	for seed := range *upgrades {
		rng := rand.New(rand.NewPCG(seed, 0))
		var grids [2]*grid.Grid
		for i := range grids {
			g, err := grid.ReadFile("testdata/loading/disk.toml")
			require.NoError(t, err)
			g.Lines[2].From = int(seed%2) * 2 // R3 is beyond R2, or on the busbar
			g.Sources[0].X1Ohm *= 1 + 0.5*rng.Float64()
			g.Sites = []grid.Site{{Name: "mill", Kind: grid.Machine, Bus: 2, KVA: 100 + 1500*rng.Float64(), KV: 12.47, Control: grid.Nameplate, XPU: 0.2}}
			refit(g, rng)
			grids[i] = g
		}
		from, err := planner.Plan(grids[0], planner.Options{Scheme: planner.Fixed})
		if err != nil {
			continue
		}
		to, route, err := planner.Amend(planner.Running{Grid: grids[0], Plan: from}, grids[1], planner.Options{Scheme: planner.Fixed})
		if err != nil {
			_, afresh := planner.Plan(grids[1], planner.Options{Scheme: planner.Fixed})
			t.Logf("seed %d, which has a plan afresh: %t: %.300v", seed, afresh == nil, err)
			continue
		}
		amended++
		var done uint
		for _, wave := range route.Waves {
			var members uint
			for _, at := range wave {
				members |= 1 << at.Relay
			}
			for some := members; some > 0; some = (some - 1) & members {
				mixed := *grids[0]
				mixed.Relays = slices.Clone(mixed.Relays)
				var ladders []study.Ladder
				for r, relay := range from.Zones[0].Relays {
					if (done|some)>>r&1 == 1 {
						mixed.Relays[r], relay = grids[1].Relays[r], to.Zones[0].Relays[r]
					}
					ladders = append(ladders, study.Ladder{{Settings: relay.Ladder[relay.Default()-1], Anchor: study.Unstated}})
				}
				_, err := verifyLadders(&mixed, func(*study.Study) ([]study.Ladder, error) { return ladders, nil }, nil)
				require.NoError(t, err, "seed %d, with relays %b loaded", seed, done|some)
			}
			done |= members
		}
	}
	require.Greater(t, amended, int(*upgrades/2))
}

func TestAPlanThatIsMadeAfterAnotherHasASafeOrder(t *testing.T) {
	var grids [2]*grid.Grid
	for i := range grids {
		var err error
		grids[i], err = generate.Utility(generate.Shape{Mixed: true, Feeders: 1, Relays: 7, Sites: 2, Seed: 2112, FireRisk: new(0.0), Islands: new(0.0)})
		require.NoError(t, err)
	}
	for i := range grids[1].Loads {
		grids[1].Loads[i].KW *= 0.6
	}
	from, err := planner.Plan(grids[0], planner.Options{})
	require.NoError(t, err)
	running := planner.Running{Grid: grids[0], Plan: from}
	to, err := planner.Plan(grids[1], planner.Options{After: &running})
	require.NoError(t, err)
	_, err = running.ChangeoverTo(&planner.Running{Grid: grids[1], Plan: to})
	require.NoError(t, err)
}
