package modes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// On the IEEE 8500-node feeder, normal was proven with at least 440 A at this relay, and a mode's coarser bound is 434 A. A time
// that is not finite cannot be written into a plan.
func TestNormalsTimeIsWithinItsLimitWhereAModesBoundMissesItsPickup(t *testing.T) {
	g := &grid.Grid{Limits: grid.DefaultLimits(), Relays: []grid.Relay{{}}}
	post, weakest := &bounds.Post{}, study.Weak{Fault: fault.Fault{Type: fault.CG}, Amps: [2]float64{678, 434}}
	post.Spans = map[*bounds.Post]*bounds.Span{post: {Cover: &study.Duty{Weakest: []study.Weak{weakest}}}}
	normal := &Group{Settings: protection.Settings{Ground: protection.Element{Curve: protection.Definite, PickupA: 436.56, TMS: 1}}}
	w := &world{Chain: &bounds.Chain{Study: &study.Study{Part: &grid.Part{Grid: g, Relays: []int{0}}}}, normal: []*Group{normal}}
	require.InDelta(t, g.Limits.PrimaryS, w.normalS(post), 0)
}
