package bounds

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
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
	own.Weakest = append(own.Weakest, t.least(section, faults, false)...)
	if backup != nil {
		backup.Weakest = append(backup.Weakest, t.least(t.tree.Sections[section].Parent, faults, true)...)
	}
}

// weakestFaults finds, for each type, the place in a section at which the source gives the least.
// Two phases to ground give more than the same two alone.
func (t *topology) weakestFaults(section int) (faults []fault.Fault) {
	relay := t.tree.Sections[section].Relay
	var leastA []float64
	for _, line := range t.ownLines(section) {
		for _, kind := range t.typesOn(line) {
			f := fault.Fault{Type: kind, Line: line, Ohm: t.g.Limits.PhaseFaultOhm}
			if kind >= fault.AG {
				f.Ohm = t.g.Limits.GroundFaultOhm
			} else if kind.Grounded() {
				continue
			}
			i := slices.IndexFunc(faults, func(other fault.Fault) bool { return other.Type == kind })
			if i < 0 {
				i, faults, leastA = len(faults), append(faults, f), append(leastA, math.Inf(1))
			}
			for _, f.At = range [...]float64{0, 1} {
				if amps := phases(t.weak.Linear(f).Base(relay)).largest(); amps < leastA[i] {
					faults[i], leastA[i] = f, amps
				}
			}
		}
	}
	return faults
}

// least bounds a relay's currents from below: the weakest source, peak load behind the relay,
// none ahead of it, and every inverter that can blind it at its limit.
func (t *topology) least(section int, faults []fault.Fault, asBackup bool) []study.Weak {
	relay := t.tree.Sections[section].Relay
	weakest := make([]study.Weak, len(faults))
	for i, f := range faults {
		weakest[i] = study.Weak{Fault: f, AsBackup: asBackup, Amps: [2]float64{math.Inf(1), math.Inf(1)}}
	}
	t.eachMachineSet(section, func() {
		for w := range weakest {
			linear := t.weak.Linear(faults[w])
			base, gains := linear.Base(relay), t.gains(linear, relay)
			for _, kind := range study.Kinds() {
				var most float64
				for phase, phasor := range seen(kind, base) {
					amps, against := abs(phasor)*t.sections[section].weakSag/guard, newCone(-phasor, 0)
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
	return weakest
}
