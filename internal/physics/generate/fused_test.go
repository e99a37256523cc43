package generate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Each lateral leaves the trunk through a fuse, which counts among `relays`, and has no spur. Two in three are single-phase. Sites
// are on the trunk only.
func TestEachLateralOfTheFusedUtilityHasALink(t *testing.T) {
	for _, relays := range []int{3, 4, 40, 60} {
		const feeders = 12
		g, err := generate.Utility(generate.Shape{Fused: true, Feeders: feeders, Relays: relays * feeders, Sites: 130, Seed: 1})
		require.NoError(t, err)
		require.NoError(t, g.Validate())
		require.Len(t, g.Relays, relays*feeders)
		require.Equal(t, 4, count(g.Feeders, func(f grid.Feeder) bool { return f.FireRisk }))
		links := map[protection.Link]bool{}
		for _, relay := range g.Relays {
			onTrunk := g.Conductors[g.Lines[relay.Line].Conductor].Name == "336 ACSR"
			require.Equal(t, onTrunk, relay.Fixed == nil, relay.Name)
			if !onTrunk {
				links[protection.LinkOf(&relay.Fixed.Phase)] = true
			}
		}
		if relays >= 40 {
			require.Equal(t, map[protection.Link]bool{"25K": true, "30K": true, "50K": true}, links)
		}
	}
}
