package bounds_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// weakState draws a state of the weakest source in which a post is live: any load, any sites, and perhaps a relay below it open.
func weakState(random *rand.Rand, part *grid.Part, transfer int, post *bounds.Post) fault.State {
	g := part.Grid
	state := fault.State{
		Load: max(g.Limits.MinLoad, min(1, 1.5*random.Float64())), SourcePU: g.Limits.MinSourcePU, Outage: true,
		Transfers: []int{transfer}, Sites: make([]fault.SiteState, len(g.Sites)),
	}
	on := 1.5 * random.Float64()
	for _, site := range part.Sites {
		state.Sites[site] = fault.SiteState{Connected: random.Float64() < on, Output: 1}
		if g.Sites[site].Kind == grid.Battery && random.IntN(2) == 0 {
			state.Sites[site].Output = -1
		}
	}
	if i := random.IntN(len(post.Children) + 1); i < len(post.Children) {
		state.Tripped = []int{part.Relays[post.Children[i].Unit.Relay()]}
	}
	return state
}

func TestCloseBoundsAreHigherAndStillBelowTheTrueCurrents(t *testing.T) {
	sweeptest.Long(t)
	g, err := generate.Utility(generate.Shape{Mixed: true, Feeders: 8, Relays: 200, Sites: 90, Seed: 1, Machines: new(0.4)})
	require.NoError(t, err)
	random, leastRatio, mostGain := rand.New(rand.NewPCG(1, 1)), math.Inf(1), 0.0
	for _, part := range g.Parts() {
		solver := fault.NewNetwork(part).NewSolver()
		for _, transfer := range part.Transfers {
			scope := bounds.Scope{Transfer: transfer, Feeders: []int{g.Transfers[transfer].To}, MayRest: func(int) bool { return false }}
			usual, err := bounds.NewChain(part, scope)
			require.NoError(t, err)
			scope.Closely = true
			chain, err := bounds.NewChain(part, scope)
			require.NoError(t, err)
			for i, post := range chain.Posts {
				if !chain.Relay(post.Unit).Spec().Directional {
					continue
				}
				mostGain = max(mostGain, leastGroundA(post)/leastGroundA(usual.Posts[i]))
				for range 40 {
					solver.Set(weakState(random, part, transfer, post))
					for _, weak := range post.Spans[post].Cover.Weakest {
						c := solver.Solve(weak.Fault).Relay(part.Relays[post.Unit.Relay()])
						leastRatio = min(leastRatio, max(c.Phase, c.ReversePhase)/max(1, weak.Amps[study.Phase]))
						if weak.Fault.Type.Grounded() {
							leastRatio = min(leastRatio, max(c.Ground, c.ReverseGround)/weak.Amps[study.Ground])
						}
					}
				}
			}
		}
	}
	require.GreaterOrEqual(t, leastRatio, 1.0)
	require.Less(t, leastRatio, 1.15, "the states are too mild to test the bound")
	require.Greater(t, mostGain, 1.1)
	t.Log(leastRatio, mostGain)
}

func leastGroundA(post *bounds.Post) float64 {
	least := math.Inf(1)
	for _, weak := range post.Spans[post].Cover.Weakest {
		if weak.Fault.Type.Grounded() {
			least = min(least, weak.Amps[study.Ground])
		}
	}
	return least
}
