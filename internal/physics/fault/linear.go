package fault

import (
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Linear takes a solution apart for bounds by superposition. Whatever currents the inverters
// give, a relay's currents are exactly Base plus, for each inverter, Gain times its current.
// It is valid until the solver's next call.
type Linear struct {
	base Result
}

// Linear returns the pieces of a fault. It does not iterate.
func (s *Solver) Linear(f Fault) *Linear {
	s.locate(f)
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

// Gain is what one amp from a site adds to a relay's forward currents.
func (l *Linear) Gain(relay, site int) [3]complex128 {
	alone := l.alone(site)
	return alone.into(l.base.solver.seat(relay))
}

// VoltageGain is what one amp from one site adds to another's voltage per unit.
func (l *Linear) VoltageGain(site, from int) complex128 {
	alone := l.alone(from)
	return alone.SiteVoltage(site)
}

// alone is the solution with one amp from a site, and nothing from any other source.
func (l *Linear) alone(site int) Result {
	s := l.base.solver
	r := Result{solver: s, point: l.base.point, unfaulted: s.siteResponse(grid.Local(s.part.Sites, site))}
	r.draw()
	return r
}
