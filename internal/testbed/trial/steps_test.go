package trial_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Settings have slack, so a trial of margins could miss a step that is bounded too low.
//
// True steps of current are compared with the proof's bounds on them.
func TestTrueStepsLieWithinTheirBounds(t *testing.T) {
	checked := checkSteps(t, equipped(t, 576), 576) // a grounded machine returns what a line that is not transposed induces
	for seed := range sweptGrids() {
		checked += checkSteps(t, equipped(t, seed), seed)
	}
	for _, seed := range [...]uint64{218, 414, 532} { // each of these needs the guard
		checked += checkSteps(t, crowded(t, seed), seed)
	}
	require.Greater(t, checked, 50*int(sweptGrids()))
}

// checkSteps has some of a grid's sites trip in random faults, and counts the currents that it has compared.
func checkSteps(t *testing.T, g *grid.Grid, seed uint64) (checked int) {
	part, r := g.Parts()[0], rand.New(rand.NewPCG(seed, 4))
	s, err := bounds.Study(part)
	require.NoError(t, err)
	tree, err := part.Tree()
	require.NoError(t, err)
	network := fault.NewNetwork(part)
	with, without := network.NewSolver(), network.NewSolver()
	for range 200 {
		state := fault.State{Load: []float64{g.Limits.MinLoad, g.Limits.MaxLoad}[r.IntN(2)], SourcePU: g.Limits.MinSourcePU, Outage: r.IntN(2) == 0}
		for range g.Sites {
			state.Sites = append(state.Sites, fault.SiteState{Connected: r.IntN(4) > 0, Output: float64(r.IntN(2))})
		}
		with.Set(state)
		state.Sites = slices.Clone(state.Sites)
		clear(state.Sites[r.IntN(2):][:1+r.IntN(len(g.Sites)-1)])
		without.Set(state)
		line := r.IntN(len(g.Lines))
		types := fault.TypesOn(&g.Lines[line])
		if g.Lines[line].Open {
			continue
		}
		f := fault.Fault{Type: types[r.IntN(len(types))], Line: line, At: r.Float64(), Ohm: 40 * r.Float64() * r.Float64() * r.Float64()}
		primary := tree.Sections[tree.OfLine(line)]
		if backup := tree.Sections[primary.Parent].Relay; backup != grid.None {
			before, after := with.Solve(f).Relay(backup), without.Solve(f).Relay(backup)
			amps := [...][2]float64{study.Phase: {before.Phase, after.Phase}, study.Ground: {before.Ground, after.Ground}}
			duty := s.Duties[study.UnitOf(backup, false)][0]
			for _, link := range duty.Links {
				fromA, toA := amps[link.Kind][0], amps[link.Kind][1]
				// No element can pick up on less.
				if link.Primary.Relay() == primary.Relay && min(fromA, toA) > max(20, study.Security*duty.Standing[link.Kind].At[s.Top()]) {
					checked++
					assert.True(t, within(link.Step.Up, fromA, toA) && within(link.Step.Down, toA, fromA), "%s: %+v steps %v from %.0f to %.0f A: %+v", g.Name, f, link.Kind, fromA, toA, link.Step)
				}
			}
		}
	}
	return checked
}

func within(swing grading.Swing, lowerA, higherA float64) bool {
	const roundingA = 1e-6
	return higherA <= (lowerA+swing.Amps)*(1+swing.Share)+roundingA
}
