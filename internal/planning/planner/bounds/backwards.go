package bounds

import (
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// addBackwards raises most to what faults ahead of a relay send through it backwards: the residual of an
// imbalance, what a grounding source returns on a healthy phase, or a weak fault's current that sites turn.
func (t *topology) addBackwards(most *[2]float64, section int, sites *sympathy) {
	factor := guard * t.rise(&t.sections[section])
	var reverse induced
	t.addInduced(&reverse, section)
	most[study.Ground] = max(most[study.Ground], reverse.amps)
	for i, p := range t.placesAhead(section) {
		// One bank stands for all, whose impedances have other angles, and sites behind them turn their currents further.
		const sin15 = 0.26
		ohm, spread := t.impedance(p), sin15*float64(min(i, 1))
		for _, p.Type = range t.typesAt(p) {
			for _, solver := range [...]*fault.Solver{t.strong, t.loaded} {
				solve := func(share float64) (protection.Phasors, phases) {
					p.Ohm = share * ohm
					linear := p.solve(solver)
					return linear.Phasors(t.tree.Sections[section].Relay), t.onward(section, linear)
				}
				turned := func(sees protection.Phasors, onward phases) (amps [3]float64) {
					for phase, z := range relative(onward, sees.Prefault) {
						amps[phase] = guard * sites.backwardsA(z, spread)
						most[study.Phase] = max(most[study.Phase], amps[phase])
					}
					return amps
				}
				var last turning
				next := func(now turning) {
					last.seekEdges(now, func(share float64) [3]float64 { return turned(solve(share)) })
					last = now
				}
				for _, share := range [...]float64{0, 0.3, 1, 2, 3, 4.5, 6.5, 10, 15, 30, 100, 300} {
					sees, onward := solve(share)
					next(turning{share, turned(sees, onward)})
					z := onward.residual() * cmplx.Conj(direction(phases(sees.Prefault).minus(sees.V).residual()))
					if nearlyForward(-z, sites.slackA[study.Ground]) || slices.Contains(t.uneven, p.bus) && !p.Type.Grounded() {
						most[study.Ground] = max(most[study.Ground], factor*protection.Magnitude(onward.residual()))
					}
				}
				const faintest = 3000 // a small export turns only such a fault
				next(turning{faintest, turned(solve(faintest))})
			}
		}
	}
}

// turning is each phase's reverse current, in a fault whose resistance is some share of its place's impedance.
type turning struct {
	share float64
	amps  [3]float64
}

// seekEdges tries resistances ever nearer to that at which sites just suffice to turn a phase, since its reverse current peaks there.
func (low turning) seekEdges(high turning, try func(share float64) [3]float64) {
	const leastA, within = 1, 0.01
	for phase := range low.amps {
		if low.amps[phase] > 0 || high.amps[phase] < leastA {
			continue
		}
		for forward, reverse := low.share, high.share; reverse-forward > within*max(1, forward); {
			if middle := (forward + reverse) / 2; try(middle)[phase] > 0 {
				reverse = middle
			} else {
				forward = middle
			}
		}
	}
}

// placesAhead are just beyond a relay, and beyond the largest bank of three units, and of fewer, that shifts the phases.
// So are the buses beyond unequal taps, which give a fault between phases a residual of any direction.
func (t *topology) placesAhead(section int) []place {
	var largestKVA [2]float64
	var buses [2]int
	for _, index := range t.Part.Transformers {
		bank := &t.g.Transformers[index]
		for _, w := range bank.Windings {
			shifts, size := w.Legs[0].BetweenPhases() != t.g.Primary(bank).Legs[0].BetweenPhases(), min(1, len(w.Legs)/3)
			if shifts && bank.KVA > largestKVA[size] && t.wiring.Feed(w.Bus).Transformer != grid.None && t.below(t.tree.OfBus(w.Bus), section) {
				buses[size], largestKVA[size] = w.Bus, bank.KVA
			}
		}
	}
	places := []place{t.beside(section, true)}
	for size, bus := range buses {
		if largestKVA[size] > 0 {
			places = append(places, place{bus: bus})
		}
	}
	for _, bus := range t.uneven {
		if t.below(t.tree.OfBus(bus), section) {
			places = append(places, place{bus: bus})
		}
	}
	return places
}

// backwardsA is the size of a current once sites have made it reverse, or 0 if they cannot. Spread is the sine of an angle that it may be out by.
func (s *sympathy) backwardsA(z complex128, spread float64) float64 {
	slackA := spread * protection.Magnitude(z)
	z -= complex(max(0, min(s.exportA+s.outputA, math.Sqrt2*inside(z))), 0)
	if left := max(0, inside(z)-slackA); left <= s.otherA+1e-6 {
		return protection.Magnitude(z) + math.Sqrt(max(0, s.otherA*s.otherA-left*left))
	}
	return 0
}
