package bounds

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// foreign is the residual current that a relay carries for sites, and for the straying of profiles, that are not below it.
// They move the star point, and every path to ground below the relay takes a share: banks, machines, capacitors and loads in wye.
// That share is largest with the weakest source, and grows as other such paths are lost.
type foreign struct{ sitesA, strayA float64 }

func (f *foreign) widen(other foreign) {
	f.sitesA, f.strayA = max(f.sitesA, other.sitesA), max(f.strayA, other.strayA)
}

// phaseA is what it adds to each phase.
func (f foreign) phaseA() float64 { return (f.sitesA + guard*f.strayA) / 3 }

// measureForeign solves each relay's share in every state of the machines and banks round it.
func (t *topology) measureForeign() {
	for s, section := range t.tree.Sections {
		if section.Relay == grid.None || !t.meetsForeign(s) {
			continue
		}
		sub, grounded := &t.sections[s], t.groundedBelow(s)
		t.withEachMachineSet(s, func() {
			sub.foreign.widen(t.foreignTo(s, grid.None, 1))
			sub.coldForeign.widen(t.foreignTo(s, grid.None, t.g.Limits.ColdLoad))
			if grounded && len(t.lost.banks) > 0 {
				rise := t.g.Limits.MaxSourcePU / t.g.Limits.MinSourcePU
				idle, peak := t.onward(s, t.weak.LinearFlow()), t.onward(s, t.weakLoaded.LinearFlow())
				sub.unshared = append(sub.unshared, span{scaled(idle.residual(), rise), scaled(peak.residual(), rise)})
			}
		})
	}
	if len(t.batches) > 0 {
		t.runQueued()
		t.set(nil)
	}
}

// meetsForeign says whether such a current can be more than the guard allows for.
func (t *topology) meetsForeign(section int) bool {
	return !t.balanced && (t.profiles != nil || t.groundedBelow(section) ||
		slices.ContainsFunc(t.Part.Sites, func(i int) bool { return t.g.Sites[i].Leg != nil }))
}

// foreignTo is a relay's share in the solvers' state, from no load to some times the peak. It is less that of a primary, if one is given.
func (t *topology) foreignTo(section, primary int, times float64) (f foreign) {
	if !t.meetsForeign(section) {
		return f
	}
	solvers := [...]*fault.Solver{t.weak, t.weakLoaded}
	var gains [2][]complex128
	for i, solver := range solvers {
		gains[i] = make([]complex128, len(t.Part.Sites))
		t.addGainsFromElsewhere(gains[i], section, solver.LinearFlow(), 1)
		if primary != grid.None {
			t.addGainsFromElsewhere(gains[i], primary, solver.LinearFlow(), -1)
		}
	}
	for site, idle := range gains[0] {
		gains[1][site] = idle + scaled(gains[1][site]-idle, times)
	}
	f.sitesA = max(t.togetherA(gains[0]), t.togetherA(gains[1]))

	// Loads that branch off before a relay on the way give at most the share of a faint ground fault just before that.
	from := section
	if primary != grid.None {
		from = primary
	}
	for s := from; t.profiles != nil && t.tree.Sections[s].Relay != grid.None; s = t.tree.Sections[s].Parent {
		var share span
		for i, solver := range solvers {
			if t.below(section, s) {
				share[i] = t.shareOf(section, s, solver)
			}
			if primary != grid.None {
				share[i] -= t.shareOf(primary, s, solver)
			}
		}
		most := max(protection.Magnitude(share[0]), protection.Magnitude(share[0]+scaled(share[1]-share[0], times)))
		f.strayA += most * t.sections[s].asideA
	}
	return f
}

// addGainsFromElsewhere adds what an amp from each site that is not below a relay gives its residual, away from the source.
func (t *topology) addGainsFromElsewhere(gains []complex128, section int, flow *fault.Linear, sign float64) {
	at, busbar := &t.tree.Sections[section], &t.sections[t.root(section)]
	if at.Reversed {
		sign = -sign
	}
	for _, i := range slices.Concat(busbar.inverters, t.running) {
		if !t.hasSite(section, i) {
			gains[i] += scaled(phases(flow.Gain(at.Relay, t.Part.Sites[i])).residual(), sign)
		}
	}
}

// shareOf is how much of a faint ground fault, just before another section's relay, passes a section's.
func (t *topology) shareOf(section, before int, solver *fault.Solver) complex128 {
	bus := t.wiring.Feed(t.wiring.Beyond(t.relay(before).Line)).Parent
	phase := max(0, slices.Index(t.wiring.Feed(bus).Live[:], true))
	idleA := t.onward(section, solver.LinearFlow()).residual()
	probe := solver.LinearBus(bus, fault.AG+fault.Type(phase), faintOhm)
	if drawn := probe.Silent().Fault[phase]; drawn != 0 {
		return (t.onward(section, probe).residual() - idleA) / drawn
	}
	return 0
}
