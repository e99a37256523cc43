package fault

import (
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

const (
	// livePU is the least voltage from the grid or a machine that an inverter can lock on to.
	livePU = 0.1

	// A fault that moves an inverter's voltage by less than this is in another network.
	unmovedPU = 1e-5

	// Iteration stops once no inverter's current would move by this share of its rating.
	tolerance = 1e-6
	maxRounds = 100
)

// control gives an inverter's current at a terminal voltage.
type control func(site int, pu complex128) complex128

// settle iterates until each inverter gives what its control asks at the voltage that results.
// Every step stays within the inverters' limits and satisfies the network's equations.
func (s *Solver) settle(r *Result, ask control) {
	step := 1.0
	for round := range maxRounds {
		var worst, along, moved float64
		for _, i := range s.inverters {
			var change complex128
			if s.locked[i] {
				change = ask(i, r.terminalPU(i)) - r.inverterA[i]
			}
			since := change - s.change[i]
			along += real(since)*real(s.change[i]) + imag(since)*imag(s.change[i])
			moved += squared(since)
			s.change[i] = change
			worst = max(worst, protection.Magnitude(change)/s.siteAt(i).RatedA())
		}
		if worst < tolerance {
			return
		}
		// Behind a bolted fault an inverter makes its own voltage, and full steps would swing
		// for ever. Aitken's rule shortens them.
		if round > 0 && moved > 0 {
			if step *= -along / moved; step <= 0 || step > 1 {
				step = 1
			}
		}
		for _, i := range s.inverters {
			r.inverterA[i] += scale(s.change[i], step)
		}
		s.energise(r)
	}
}

func (s *Solver) siteAt(i int) *grid.Site { return &s.part.Grid.Sites[s.part.Sites[i]] }

// holdPower is the current that keeps an inverter's output at a voltage, as far as its limit
// allows, in phase with a reference.
func (s *Solver) holdPower(i int, pu, reference complex128) complex128 {
	site, output := s.siteAt(i), s.sites[i].Output
	if output == 0 || squared(reference) == 0 { // a battery that charges from too weak a source can collapse its own voltage
		return 0
	}
	multiple := max(-site.LimitPU, min(site.LimitPU, output/protection.Magnitude(pu)))
	return scale(reference, multiple*site.RatedA()/protection.Magnitude(reference))
}

func (s *Solver) beforeFault(i int, pu complex128) complex128 { return s.holdPower(i, pu, pu) }

// inFault keeps to the angle from before the fault, as a phase-locked loop does at first.
// Reactive support is at its limit in any fault, as IEC 60909 has it.
func (s *Solver) inFault(i int, pu complex128) complex128 {
	before := s.flowPU[i]
	if site := s.siteAt(i); site.Support && squared(before) > 0 {
		return scale(-1i*before, site.LimitPU*site.RatedA()/protection.Magnitude(before))
	}
	return s.holdPower(i, pu, before)
}

// ifReached is inFault for an inverter whose voltage the fault moves. Any other goes on as before.
//
// An inverter with `support` gives `limit_pu`, whatever its output, if the fault moves its voltage at all. The current is 90° behind
// its voltage before the fault.
//
//reference:faults Inverters
func (s *Solver) ifReached(i int, pu complex128) complex128 {
	if before := s.flowPU[i]; squared(pu-before) < unmovedPU*unmovedPU {
		return s.holdPower(i, pu, before)
	}
	return s.inFault(i, pu)
}
