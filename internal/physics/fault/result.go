package fault

import (
	"math/cmplx"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Result is a solved network. It works out each figure when asked.
type Result struct {
	// Fault is the current from each phase into the fault.
	Fault [3]complex128

	solver *Solver
	// unfaulted is what the voltages would be with the same injections and no fault.
	unfaulted []complex128
	inverterA []complex128
	// point is nil if there is no fault.
	point  *point
	before *Result
}

// draw finds the fault's currents from the unfaulted voltages.
func (r *Result) draw() {
	if r.point != nil {
		r.Fault = r.point.currents(r.point.voltages(r.unfaulted))
	}
}

func (r *Result) volts(row int32) complex128 {
	v := r.unfaulted[row]
	for phase, amps := range &r.Fault {
		if amps != 0 {
			v -= r.point.transfer(row, phase) * amps
		}
	}
	return v
}

// Voltage gives a bus's voltages.
func (r *Result) Voltage(bus int) (v [3]complex128) {
	for phase, row := range r.solver.phaseRows(bus) {
		v[phase] = r.volts(row)
	}
	return v
}

// terminalPU is a site's positive-sequence voltage, or that across its leg.
func (r *Result) terminalPU(site int) complex128 {
	in := &r.solver.plants[site]
	var sum complex128
	for i, row := range in.rows {
		sum += cmplx.Conj(in.pattern[i]) * r.volts(row)
	}
	return scale(sum, in.perVolt)
}

// SiteVoltage is a site's positive-sequence voltage per unit, or that across its leg.
func (r *Result) SiteVoltage(site int) complex128 {
	return r.terminalPU(grid.Local(r.solver.part.Sites, site))
}

// Line gives the currents into a line at its From end.
func (r *Result) Line(line int) [3]complex128 {
	return r.into(grid.Local(r.solver.part.Lines, line), 0)
}

// LineAtTo gives the currents into a line at its To end.
func (r *Result) LineAtTo(line int) [3]complex128 {
	return r.into(grid.Local(r.solver.part.Lines, line), 1)
}

func (r *Result) into(line, end int) (amps [3]complex128) {
	if line < 0 {
		return amps
	}
	l := &r.solver.lines[line]
	var near, drop [maxWires]complex128
	if r.solver.connected[line] == (ends{true, true}) {
		for wire := range l.wires {
			near[wire] = r.volts(l.rows[end][wire])
			drop[wire] = near[wire] - r.volts(l.rows[1-end][wire])
		}
	}
	for wire, phase := range l.phase[end][:l.wires] {
		if phase < 0 {
			continue
		}
		var sum complex128
		for other := range l.wires {
			sum += l.y[wire][other]*drop[other] + l.charging[wire][other]*near[other]
		}
		if faulted := l.phase[0][wire]; r.point != nil && r.point.line == line && faulted >= 0 {
			sum += scale(r.Fault[faulted], r.point.share[end])
		}
		amps[phase] += sum
	}
	return amps
}

// Phasors gives what a relay measures.
func (r *Result) Phasors(relay int) protection.Phasors {
	bus, _ := r.solver.part.Grid.Ends(relay)
	return protection.Phasors{I: r.into(r.solver.seat(relay)), V: r.Voltage(bus), Prefault: r.before.Voltage(bus)}
}

// Relay gives what each of a relay's elements sees.
func (r *Result) Relay(relay int) protection.Currents { return r.Phasors(relay).Currents() }

// Source gives the currents out of a source.
func (r *Result) Source(source int) [3]complex128 {
	s := r.solver
	i := grid.Local(s.part.Sources, source)
	return r.outOf(&s.sources[i], s.sourceA[i], s.strength(i))
}

// Site gives the currents out of a site.
func (r *Result) Site(site int) [3]complex128 {
	s := r.solver
	i := grid.Local(s.part.Sites, site)
	if s.machines[i] {
		return r.outOf(&s.plants[i], s.machineA[i], 1)
	}
	return r.outOf(&s.plants[i], r.inverterA[i], 0)
}

func (r *Result) outOf(in *injector, injected complex128, strength float64) (amps [3]complex128) {
	for i, node := range in.nodes {
		if node == grid.Ground || node == grid.Neutral {
			continue
		}
		amps[node-grid.A] = in.pattern[i] * injected
		for j, row := range in.rows {
			amps[node-grid.A] -= scale(in.y[i][j]*r.volts(row), strength)
		}
	}
	return amps
}

// SourceShare is the part of Fault that a source drives. The shares of all sources and sites add up to Fault.
func (r *Result) SourceShare(source int) [3]complex128 {
	i := grid.Local(r.solver.part.Sources, source)
	return r.share(&r.solver.sources[i], r.solver.sourceA[i])
}

// SiteShare is the part of Fault that a site drives.
func (r *Result) SiteShare(site int) [3]complex128 {
	i := grid.Local(r.solver.part.Sites, site)
	return r.share(&r.solver.plants[i], r.solver.machineA[i]+r.inverterA[i])
}

func (r *Result) share(in *injector, injected complex128) (v [3]complex128) {
	if r.point == nil {
		return v
	}
	for phase := range v {
		for i, row := range in.rows {
			v[phase] += r.point.transfer(row, phase) * in.pattern[i] * injected
		}
	}
	return r.point.currents(v)
}
