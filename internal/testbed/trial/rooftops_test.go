package trial_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// roofed is grown, with single-phase inverters that nothing limits on most of its lines.
func roofed(_ testing.TB, seed uint64) *grid.Grid {
	g := grow("roofed", seed, 1)
	w := &grower{Grid: g, Rand: rand.New(rand.NewPCG(seed, 12))}
	mostKVA, supported := oneOf(w, 30., 100, 250), oneOf(w, 0, 0.5, 1)
	for _, line := range g.Lines {
		at := end{line.To, line.Nodes}
		for range w.IntN(4) {
			leg := w.leg(at)
			g.Sites = append(g.Sites, grid.Site{
				Name: fmt.Sprint("roof", len(g.Sites)), Kind: oneOf(w, grid.Solar, grid.Solar, grid.Solar, grid.Battery), Bus: at.bus, Leg: &leg,
				KVA: w.between(5, mostKVA), KV: w.kv(at) * leg.Share(), Control: grid.Nameplate, LimitPU: 1.2, Support: w.chance(supported),
			})
		}
	}
	return g
}

// `roofed` has single-phase inverters on most lines.
func TestFeedersWithRooftopSolarHoldOnTheTrueGrid(t *testing.T) {
	count := sweeptest.Size[uint64](40, 10)
	require.Greater(t, searchFamily(t, roofed, 0, count, 1000), int(count)/5)
}
