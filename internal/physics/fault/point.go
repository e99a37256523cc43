package fault

import (
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// point is a fault as the network sees it. A current drawn part of the way along a line acts on
// the rest of the network as if shares of it were drawn at the two ends.
type point struct {
	// line is the faulted line among the part's, or -1.
	line int
	// share, rows and response are indexed by end; the last two also by phase.
	share    [2]float64
	rows     [2][3]int32
	response [2][3][]complex128
	// y turns the voltages at the place before the fault into the fault's currents.
	y [3][3]complex128
}

func (s *Solver) locate(f Fault) {
	p := s.startPoint()
	if p.line = grid.Local(s.part.Lines, f.Line); p.line < 0 {
		return
	}
	l := &s.lines[p.line]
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
	s.trim()
	none := [3]int32{s.ground, s.ground, s.ground}
	zero := s.rowResponse(s.ground)
	zeros := [3][]complex128{zero, zero, zero}
	s.point = point{line: -1, rows: [2][3]int32{none, none}, response: [2][3][]complex128{zeros, zeros}}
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
			p.response[end][phase] = s.rowResponse(row)
			for other, volts := range p.voltages(p.response[end][phase]) {
				z[other][phase] += scale(volts, share)
			}
		}
	}
	p.y = t.admittance(z, has, ohm)
}

// voltages picks the voltages at the place out of the network's.
func (p *point) voltages(v []complex128) (at [3]complex128) {
	for phase := range at {
		at[phase] = scale(v[p.rows[0][phase]], p.share[0]) + scale(v[p.rows[1][phase]], p.share[1])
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

// transfer is the impedance between a row and one phase of the place.
func (p *point) transfer(row int32, phase int) complex128 {
	return scale(p.response[0][phase][row], p.share[0]) + scale(p.response[1][phase][row], p.share[1])
}

// mostRowsKept bounds the responses to single rows that a solver keeps. Callers work through one
// place at a time, so more are seldom used again, and many cores fill fresh memory slowly.
const mostRowsKept = 48

// responses keeps, until the matrix changes, the voltages that one amp causes everywhere.
type responses struct {
	ofRow, ofSite [][]complex128
	rowsKept      int
	spare         [][]complex128
}

func (s *Solver) rowResponse(row int32) []complex128 {
	if s.ofRow[row] == nil {
		v := s.zeroVector()
		if row != s.ground {
			v[row] = 1
			s.solve(v)
		}
		s.ofRow[row] = v
		s.rowsKept++
	}
	return s.ofRow[row]
}

func (s *Solver) siteResponse(site int) []complex128 {
	if s.ofSite[site] == nil {
		v := s.zeroVector()
		s.plants[site].inject(v, 1)
		s.solve(v)
		s.ofSite[site] = v
	}
	return s.ofSite[site]
}

func (s *Solver) zeroVector() []complex128 {
	if len(s.spare) == 0 {
		// A fresh page that is read before it is written faults twice, and interrupts every other core.
		s.spare = append(s.spare, s.vector())
	}
	v := s.spare[len(s.spare)-1]
	s.spare = s.spare[:len(s.spare)-1]
	clear(v)
	return v
}

func (r *responses) forget() {
	r.release(r.ofRow)
	r.release(r.ofSite)
	r.rowsKept = 0
}

func (r *responses) trim() {
	if r.rowsKept > mostRowsKept {
		r.release(r.ofRow)
		r.rowsKept = 0
	}
}

func (r *responses) release(kept [][]complex128) {
	for i, v := range kept {
		if v != nil {
			r.spare, kept[i] = append(r.spare, v), nil
		}
	}
}
