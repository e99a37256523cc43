package planner_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// moved returns a grid with a factor on each load, given its feeder.
func moved(t *testing.T, g *grid.Grid, factor func(feeder int) float64) *grid.Grid {
	next := *g
	next.Loads = slices.Clone(g.Loads)
	for _, part := range g.Parts() {
		tree, err := part.Tree()
		require.NoError(t, err)
		for _, section := range tree.Sections {
			for _, i := range section.Loads {
				by := factor(g.Relays[section.Relay].Feeder)
				next.Loads[i].KW, next.Loads[i].KVAr = by*g.Loads[i].KW, by*g.Loads[i].KVAr
			}
		}
	}
	return &next
}

// keptOn gives the reason for each relay that must be loaded on another grid.
func keptOn(t *testing.T, running *planner.Running, g *grid.Grid) map[string]string {
	var mu sync.Mutex
	reasons := map[string]string{}
	p, err := planner.Keep(running.Plan, g, planner.Options{Explain: func(relay, why string) {
		mu.Lock()
		defer mu.Unlock()
		reasons[relay] = why
	}})
	require.NoError(t, err)
	require.Equal(t, modeNames(running.Plan), modeNames(p))
	require.Len(t, reasons, len(reloaded(running, &planner.Running{Grid: g, Plan: p})))
	return reasons
}

func TestLoadsThatMoveALittleReloadNoRelay(t *testing.T) {
	sweeptest.Long(t)
	for name, g := range map[string]*grid.Grid{"plain": utility(t, generate.Shape{Feeders: 2, Relays: 60, Sites: 20, Seed: 7}), "mixed": withModes(t, 3)} {
		running, draws := plannedWith(t, g, planner.Options{Scheme: planner.Independent}), rand.New(rand.NewPCG(1, 2))
		for _, factor := range []func(int) float64{
			func(int) float64 { return 0.98 }, func(int) float64 { return 1.02 }, func(int) float64 { return 0.98 + 0.04*float64(draws.IntN(2)) },
		} {
			require.Empty(t, keptOn(t, running, moved(t, g, factor)), name)
		}
	}
}

func TestAFeederThatGrowsReloadsOnlyItsOwnRelays(t *testing.T) {
	g := utility(t, generate.Shape{Mixed: true, Feeders: 2, Relays: 14, Sites: 6, Seed: 3, FireRisk: new(1.0)})
	running := plannedWith(t, g, planner.Options{Scheme: planner.Independent})
	reasons := keptOn(t, running, moved(t, g, func(feeder int) float64 { return 1.1 - 0.1*float64(feeder) }))
	require.NotEmpty(t, reasons, "a fast trip has less headroom than that")
	for relay, why := range reasons {
		require.True(t, strings.HasPrefix(relay, "F1."), "%s: %s", relay, why)
	}
	require.Contains(t, reasons["F1.R1"], "group ")
}

func TestAPlanIsKeptOnAGridWithAnotherSiteButNotWithAnotherRelay(t *testing.T) {
	g := withModes(t, 3)
	running, next := plannedWith(t, g, planner.Options{Scheme: planner.Independent}), *g
	roof := g.Sites[slices.IndexFunc(g.Sites, func(site grid.Site) bool { return site.Kind == grid.Solar })]
	roof.Name, roof.KVA = "roof", 2
	next.Sites = append(slices.Clip(g.Sites), roof)
	require.Empty(t, keptOn(t, running, &next))

	next.Relays = slices.Clone(g.Relays)
	next.Relays[1].Name = "other"
	_, err := planner.Keep(running.Plan, &next, planner.Options{})
	require.ErrorContains(t, err, "it has no relay other")
}

// Room for growth never costs a plan, a transfer or a mode. Where it would, a feeder or a restoration gets less, or none on its
// tightest chain of relays.
func TestARestorationWithOneTightChainHasHeadroomOnTheOthers(t *testing.T) {
	sweeptest.Long(t)
	parts := utility(t, generate.Shape{Mixed: true, Feeders: 120, Relays: 4800, Sites: 1300, Seed: 7}).Parts()
	g := parts[slices.IndexFunc(parts, func(part *grid.Part) bool { return slices.Contains(part.Feeders, 105) })].Excerpt()
	running := plannedWith(t, g, planner.Options{Scheme: planner.Independent})
	require.Empty(t, keptOn(t, running, moved(t, g, func(int) float64 { return 1.02 })))
}
