package bounds

import (
	"cmp"
	"math"
	"math/cmplx"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// addStarts adds a ride for each motor ahead of a relay, which starts with all the rest at its peak.
//
// Motors. No element trips within `start_s` on peak load plus 1.2 times one motor's start. It does not pick up either, unless that
// leaves no plan.
//
//reference:planning The checks
func (t *topology) addStarts(section int, duty *study.Duty) {
	for _, index := range t.Part.Loads {
		motor := &t.g.Loads[index]
		if motor.StartKVA == 0 || !t.below(t.tree.OfBus(motor.Bus), section) {
			continue
		}
		var startA [2]float64
		t.withEachMachineSet(section, func() {
			drawn := t.starting(section, motor)
			for _, kind := range study.Kinds() {
				startA[kind] = max(startA[kind], seen(kind, drawn).largest())
			}
		})
		t.afterwards(func() {
			phase, ground := t.drawn(section, &t.sections[section], t.directional(section))
			for kind, rest := range [...]*sum{phase, ground} {
				if startA[kind] >= 1 {
					duty.Rides = append(duty.Rides, study.Ride{
						Kind: study.Kind(kind), Cause: "the start of motor " + motor.Name, Sympathetic: true,
						UpToA: study.Security*startA[kind] + rest.most(), Seconds: cmp.Or(motor.StartS, grid.UsualStartS),
					})
				}
			}
		})
	}
}

// starting is what a motor at rest adds to a relay's currents. That is a fault across its leads, through its own impedance.
func (t *topology) starting(section int, motor *grid.Load) phases {
	// A rotor at rest has a power factor from 0.1 to 0.5.
	const leastFactor, mostFactor = 0.1, 0.5
	if !motor.Legs[0][0].IsPhase() && !motor.Legs[0][1].IsPhase() {
		return phases{}
	}
	from, to := min(motor.Legs[0][0], motor.Legs[0][1]), max(motor.Legs[0][0], motor.Legs[0][1])
	p, volts := place{bus: motor.Bus}, phases(t.strong.LinearFlow().Silent().Voltage(motor.Bus))
	ohm := 1000 * motor.LegKV * motor.LegKV * float64(len(motor.Legs)) / motor.StartKVA
	if !from.IsPhase() {
		from = to
	}
	phase := int(from - grid.A)
	across := volts[phase]
	switch between := motor.Legs[0].BetweenPhases(); {
	case len(motor.Legs) > 1:
		if p.Type = fault.AllPhase; between {
			ohm /= 3
		}
	case between:
		p.Type, across = map[grid.Leg]fault.Type{{grid.A, grid.B}: fault.AB, {grid.B, grid.C}: fault.BC, {grid.A, grid.C}: fault.CA}[grid.Leg{from, to}], across-volts[to-grid.A]
	default:
		p.Type = fault.AG + fault.Type(phase)
	}
	bolted := p.solve(t.strong)
	boltedA := bolted.Silent().Fault[phase]
	if boltedA == 0 {
		return phases{}
	}
	behind := across / boltedA
	var share float64
	for _, factor := range [...]float64{leastFactor, mostFactor} {
		share = max(share, cmplx.Abs(behind/(behind+cmplx.Rect(ohm, math.Acos(factor)))))
	}
	drawn := t.onward(section, bolted).minus(t.onward(section, t.strong.LinearFlow()))
	if len(motor.Legs) == 3 { // its star point floats, so it gives no residual
		common := drawn.residual() / 3
		drawn = drawn.minus(phases{common, common, common})
	}
	return phases{scaled(drawn[0], share), scaled(drawn[1], share), scaled(drawn[2], share)}
}
