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
	unfaulted *field
	inverterA []complex128
	held      []held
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

func (r *Result) taps() []tap {
	if r.point == nil {
		return nil
	}
	return r.point.taps
}

func (r *Result) volts(row int32) complex128 {
	v := r.unfaulted.at(row)
	for _, tap := range r.taps() {
		v -= tap.response.at(row) * scale(r.Fault[tap.phase], tap.share)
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

// Across gives the voltage between two nodes of a bus.
func (r *Result) Across(bus int, leg grid.Leg) complex128 {
	return r.volts(r.solver.row(bus, leg[0])) - r.volts(r.solver.row(bus, leg[1]))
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
	p, lines := r.point, r.solver.lines
	if r.solver.connected[line] == (ends{true, true}) {
		amps = *r.unfaulted.into(lines, line, end)
		for _, tap := range r.taps() {
			perAmp, drawn := tap.response.into(lines, line, end), scale(r.Fault[tap.phase], tap.share)
			amps[0] -= perAmp[0] * drawn
			amps[1] -= perAmp[1] * drawn
			amps[2] -= perAmp[2] * drawn
		}
	}
	if l := lines[line]; p != nil && p.line == line {
		for wire, phase := range l.phase[end][:l.wires] {
			if faulted := l.phase[0][wire]; phase >= 0 && faulted >= 0 {
				amps[phase] += scale(r.Fault[faulted], p.share[end])
			}
		}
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
	return r.outOf(&s.sources[i], s.sourceA[i], 1)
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
		if !node.IsPhase() {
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
	return r.share(r.solver.sources[i].rows, r.solver.sources[i].amps(r.solver.sourceA[i]))
}

// SiteShare is the part of Fault that a site drives.
func (r *Result) SiteShare(site int) [3]complex128 {
	i := grid.Local(r.solver.part.Sites, site)
	return r.share(r.solver.plants[i].rows, r.solver.plants[i].amps(r.solver.machineA[i]+r.inverterA[i]))
}

func (r *Result) share(rows [3]int32, injected [3]complex128) (v [3]complex128) {
	if r.point == nil {
		return v
	}
	for _, tap := range r.point.taps {
		for i, row := range rows {
			v[tap.phase] += scale(tap.response.at(row), tap.share) * injected[i]
		}
	}
	return r.point.currents(v)
}
