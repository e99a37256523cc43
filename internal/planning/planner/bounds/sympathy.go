package bounds

import (
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// sympathy is the most that each of a relay's elements sees of faults that are not ahead of it,
// sites' output aside: away from the source, and in any direction.
//
// Neighbours' faults. No element picks up on a fault that is not ahead of it. In a substation with a machine, a capacitor or a
// grounding bank it may, if that allows a much lower pickup, but it then takes 0.3 s longer than `primary_s`.
//
//reference:planning The checks
type sympathy struct {
	onward, any [2]float64
	// fedA is the most onward phase current that is more than load, with the sites' output. A healthy
	// phase carries such a current when a machine or a grounding bank feeds a fault behind the relay.
	fedA float64
	// ledA is the most onward phase current with exports that lead. Sites that may draw add to it.
	ledA    float64
	exports [3]exports

	// Above loadA a current is more than load. Inverters add exportA and machines outputA against its voltage, and others otherA
	// at any angle, of which slackA could turn a reverse current forward.
	loadA, exportA, outputA, otherA float64
	slackA                          [2]float64
}

// addSympathy solves faults at a place. With lasting, it solves only those
// beyond the stated resistances, which nothing need clear. They sag the weakest source the most.
func (t *topology) addSympathy(seen *sympathy, section int, p place, lasting bool) {
	sub, relay := &t.sections[section], t.tree.Sections[section].Relay
	unloaded, loaded, wider := t.strong, t.loaded, guard
	if lasting {
		unloaded, loaded, wider = t.weak, t.weakLoaded, guard*t.g.Limits.MaxSourcePU/t.g.Limits.MinSourcePU
	}
	ohm, factor := t.impedance(p), wider*t.rise(sub)
	blurred := t.lacksPhases(section) && t.blurredA(section) > 0
	note := func(kind study.Kind, amps span, polarising complex128) {
		// Every load lies between the two ends, so most residuals can be seen at once to add nothing.
		mostA := max(protection.Magnitude(amps[0]), protection.Magnitude(amps[1]))
		if kind == study.Ground && factor*(mostA+sub.foreign.strayA) < seen.onward[kind] {
			return
		}
		some := amps.over(&t.g.Limits)
		// Load can outweigh capacitors and turn a residual reverse. It is largest just before it does, which an open device can bring below the least load.
		edge := some[0]
		if from, to := inside(amps[0]*cmplx.Conj(polarising)), inside(amps[1]*cmplx.Conj(polarising)); from*to < 0 {
			edge = amps[0] + scaled(amps[1]-amps[0], from/(from-to))
		}
		for i, z := range [...]complex128{some[0], some[1], some[2], amps[0], edge} {
			// With no load at all the voltage has risen already, and only what is more than load counts.
			size := factor * protection.Magnitude(z)
			if fed := kind == study.Phase && size > seen.loadA; fed {
				size = max(wider*protection.Magnitude(z), seen.loadA+1e-6)
			} else if i == len(some) {
				continue
			}
			if kind == study.Ground {
				size += factor * sub.foreign.strayA
			}
			if seen.any[kind] = max(seen.any[kind], size); size <= seen.onward[kind] {
				continue
			}
			switch z *= cmplx.Conj(direction(polarising)); {
			case !nearlyForward(z, seen.slackA[kind]):
			case kind == study.Phase && size > seen.loadA:
				seen.fedA = max(seen.fedA, size-protection.Magnitude(z)+seen.withExport(z)+seen.otherA)
			default:
				seen.onward[kind] = size
			}
		}
	}
	for _, p.Type = range t.typesAt(p) {
		shares, leastOhm := []float64{0, 0.3, 1, 3}, 0.0
		if t.secondary[p.bus] {
			shares = []float64{0, 1} // only its link limits how long such a fault lasts
		} else if lasting {
			if shares, leastOhm = []float64{0, 2}, t.limitOhm(p.Type); !limiting(p.Type) {
				continue
			}
		}
		for _, share := range shares {
			p.Ohm = leastOhm + share*ohm
			idle, peak := p.solve(unloaded), p.solve(loaded)
			sees, idleA, peakA := peak.Phasors(relay), t.onward(section, idle), t.onward(section, peak)
			for phase := range idleA {
				note(study.Phase, span{idleA[phase], peakA[phase]}, sees.Prefault[phase])
				turn, least := cmplx.Conj(direction(sees.Prefault[phase])), scaled(idleA[phase], wider)
				loads := span{turn * least, turn * (least + scaled(peakA[phase]-idleA[phase], factor))}
				seen.ledA = max(seen.ledA, seen.exports[phase].mostForward(loads, seen.slackA[study.Phase]))
			}
			t.addAbsorbed(seen, section, idle, wider)
			t.addAbsorbed(seen, section, peak, wider)
			// With next to no residual voltage the direction is anyone's guess.
			polarising := phases(sees.Prefault).minus(sees.V).residual()
			if protection.Magnitude(polarising) < 0.02*phases(sees.Prefault).largest() || !p.Type.Grounded() || blurred {
				polarising = 0
			}
			residual := span{idleA.residual(), peakA.residual()}
			hours := t.strayed(sub, peakA.minus(idleA))
			noteHours := func(residual span) {
				for _, hour := range hours {
					note(study.Ground, span{residual[0] + hour[0], residual[1] + hour[1]}, polarising)
				}
			}
			noteHours(residual)
			for i := range sub.branches {
				taken := span{0, sub.branches[i].takes(peak)}
				if idleA.largest() >= negligibleA {
					taken[0] = sub.branches[i].takes(idle)
				}
				noteHours(residual.minus(taken))
			}
		}
	}
}

// addAbsorbed allows for the sites elsewhere that drive current into the machines below a relay, where that is more than lifted allows for.
func (t *topology) addAbsorbed(seen *sympathy, section int, linear *fault.Linear, wider float64) {
	below := func(i int) bool { return t.hasSite(section, i) }
	if !slices.ContainsFunc(t.running, below) {
		return
	}
	at, sign := &t.tree.Sections[section], 1.0
	if at.Reversed {
		sign = -1
	}
	others := slices.DeleteFunc(slices.Clone(t.injectors(section)), below)
	gains, volts := t.gains(linear, at.Relay, others), linear.Phasors(at.Relay).Prefault
	for phase, z := range t.onward(section, linear) {
		amps, along := wider*protection.Magnitude(z), newCone(linear.Base(at.Relay)[phase], 0)
		// They can also turn it forward.
		slackA, inward := seen.slackA[study.Phase], newCone(scaled(volts[phase]*(1-1i), sign), 0)
		for _, i := range others {
			amps += t.push(i, gains[i][phase], along) * t.infeeds[i].amps
			slackA += t.push(i, gains[i][phase], inward) * t.infeeds[i].amps
		}
		seen.any[study.Phase] = max(seen.any[study.Phase], amps/lifted)
		if nearlyForward(z*cmplx.Conj(direction(volts[phase])), slackA) {
			seen.fedA = max(seen.fedA, amps/lifted)
		}
	}
}

// withExport is the most that a forward current can be with export added. More export than takes
// it to the edge of its sector only makes it reverse.
func (s *sympathy) withExport(z complex128) float64 {
	most := protection.Magnitude(z)
	for _, side := range [...]float64{-1, 1} {
		output, export := cmplx.Rect(s.outputA, math.Pi+side*machineSpread), cmplx.Rect(s.exportA, math.Pi+side*followerSpread)
		for _, order := range [...][2]complex128{{output, export}, {export, output}} {
			sum := z
			for _, added := range order {
				if out := imag(added) - real(added); out > 0 {
					room := math.Sqrt2 * (inside(sum) + sin5*protection.Magnitude(z) + s.slackA[study.Phase])
					sum += scaled(added, max(0, min(1, room/out)))
					most = max(most, protection.Magnitude(sum))
				}
			}
		}
	}
	return most
}

const sin5 = 0.087

// inside is how far a current, relative to its polarising voltage, lies within the forward sector.
func inside(z complex128) float64 { return (real(z) - imag(z)) / math.Sqrt2 }

// nearlyForward says whether a current, relative to its polarising voltage, is forward, or within some amps and 5 degrees of it.
func nearlyForward(z complex128, slackA float64) bool {
	return inside(z)+sin5*protection.Magnitude(z)+slackA >= 0
}
