package modes

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

var islandSeeds = flag.Int("island-seeds", 1, "how many utilities of four islands are searched for currents below their corners'")

// The corners are a sample, so this looks between them: it changes one thing at a time, for as long as the current falls.
//
// The least currents are 0.85 of the least at the extremes of load, sun, charging batteries, and running machines and single-phase
// sites. With a device open or a machine idle, they are 0.95 of that. The battery's own trips are checked at the same extremes. To
// search between them, run `go test ./internal/planning/planner/modes -run NoState -v -island-seeds 60`.
func TestNoStateOfAnIslandGivesLessThanItsCornersAllow(t *testing.T) {
	for seed := range uint64(*islandSeeds) {
		g, err := generate.Utility(generate.Shape{Mixed: true, Feeders: 4, Relays: 160, Sites: 44, Seed: 900 + seed, NoTies: true, Islands: new(1.0), Machines: new(0.5)})
		require.NoError(t, err)
		requireCornersHold(t, g, seed, 2)
	}
}

func islandGrid(t *testing.T, name string) *grid.Grid {
	g, err := grid.ReadFile("testdata/islands/" + name + ".toml")
	require.NoError(t, err)
	return g
}

// Each of these once gave less than was claimed.
func TestTheCornersOfAnUnevenIslandHold(t *testing.T) {
	for _, name := range []string{
		"machines-on-both-sides", "an-idle-machine", "a-device-open", "one-phase-alone",
		"a-turned-residual", "a-device-open-and-one-machine", "large-inverters-on-both-sides", "two-phases-to-ground",
		"inverters-outweigh-the-battery", "a-fault-behind-a-delta", "one-battery-charging", "a-battery-and-one-phase", "a-device-open-and-an-idle-machine",
	} {
		t.Run(name, func(t *testing.T) { requireCornersHold(t, islandGrid(t, name), 1, 24) })
	}
}

func TestAnIslandKeepsItsDutiesAgainstDamage(t *testing.T) {
	g := islandGrid(t, "pump")
	g.Conductors[0].WithstandKA = 0.3
	alone, limited := (&part{Study: &study.Study{Part: g.Parts()[0]}}).islanded(0)
	chain, err := bounds.NewChain(alone, bounds.Scope{Transfer: study.Normal, Feeders: alone.Feeders, MayRest: func(int) bool { return false }})
	require.NoError(t, err)
	newBattery(limited).replaceWeakest(chain)
	post := chain.Posts[0]
	require.True(t, slices.ContainsFunc(post.Spans[post].Cover.Weakest, func(weak study.Weak) bool { return weak.Damage }))
}

// requireCornersHold tries some faults on the lines of each relay in each island.
func requireCornersHold(t *testing.T, g *grid.Grid, seed uint64, tries int) {
	for _, whole := range g.Parts() {
		for _, index := range whole.Islands {
			alone, limited := (&part{Study: &study.Study{Part: whole}}).islanded(index)
			chain, err := bounds.NewChain(alone, bounds.Scope{Transfer: study.Normal, Feeders: alone.Feeders, MayRest: func(int) bool { return false }})
			require.NoError(t, err)
			b, random, worst, where := newBattery(limited), rand.New(rand.NewPCG(seed, 1)), 2.0, ""
			for _, post := range chain.Posts {
				faults := b.faults(post.Lines)
				for range tries {
					f, by := faults[random.IntN(len(faults))], post
					for by.Parent != nil && random.IntN(2) == 0 {
						by = by.Parent
					}
					if share, state := b.descend(random, f, post, by); share < worst {
						worst, where = share, fmt.Sprintf("%s sees less of %v on %s in %+v", chain.Name(by.Unit), f, limited.Grid.Lines[f.Line].Name, state)
					}
				}
			}
			t.Logf("seed %d, %s: %.3f of the least at a corner", seed, g.Islands[index].Name, worst*cornerShare)
			require.GreaterOrEqual(t, worst, 1.0, where)
		}
	}
}

// descend returns the least that a relay was found to see of a fault on a post's lines, as a share of what is claimed.
func (b *battery) descend(random *rand.Rand, f fault.Fault, post, by *bounds.Post) (float64, fault.State) {
	g, solver, kind := b.part.Grid, b.corners[0].NewSolver(), measuredBy(f.Type)
	claimed := b.least(f, []*bounds.Post{by})[0][kind]
	if claimed == 0 {
		return math.Inf(1), fault.State{}
	}
	share := func(state fault.State, f fault.Fault) float64 {
		solver.Set(state)
		return b.seen(solver.Solve(f), by)[kind] / claimed
	}
	onTheWay := map[int]bool{}
	for ; post != nil; post = post.Parent {
		onTheWay[b.part.Relays[post.Unit.Relay()]] = true
	}
	edgy := func(least, most float64) float64 { return least + (most-least)*max(0, min(1, 2*random.Float64()-0.5)) }
	best := b.states[random.IntN(len(b.states))]
	least, reachOhm := share(best, f), f.Ohm
	for range 80 {
		state, tried := best, f
		switch state.Sites = slices.Clone(best.Sites); random.IntN(9) {
		case 0:
			state.Load = edgy(g.Limits.MinLoad, g.Limits.MaxLoad)
		case 1:
			state.SourcePU = edgy(g.Limits.MinSourcePU, g.Limits.MaxSourcePU)
		case 2:
			if relay := b.part.Relays[random.IntN(len(b.part.Relays))]; !onTheWay[relay] {
				state.Tripped = []int{relay}
			}
		case 3:
			tried.Ohm = edgy(0, reachOhm)
		default:
			site := b.part.Sites[random.IntN(len(b.part.Sites))]
			state.Sites[site] = fault.SiteState{Connected: random.IntN(3) > 0, Output: edgy(0, 1)}
			if g.Sites[site].Kind == grid.Battery && random.IntN(2) == 0 {
				state.Sites[site].Output *= -1
			}
		}
		if s := share(state, tried); s < least {
			best, f, least = state, tried, s
		}
	}
	return least, best
}
