package fault

import (
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Linear takes a solution apart for bounds by superposition. Whatever currents the inverters
// give, a relay's currents are exactly Base plus, for each inverter, Gain times its current.
// That fails in an island once its battery is at its limit, which only Solve applies.
// It is valid until the solver's next call.
type Linear struct {
	base Result
}

// Linear returns the pieces of a fault. It does not iterate.
func (s *Solver) Linear(f Fault) *Linear {
	s.locate(f)
	return s.linearPoint()
}

// LinearBus is Linear for a fault on a bus.
func (s *Solver) LinearBus(bus int, t Type, ohm float64) *Linear {
	s.locateBus(bus, t, ohm)
	return s.linearPoint()
}

func (s *Solver) linearPoint() *Linear {
	l := s.LinearFlow()
	l.base.point = &s.point
	l.base.draw()
	return l
}

// LinearFlow returns the pieces of the load flow.
func (s *Solver) LinearFlow() *Linear {
	s.linear.base = s.silent
	return &s.linear
}

// Silent is the whole solution with no current from any inverter.
func (l *Linear) Silent() *Result { return &l.base }

// Base gives a relay's forward currents with no current from any inverter.
func (l *Linear) Base(relay int) [3]complex128 { return l.base.into(l.base.solver.seat(relay)) }

// Phasors gives what a relay measures with no current from any inverter.
func (l *Linear) Phasors(relay int) protection.Phasors { return l.base.Phasors(relay) }

// SiteVoltage is a site's voltage per unit with no current from any inverter.
func (l *Linear) SiteVoltage(site int) complex128 { return l.base.SiteVoltage(site) }
