package bounds

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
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
	const worthSaving = 0.8
	single := slices.DeleteFunc(slices.Clone(sites), func(i int) bool { return t.site(i).Leg == nil || t.site(i).Control != grid.Nameplate })
	if len(single) < 2 || t.sharesPhases(section) {
		return
	}
	idle := t.strong.LinearFlow()
	var totalA float64
	var byPhase [3]float64
	for _, i := range single {
		amps := phase.sites[i][study.Levels-1]
		totalA += amps
		for p, share := range t.phaseShares(idle, section, i) {
			byPhase[p] += amps * share
		}
	}
	if share := slices.Max(byPhase[:]) / totalA; share < worthSaving {
		for _, i := range single {
			phase.sites[i] = atEveryLevel(share * phase.sites[i][study.Levels-1])
		}
	}
}

// sharesPhases says whether a machine or a bank lies below a relay.
func (t *topology) sharesPhases(section int) bool {
	return t.bankBelow(section) || slices.ContainsFunc(t.sections[section].sites, func(i int) bool { return t.infeeds[i].rotating })
}

// phaseShares is the most of a single-phase site's current that each of a relay's phases carries.
func (t *topology) phaseShares(idle *fault.Linear, section, i int) (shares [3]float64) {
	// Loads between phases carry a little of one phase's current to the others.
	const coupled = 0.1
	gains := phases(idle.Gain(t.tree.Sections[section].Relay, t.Part.Sites[i]))
	for p, gain := range gains {
		shares[p] = min(1, coupled+protection.Magnitude(gain)/max(gains.largest(), 1e-12))
	}
	return shares
}
