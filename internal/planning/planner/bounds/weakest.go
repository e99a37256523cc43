package bounds

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// ownLines are those that a relay must protect. Lines behind a service transformer have fuses of their own.
func (t *topology) ownLines(section int) []int {
	return slices.DeleteFunc(slices.Clone(t.tree.Sections[section].Lines), func(line int) bool {
		return t.g.Buses[t.g.Lines[line].From].KV != t.kv(section) || len(t.typesOn(line)) == 0
	})
}

// addWeakest gives a section's faults with the least current to its relay and to its backup.
func (t *topology) addWeakest(section int, own, backup *study.Duty) {
	faults := t.weakestFaults(section)
	t.addLeast(section, own, faults, false)
	if backup != nil {
		t.addLeast(t.tree.Sections[section].Parent, backup, faults, true)
	}
}

// weakestFaults finds, for each type, the place in a section at which the source gives the least.
// Two phases to ground give more than the same two alone.
func (t *topology) weakestFaults(section int) (faults []fault.Fault) {
	relay, lines := t.tree.Sections[section].Relay, t.ownLines(section)
	for _, kind := range fault.Types() {
		ohm := t.g.Limits.PhaseFaultOhm
		if kind >= fault.AG {
			ohm = t.g.Limits.GroundFaultOhm
		} else if kind.Grounded() {
			continue
		}
		weakest, leastA := fault.Fault{}, math.Inf(1)
		for _, f := range t.farEnds(lines, kind) {
			f.Ohm = ohm
			if amps := phases(t.weak.Linear(f).Base(relay)).largest(); amps < leastA {
				weakest, leastA = f, amps
			}
		}
		if !math.IsInf(leastA, 1) {
			faults = append(faults, weakest)
		}
	}
	return faults
}

// farEnds lists the places at which the lines that can have a type of fault come to an end.
// If they form a loop, it lists the ends and the middle of each.
func (t *topology) farEnds(lines []int, kind fault.Type) (faults []fault.Fault) {
	lines = slices.DeleteFunc(slices.Clone(lines), func(line int) bool { return !slices.Contains(t.typesOn(line), kind) })
	linesAt := map[int]int{}
	for _, line := range lines {
		linesAt[t.g.Lines[line].From]++
		linesAt[t.g.Lines[line].To]++
	}
	for _, line := range lines {
		for i, bus := range [...]int{t.g.Lines[line].From, grid.None, t.g.Lines[line].To} {
			if linesAt[bus] == 1 || len(lines) >= len(linesAt) {
				faults = append(faults, fault.Fault{Type: kind, Line: line, At: float64(i) / 2})
			}
		}
	}
	return faults
}

// addLeast bounds a relay's currents from below: the weakest source, peak load behind the relay,
// the worse of none and peak ahead of it, any imbalance against it, and every inverter
// that can blind it at its limit.
func (t *topology) addLeast(section int, duty *study.Duty, faults []fault.Fault, asBackup bool) {
	relay := t.tree.Sections[section].Relay
	weakest := make([]study.Weak, len(faults))
	for i, f := range faults {
		weakest[i] = study.Weak{Fault: f, AsBackup: asBackup, Amps: [2]float64{math.Inf(1), math.Inf(1)}}
	}
	sub := &t.sections[section]
	opposedA := [2]float64{study.Ground: t.imbalanceA(sub)}
	t.withEachMachineSet(section, func() {
		for w := range weakest {
			loaded, linear := t.weakLoaded.Linear(faults[w]).Base(relay), t.weak.Linear(faults[w])
			base, gains := linear.Base(relay), t.gains(linear, relay)
			for _, kind := range study.Kinds() {
				var most float64
				for phase, phasor := range seen(kind, base) {
					amps := min(protection.Magnitude(phasor)*sub.weakSag, protection.Magnitude(seen(kind, loaded)[phase]))/guard - opposedA[kind]
					against := newCone(-phasor, 0)
					for _, i := range t.inverters {
						if amps <= most {
							break
						}
						amps -= t.push(i, seen(kind, gains[i])[phase], against) * t.site(i).RatedA() * t.site(i).LimitPU
					}
					most = max(most, amps)
				}
				weakest[w].Amps[kind] = min(weakest[w].Amps[kind], most)
			}
		}
	})
	t.afterwards(func() { duty.Weakest = append(duty.Weakest, weakest...) })
}
