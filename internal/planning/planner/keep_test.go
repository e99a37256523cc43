package planner_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/figures"
)

func plannedWith(t *testing.T, g *grid.Grid, options planner.Options) *planner.Running {
	p, err := planner.Plan(g, options)
	require.NoError(t, err)
	if options.After != nil {
		_, err = options.After.ChangeoverTo(&planner.Running{Grid: g, Plan: p})
		require.NoError(t, err)
	}
	return &planner.Running{Grid: g, Plan: p}
}

// reloaded names the relays in which two plans enter different values.
func reloaded(from, to *planner.Running) (names []string) {
	was, is := from.Loadings(), to.Loadings()
	for _, name := range slices.Sorted(maps.Keys(is)) {
		if was[name] != is[name] {
			names = append(names, name)
		}
	}
	return names
}

func modeNames(p *plan.Plan) (names []string) {
	for _, zone := range p.Zones {
		for _, mode := range zone.Modes {
			names = append(names, zone.Name+" "+mode.Name)
		}
	}
	return slices.Sorted(slices.Values(names))
}

func withModes(t *testing.T, seed uint64) *grid.Grid {
	return utility(t, generate.Shape{Mixed: true, Feeders: 2, Relays: 14, Sites: 6, Seed: seed, FireRisk: new(0.5), Islands: new(0.5)})
}

func TestAnUnchangedGridGetsTheSamePlan(t *testing.T) {
	g := withModes(t, 3)
	for _, options := range []planner.Options{{Scheme: planner.Independent}, {Scheme: planner.Leases, EveryGroup: true}, {Scheme: planner.Modes}} {
		running := plannedWith(t, g, options)
		require.Equal(t, running.Plan, plannedWith(t, g, planner.Options{After: running}).Plan, options.Scheme)
	}
}

// Planning afresh finds no defaults for this feeder that trail the running ones too.
func TestAnUnchangedGridWithNoRoomToSpareGetsTheSamePlan(t *testing.T) {
	sweeptest.Long(t)
	const tight = 5
	parts := utility(t, generate.Shape{Mixed: true, Feeders: 8, Relays: 160, Sites: 40, Seed: 31, Machines: new(0.5)}).Parts()
	g := parts[slices.IndexFunc(parts, func(part *grid.Part) bool { return slices.Contains(part.Feeders, tight) })].Excerpt()
	running := plannedWith(t, g, planner.Options{Scheme: planner.Independent})
	require.Equal(t, running.Plan, plannedWith(t, g, planner.Options{After: running}).Plan)
}

func TestSettingsThatAreStillProvenStay(t *testing.T) {
	sweeptest.Long(t)
	for seed, scheme := range []planner.Scheme{planner.Independent, planner.Leases} {
		g := withModes(t, uint64(seed))
		running, easier := plannedWith(t, g, planner.Options{Scheme: scheme, EveryGroup: true}), new(*g)
		easier.Limits.GroundFaultOhm /= 2
		next := plannedWith(t, easier, planner.Options{After: running})
		require.Empty(t, reloaded(running, next), scheme)
		require.Equal(t, modeNames(running.Plan), modeNames(next.Plan))
		require.Equal(t, figures.Count(running.Plan).OrderedPairs, figures.Count(next.Plan).OrderedPairs)
		require.Equal(t, next.Plan, plannedWith(t, easier, planner.Options{After: next}).Plan, "a plan that planning alone would not give")
		require.NotEmpty(t, reloaded(running, plannedWith(t, easier, planner.Options{After: running, Afresh: true})))
	}
}

func TestMoreLoadOnOneLateralReloadsFewRelaysAndOrdersNoPair(t *testing.T) {
	g := utility(t, generate.Shape{Feeders: 2, Relays: 60, Sites: 20, Seed: 7})
	running, grown := plannedWith(t, g, planner.Options{Scheme: planner.Independent, EveryGroup: true}), *g
	grown.Loads = slices.Clone(g.Loads)
	grown.Loads[len(g.Loads)-1].KW *= 3
	next := plannedWith(t, &grown, planner.Options{After: running})
	require.NotEmpty(t, reloaded(running, next))
	require.Less(t, len(reloaded(running, next)), len(reloaded(running, plannedWith(t, &grown, planner.Options{After: running, Afresh: true}))))
	require.Zero(t, figures.Count(next.Plan).OrderedPairs)
}

func TestAPlanThatIsStillProvenGainsTheModeThatTheGridNowAsksFor(t *testing.T) {
	g := utility(t, generate.Shape{Mixed: true, Feeders: 1, Relays: 12, Sites: 4, Seed: 2, FireRisk: new(0.0), Islands: new(0.0)})
	running, risky := plannedWith(t, g, planner.Options{}), *g
	risky.Feeders = slices.Clone(g.Feeders)
	risky.Feeders[0].FireRisk = true
	require.Contains(t, modeNames(plannedWith(t, &risky, planner.Options{After: running}).Plan), "F1 fast-trip")
}

// With defaults that trail the old ones in the normal topology alone, neither F1.R1 nor F1.R2 can change first under a transfer.
func TestALittleMoreLoadWithholdsNoTransfer(t *testing.T) {
	g := utility(t, generate.Shape{Feeders: 2, Relays: 10, Sites: 6, Seed: 7})
	running, grown := plannedWith(t, g, planner.Options{}), *g
	grown.Limits.MaxLoad *= 1.2
	next := plannedWith(t, &grown, planner.Options{After: running})
	route, err := running.ChangeoverTo(next)
	require.NoError(t, err)
	require.Empty(t, route.Withheld)
	require.True(t, next.Plan.NormalCovers(len(g.Sites)) && next.Plan.NormalCovers(len(g.Sites)+1))
	require.True(t, provenThroughout(g, running.Plan, next.Plan, append(slices.Concat(route.Waves...), planner.Place{})))
}
