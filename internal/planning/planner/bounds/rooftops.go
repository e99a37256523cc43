package bounds

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// spreadOverPhases counts single-phase inverters only on their own phases, in a bound on a phase element's current.
// It takes those that always count at nameplate, so that only their total matters. A machine or a bank below
// the relay would share their current among the phases, and they then all count on each.
//
// Single-phase inverters at nameplate add only to their own phases, unless a machine or a grounding bank lies beyond the same relay.
//
//reference:planning How currents are bounded
func (t *topology) spreadOverPhases(phase *sum, section int, sites []int) {
	// Loads between phases carry a little of one phase's current to the others.
	const coupled, worthSaving = 0.1, 0.8
	single := slices.DeleteFunc(slices.Clone(sites), func(i int) bool { return t.site(i).Leg == nil || t.site(i).Control != grid.Nameplate })
	if len(single) < 2 || t.bankBelow(section) || slices.ContainsFunc(t.sections[section].sites, func(i int) bool { return t.infeeds[i].rotating }) {
		return
	}
	idle, relay := t.strong.LinearFlow(), t.tree.Sections[section].Relay
	var totalA float64
	var byPhase [3]float64
	for _, i := range single {
		amps, gains := phase.sites[i][study.Levels-1], phases(idle.Gain(relay, t.Part.Sites[i]))
		totalA += amps
		for p, gain := range gains {
			byPhase[p] += amps * min(1, coupled+protection.Magnitude(gain)/gains.largest())
		}
	}
	if share := slices.Max(byPhase[:]) / totalA; share < worthSaving {
		for _, i := range single {
			phase.sites[i] = atEveryLevel(share * phase.sites[i][study.Levels-1])
		}
	}
}
