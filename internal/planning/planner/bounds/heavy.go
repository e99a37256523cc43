package bounds

import (
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
)

// heavyShare is the share of its head's load from which a relay's weakest faults are worth solving closely.
const heavyShare = 0.1

// withMachines marks the feeders with a machine, whose infeed leaves their relays little to spare.
func (t *topology) withMachines() []bool {
	marked := make([]bool, len(t.tree.Sections))
	for s, section := range t.tree.Sections {
		marked[s] = t.concerns(s) && (marked[section.Parent] || slices.ContainsFunc(t.sections[s].sites, func(i int) bool { return t.site(i).Rotating() }))
	}
	return marked
}

// weigh marks the wanted relays that carry much load. That load takes up to half of a ground fault's residual, and as
// much of what the sites do to it, so their blinding is solved at peak as well as at no load. And with none of it
// ahead of such a relay, only the load behind sags its voltage.
func (t *topology) weigh(wanted []bool) {
	headA := make([]float64, len(wanted))
	for s, section := range t.tree.Sections {
		if !wanted[s] {
			continue
		}
		sub := &t.sections[s]
		headA[s] = max(headA[section.Parent], sub.load.largest())
		if sub.heavy = t.directional(s) && sub.load.largest() > heavyShare*headA[s]; sub.heavy {
			sub.weakSag = t.sagBehind(s, false, t.g.Limits.MaxLoad)
		}
	}
	t.set(nil)
}

// sagBehind is the factor that a share of peak load puts on a relay's voltage while its line is open. It unsets the weak solvers.
func (t *topology) sagBehind(section int, strong bool, load float64) float64 {
	line := t.relay(section).Line
	feeding := t.g.Lines[line].From
	if t.wiring.Feed(feeding).Line == line {
		feeding = t.g.Lines[line].To
	}
	volts := func(solver *fault.Solver, load float64) phases {
		state := t.conditions(strong, load, nil)
		state.Opened = []int{line}
		solver.Set(state)
		return solver.LinearFlow().Silent().Voltage(feeding)
	}
	return sag(volts(t.weak, 0), volts(t.weakLoaded, load))
}

// leastOfPair bounds the larger current of a fault between two phases by a weighted mean. What a site takes from one it partly
// adds to the other, so the mean loses less than either can. It is 0 unless both stay forward.
func (t *topology) leastOfPair(section int, kind fault.Type, linear *fault.Linear, gains [][3]complex128, sag float64) float64 {
	sign, injectors := complex(1, 0), t.injectors(section)
	if t.tree.Sections[section].Reversed {
		sign = -1
	}
	amps := t.onward(section, linear)
	// least is what the sites can leave of the phases' parts along some directions, added up.
	least := func(along phases) float64 {
		project := func(z phases) complex128 {
			return z[0]*cmplx.Conj(along[0]) + z[1]*cmplx.Conj(along[1]) + z[2]*cmplx.Conj(along[2])
		}
		left, against := real(project(amps))*sag/guard, newCone(-sign, 0)
		against.sagged = true
		for _, i := range injectors {
			left -= t.push(i, project(gains[i]), against) * t.infeeds[i].amps
		}
		return left
	}
	var faulted []int
	for phase, volts := range linear.Phasors(t.tree.Sections[section].Relay).Prefault {
		if !kind.Joins(phase) {
			continue
		}
		var forward phases
		if forward[phase] = direction(volts * (1 - 1i)); least(forward) <= 0 {
			return 0
		}
		faulted = append(faulted, phase)
	}
	var most float64
	for _, share := range [...]float64{0.25, 0.5, 0.75} {
		var mean phases
		mean[faulted[0]], mean[faulted[1]] = scaled(direction(amps[faulted[0]]), share), scaled(direction(amps[faulted[1]]), 1-share)
		most = max(most, least(mean))
	}
	return most
}
