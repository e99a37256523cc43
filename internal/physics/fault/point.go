package fault

import (
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// point is a fault as the network sees it. A current drawn part of the way along a line acts on
// the rest of the network as if shares of it were drawn at the two ends.
type point struct {
	// line is the faulted line among the part's, or -1.
	line int
	// share and rows are indexed by end, and rows then by phase.
	share [2]float64
	rows  [2][3]int32
	// taps are where the fault draws current: one for each phase that it joins, at each end that has a share.
	taps []tap
	// y turns the voltages at the place before the fault into the fault's currents.
	y [3][3]complex128
}

type tap struct {
	phase    int
	share    float64
	response *field
}

func (s *Solver) locate(f Fault) {
	if f.OnBus {
		s.locateBus(f.Bus(s.part.Grid), f.Type, f.Ohm)
		return
	}
	p := s.startPoint()
	if p.line = grid.Local(s.part.Lines, f.Line); p.line < 0 {
		return
	}
	l := s.lines[p.line]
	// inner is the share of the line's impedance that the ends' voltages do not account for.
	var inner float64
	switch s.connected[p.line] {
	case ends{true, true}:
		p.share, inner = [2]float64{1 - f.At, f.At}, f.At*(1-f.At)
	case ends{true, false}:
		p.share, inner = [2]float64{1, 0}, f.At
	case ends{false, true}:
		p.share, inner = [2]float64{0, 1}, 1-f.At
	default:
		return
	}
	var z [3][3]complex128
	for i, phase := range l.phase[0][:l.wires] {
		if phase < 0 {
			continue
		}
		p.rows[0][phase], p.rows[1][phase] = l.rows[0][i], l.rows[1][i]
		for j, other := range l.phase[0][:l.wires] {
			if other >= 0 {
				z[phase][other] = scale(l.z[i][j], inner)
			}
		}
	}
	s.finishPoint(&z, f.Type, f.Ohm)
}

func (s *Solver) locateBus(bus int, t Type, ohm float64) {
	p := s.startPoint()
	p.share[0], p.rows[0] = 1, s.phaseRows(bus)
	s.finishPoint(&[3][3]complex128{}, t, ohm)
}

// startPoint makes the solver's point one that draws nothing.
func (s *Solver) startPoint() *point {
	if len(s.rowsKept) > mostRowsKept {
		s.forgetRows()
	}
	none := [3]int32{s.ground, s.ground, s.ground}
	s.point = point{line: -1, rows: [2][3]int32{none, none}, taps: s.point.taps[:0]}
	s.gains.relay = grid.None
	s.work += faultWork
	return &s.point
}

// finishPoint adds the network's impedance to z, and closes the fault on it.
func (s *Solver) finishPoint(z *[3][3]complex128, t Type, ohm float64) {
	p := &s.point
	var has [3]bool
	for phase, row := range p.rows[0] {
		has[phase] = row != s.ground
	}
	if !t.possible(has) {
		return
	}
	for end, share := range p.share {
		for phase, row := range p.rows[end] {
			if share == 0 || !t.Joins(phase) {
				continue
			}
			response := s.rowResponse(row)
			p.taps = append(p.taps, tap{phase, share, response})
			for other, volts := range p.voltages(response) {
				z[other][phase] += scale(volts, share)
			}
		}
	}
	p.y = t.admittance(z, has, ohm)
}

// voltages picks the voltages at the place out of the network's.
func (p *point) voltages(f *field) (at [3]complex128) {
	for end, share := range &p.share {
		for phase := 0; phase < len(at) && share != 0; phase++ {
			at[phase] += scale(f.at(p.rows[end][phase]), share)
		}
	}
	return at
}

// currents gives the fault's currents for the voltages that the place would have without it.
func (p *point) currents(v [3]complex128) (amps [3]complex128) {
	for phase := range amps {
		y := &p.y[phase]
		amps[phase] = y[0]*v[0] + y[1]*v[1] + y[2]*v[2]
	}
	return amps
}
