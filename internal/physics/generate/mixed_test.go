package generate_test

import (
	"math/cmplx"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/epochrelay/epochrelay/internal/files/seedtest"
	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

func mixed(s *generate.Shape) { s.Mixed = true }

func count[T any](list []T, holds func(T) bool) (n int) {
	for _, item := range list {
		if holds(item) {
			n++
		}
	}
	return n
}

func TestEveryMixedShapeIsValidAndAtMostFourDeep(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := rapid.IntRange(1, 21).Draw(t, "feeders")
		shape := generate.Shape{
			Mixed: true, Feeders: n, Relays: rapid.IntRange(3*n, 60*n).Draw(t, "relays"),
			Sites: rapid.IntRange(0, 100*n).Draw(t, "sites"), Seed: rapid.Uint64().Draw(t, "seed"),
			Islands: new(rapid.Float64Range(0, 1).Draw(t, "islands")), Machines: new(rapid.Float64Range(0, 1).Draw(t, "machines")),
		}
		g, err := generate.Utility(shape)
		require.NoError(t, err)
		require.NoError(t, g.Validate())
		require.Equal(t, []int{n, shape.Relays, shape.Sites}, []int{len(g.Feeders), len(g.Relays), len(g.Sites)})
		for _, part := range g.Parts() {
			require.LessOrEqual(t, len(part.Sources), 2)
			require.Len(t, part.Services(), len(part.Transformers))
			tree, err := part.Tree()
			require.NoError(t, err)
			require.Zero(t, count(tree.Sections, func(s grid.Section) bool { return s.Depth > 4 }))
		}
	})
}

// 30% of feeders have fire risk. 5% can run whole as an island, on a battery of twice their peak load at the head or the tail. That
// is limited to 1.2 pu, has a grounding bank of 0.6 pu, and stands by while the feeder is on the grid.
func TestTheMixedUtilityHasItsShares(t *testing.T) {
	g := larkspur(t, mixed)
	require.Equal(t, 30, count(g.Feeders, func(f grid.Feeder) bool { return f.Rural }))
	require.Equal(t, 36, count(g.Feeders, func(f grid.Feeder) bool { return f.FireRisk }))
	require.Equal(t, 12, count(g.Sites, func(s grid.Site) bool { return s.Rotating() && s.KVA >= 2000 && s.KVA <= 5000 }))
	require.Equal(t, 6, count(g.Sites, func(s grid.Site) bool { return s.X0PU == 0.6 }))
	require.Len(t, g.Islands, 6)
	require.Len(t, g.Transfers, 84)
	require.Equal(t, 22, count(g.Transfers, func(x grid.Transfer) bool { return g.Feeders[x.From].Substation != g.Feeders[x.To].Substation }))
	require.Equal(t, 42, count(g.Relays, func(r grid.Relay) bool { return g.Lines[r.Line].Open }))
	require.Equal(t, 3*120+42, count(g.Relays, func(r grid.Relay) bool { return r.Spec().Directional }))
	laterals := func(name string) float64 {
		return float64(count(g.Lines, func(l grid.Line) bool { return g.Conductors[l.Conductor].Name == name }))
	}
	require.InDelta(t, 0.5, laterals("4/0 ACSR, one phase")/laterals("4/0 ACSR"), 0.02)
	require.InDelta(t, 10, g.Limits.GroundFaultOhm, 0)
}

// A quarter of the feeders are rural: a 20 km trunk, 3.5 kA at the head, and 2 MW. They come last, on substations of their own.
func TestARuralFeederIsLongWeakAndLight(t *testing.T) {
	g := larkspur(t, mixed)
	for _, part := range g.Parts() {
		rural, largest := g.Feeders[part.Feeders[0]].Rural, protection.Link("25K")
		s := fault.NewNetwork(part).NewSolver()
		s.Set(fault.State{Load: 1, SourcePU: 1})
		for _, load := range part.Loads {
			l := &g.Loads[load]
			require.InDelta(t, 1, cmplx.Abs(s.Flow().Voltage(l.Bus)[l.Legs[0][0]-grid.A])/240, 0.08, "voltage at peak load")
		}
		if rural {
			var kw, km float64
			for _, load := range part.Loads {
				kw += g.Loads[load].KW
			}
			for _, line := range part.Lines {
				if l := &g.Lines[line]; l.Conductor == 0 && !l.Open {
					km += l.LengthKm
				}
			}
			require.InEpsilon(t, 2000*len(part.Feeders), kw, 1e-3)
			require.InEpsilon(t, 20*len(part.Feeders), km, 1e-3)
			require.InEpsilon(t, 3500, cmplx.Abs(s.SolveBus(g.Sources[part.Sources[0]].Bus, fault.ABC, 0).Fault[0]), 0.03)
			largest = "15K"
		}
		most, err := largest.Element()
		require.NoError(t, err)
		require.Zero(t, count(part.Services(), func(s grid.Service) bool { return s.Link.PickupA > most.PickupA }))
	}
}

// Each share is met to the nearest whole feeder, so a small grid may have no island. A scenario's `fire_risk`, `islands` and
// `machines` each replace a share, and change nothing else.
func TestReplacingAShareChangesNothingElse(t *testing.T) {
	usual := larkspur(t, mixed)
	g := larkspur(t, func(s *generate.Shape) { s.Mixed, s.FireRisk, s.Islands = true, new(1.0), new(0.0) })
	require.Equal(t, 120, count(g.Feeders, func(f grid.Feeder) bool { return f.FireRisk }))
	require.Empty(t, g.Islands)
	g.Feeders, g.Islands = usual.Feeders, usual.Islands
	require.Equal(t, usual, g)
}
