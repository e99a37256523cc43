package bounds_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// A bound that is too low is unsafe, and one that is too high pads the fixed setting.
func TestThroughBoundsAreSoundAndClose(t *testing.T) {
	g, err := generate.Utility(generate.Shape{Feeders: 4, Relays: 80, Sites: 44, Seed: 3})
	require.NoError(t, err)
	part := g.Parts()[0]
	s, err := bounds.Study(part)
	require.NoError(t, err)
	solver, widest := fault.NewNetwork(part).NewSolver(), 0.0
	for a, anchor := range s.Anchors {
		state := fault.State{Load: g.Limits.MinLoad, SourcePU: g.Limits.MaxSourcePU, Sites: make([]fault.SiteState, len(g.Sites))}
		for i, level := range anchor.Caps {
			if level > 0 {
				state.Sites[i] = fault.SiteState{Connected: true, Output: float64(study.Bands()[level-1]) / plan.FullOutput}
			}
		}
		solver.Set(state)
		for r, relay := range part.Relays {
			for _, link := range s.Duties[study.UnitOf(r, false)][0].Links {
				if link.Turned {
					continue
				}
				currents := solver.Solve(link.Worst).Relay(relay)
				ratio := link.Through.At[a] / [...]float64{currents.Phase, currents.Ground}[link.Kind]
				require.Greater(t, ratio, 1.0)
				widest = max(widest, ratio)
			}
		}
	}
	require.Less(t, widest, 1.3)
	t.Logf("widest %.3f", widest)
}

func TestATransferBringsPairsAcrossFeedersAndReverseUnits(t *testing.T) {
	g, err := generate.Utility(generate.Shape{Feeders: 2, Relays: 40, Sites: 4, Seed: 7})
	require.NoError(t, err)
	s, err := bounds.Study(g.Parts()[0])
	require.NoError(t, err)
	var across, reverse int
	for u, duties := range s.Duties {
		for _, duty := range duties {
			for _, link := range duty.Links {
				if s.Relay(study.Unit(u)).Feeder != s.Relay(link.Primary).Feeder {
					across++
					require.NotEqual(t, study.Normal, duty.Transfer)
				}
				if link.Primary.Reverse() {
					reverse++
				}
			}
		}
	}
	require.Positive(t, across)
	require.Positive(t, reverse)
}

func TestALoopThroughARelayIsRefused(t *testing.T) {
	g, err := generate.Utility(generate.Shape{Feeders: 2, Relays: 8, Seed: 1})
	require.NoError(t, err)
	g.Lines[g.Transfers[0].Close].Open, g.Transfers = false, []grid.Transfer{}
	_, err = bounds.Study(g.Parts()[0])
	require.ErrorContains(t, err, "must be radial")
}
