package fault

import (
	"github.com/epochrelay/epochrelay/internal/physics/grid"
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

// gains keeps the pieces of Gain, which is asked of every site for many faults at one place.
type gains struct {
	// relay is the one that perVolt is for, in the solver's present fault, or grid.None.
	relay int
	// perVolt[phase] is what that relay's currents gain from one more volt at the fault's place.
	perVolt [3][3]complex128
	sites   []siteGain
}

// siteGain is what one amp from a site gives with no fault: amps at a relay, and volts at a place.
type siteGain struct {
	known       bool
	relay       int
	rows        [2][3]int32
	share       [2]float64
	amps, volts [3]complex128
}

// Gain is what one amp from a site adds to a relay's forward currents.
func (l *Linear) Gain(relay, site int) [3]complex128 {
	s, p := l.base.solver, l.base.point
	local := grid.Local(s.part.Sites, site)
	kept := &s.gains.sites[local]
	if !kept.known || kept.relay != relay {
		alone := Result{solver: s, unfaulted: s.siteResponse(local)}
		kept.known, kept.relay, kept.amps = true, relay, alone.into(s.seat(relay))
	}
	if p == nil {
		return kept.amps
	}
	if kept.rows != p.rows || kept.share != p.share {
		kept.rows, kept.share, kept.volts = p.rows, p.share, p.voltages(s.siteResponse(local))
	}
	if s.gains.relay != relay {
		for phase := range s.gains.perVolt {
			unit := Result{solver: s, point: p, unfaulted: s.rowResponse(s.ground), Fault: [3]complex128{p.y[0][phase], p.y[1][phase], p.y[2][phase]}}
			s.gains.relay, s.gains.perVolt[phase] = relay, unit.into(s.seat(relay))
		}
	}
	amps, per, v := kept.amps, &s.gains.perVolt, &kept.volts
	for i := range amps {
		amps[i] += per[0][i]*v[0] + per[1][i]*v[1] + per[2][i]*v[2]
	}
	return amps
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
