package bounds

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// coldA bounds what each of a relay's elements sees of a cold start. A feeder is often picked up with its faulted lateral still open.
func (t *topology) coldA(section int) [2]float64 {
	sub, cold := &t.sections[section], t.g.Limits.ColdLoad
	var phaseA float64
	for phase, load := range sub.load {
		phaseA = max(phaseA, protection.Magnitude(scaled(load, cold)-complex(0, sub.reactorsA)), protection.Magnitude(scaled(load, cold)+sub.shunt[phase]))
	}
	chilled := func(s span) float64 { return protection.Magnitude(s[0] + scaled(s[1]-s[0], cold)) }
	residualA := chilled(sub.residual)
	for i := range sub.branches {
		residualA = max(residualA, chilled(sub.residual.minus(sub.branches[i].flow)))
	}
	var returnedA float64
	for _, residual := range slices.Concat(sub.returned, sub.unshared) {
		returnedA = max(returnedA, guard*chilled(residual)/sub.strongSag)
	}
	amps := [2]float64{guard * phaseA / sub.strongSag, guard * residualA / sub.strongSag}
	for kind := 0; kind < len(amps) && sub.solvedColdA != nil; kind++ {
		amps[kind] = min(amps[kind], sub.solvedColdA[kind])
	}
	others := foreign{sub.coldForeign.sitesA, cold * sub.coldForeign.strayA}
	amps[study.Phase] = max(amps[study.Phase], sub.shiftedA[study.Phase]) + others.phaseA()
	amps[study.Ground] = max(amps[study.Ground], returnedA, sub.shiftedA[study.Ground])
	amps[study.Ground] += guard*(t.apartA(sub, amps[study.Ground], cold)+others.strayA) + others.sitesA
	return amps
}

// solveColdStarts solves a cold start for the heavy relays, with each branch open in turn. Their currents grow up to a
// fifth less than the load does: it sags its own voltage, and loads in wye return part of one another's residual.
func (t *topology) solveColdStarts() {
	limits := &t.g.Limits
	if limits.ColdLoad <= 1 {
		return
	}
	cold, openings, listed := limits.MaxLoad*limits.ColdLoad, [][]int{nil}, map[int]bool{}
	var heavy []int
	for s := range t.sections {
		if sub := &t.sections[s]; sub.heavy {
			heavy, sub.solvedColdA = append(heavy, s), &[2]float64{}
			for _, b := range sub.branches {
				if !listed[b.line] {
					listed[b.line], openings = true, append(openings, []int{b.line})
				}
			}
		}
	}
	state := t.conditions(true, cold, nil)
	for _, state.Opened = range openings {
		t.loaded.Set(state)
		for _, s := range heavy {
			amps, most := t.onward(s, t.loaded.LinearFlow()), t.sections[s].solvedColdA
			for _, kind := range study.Kinds() {
				most[kind] = max(most[kind], seen(kind, amps).largest())
			}
		}
	}
	for _, s := range heavy {
		// The load behind the relay need not be there at all.
		rise, most := guard/t.sagBehind(s, true, cold), t.sections[s].solvedColdA
		most[study.Phase], most[study.Ground] = rise*most[study.Phase], rise*most[study.Ground]
	}
	t.set(nil)
}
