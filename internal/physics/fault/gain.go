package fault

import (
	"math/cmplx"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/sparse"
)

// gains keeps the pieces of Gain, which is asked of every site for many faults at one place. Each is a product of two short
// paths of the factors. A field for each of a thousand sites would take gigabytes.
type gains struct {
	// relay is the one that perVolt is for, in the solver's present fault, or grid.None.
	relay int
	// perVolt[phase] is what that relay's currents gain from one more volt at the fault's place.
	perVolt [3][3]complex128
	// meter weighs the voltages that make up the currents of the relay metered, and place those of a fault's place.
	meter, place probe
	metered      int
	rows         [2][3]int32
	share        [2]float64
	sites        []siteGain
}

// probe has a weighting of the voltages for each phase. Its number changes whenever they do.
type probe struct {
	known  bool
	number int
	phases [3]sparse.Path
}

// reading is what a probe gave when it had some number.
type reading struct {
	number int
	phases [3]complex128
}

// siteGain is what one amp from a site gives with no fault: amps at a relay, and volts at a place.
type siteGain struct {
	known bool
	// injected is its current, and terminal weighs the voltages that make up its own.
	injected, terminal sparse.Path
	amps, volts        reading
}

func (g *gains) forget() {
	g.meter.known, g.place.known = false, false
	for i := range g.sites {
		g.sites[i].known = false
	}
}

// siteGain takes a place in the part's list of sites.
func (s *Solver) siteGain(local int) *siteGain {
	kept, in := &s.gains.sites[local], &s.plants[local]
	if !kept.known {
		kept.known = true
		var weights [3]complex128
		for i, amps := range in.pattern {
			weights[i] = scale(cmplx.Conj(amps), in.perVolt)
		}
		kept.injected.Eliminate(s.matrix, in.rows[:], in.pattern[:])
		kept.terminal.Eliminate(s.matrix, in.rows[:], weights[:])
	}
	return kept
}

func (s *Solver) read(p *probe, site *siteGain, r *reading) *[3]complex128 {
	if r.number != p.number {
		r.number = p.number
		for phase := range p.phases {
			r.phases[phase] = s.matrix.Between(&p.phases[phase], &site.injected)
		}
	}
	return &r.phases
}

// meterAt returns the probe of a relay's forward currents.
func (s *Solver) meterAt(relay int) *probe {
	p := &s.gains.meter
	if p.known && s.gains.metered == relay {
		return p
	}
	p.known, p.number, s.gains.metered = true, p.number+1, relay
	line, end := s.seat(relay)
	connected := line >= 0 && s.connected[line] == ends{true, true}
	for phase := range p.phases {
		rows, weights := []int32{s.ground}, []complex128{0}
		for wire := 0; connected && wire < s.lines[line].wires; wire++ {
			l := s.lines[line]
			for other := 0; other < l.wires && int(l.phase[end][wire]) == phase; other++ {
				rows = append(rows, l.rows[end][other], l.rows[1-end][other])
				weights = append(weights, l.y[wire][other]+l.charging[wire][other], -l.y[wire][other])
			}
		}
		p.phases[phase].Eliminate(s.matrix, rows, weights)
	}
	return p
}

// probeAt moves the probe of voltages to a fault's place.
func (s *Solver) probeAt(at *point) {
	p := &s.gains.place
	if p.known && s.gains.rows == at.rows && s.gains.share == at.share {
		return
	}
	p.known, p.number, s.gains.rows, s.gains.share = true, p.number+1, at.rows, at.share
	for phase := range p.phases {
		p.phases[phase].Eliminate(s.matrix, []int32{at.rows[0][phase], at.rows[1][phase]}, []complex128{complex(at.share[0], 0), complex(at.share[1], 0)})
	}
}

// Gain is what one amp from a site adds to a relay's forward currents.
func (l *Linear) Gain(relay, site int) [3]complex128 {
	s := l.base.solver
	return l.gain(l.meter(relay), s.siteGain(grid.Local(s.part.Sites, site)))
}

// Gains sets the Gain of each of some sites, which it knows by their places in the part's list.
func (l *Linear) Gains(gains [][3]complex128, relay int, places []int) {
	if len(places) == 0 {
		return
	}
	meter := l.meter(relay)
	for _, i := range places {
		gains[i] = l.gain(meter, l.base.solver.siteGain(i))
	}
}

// meter returns the probe of a relay's currents, and finds what they gain from each volt at the fault's place.
func (l *Linear) meter(relay int) *probe {
	s, p := l.base.solver, l.base.point
	if p != nil && s.gains.relay != relay {
		s.probeAt(p)
		for phase := range s.gains.perVolt {
			unit := Result{solver: s, point: p, unfaulted: s.rowResponse(s.ground), Fault: [3]complex128{p.y[0][phase], p.y[1][phase], p.y[2][phase]}}
			s.gains.relay, s.gains.perVolt[phase] = relay, unit.into(s.seat(relay))
		}
	}
	return s.meterAt(relay)
}

func (l *Linear) gain(meter *probe, site *siteGain) [3]complex128 {
	s := l.base.solver
	s.work += gainWork
	amps := *s.read(meter, site, &site.amps)
	if l.base.point == nil {
		return amps
	}
	per, v := &s.gains.perVolt, s.read(&s.gains.place, site, &site.volts)
	for i := range amps {
		amps[i] += per[0][i]*v[0] + per[1][i]*v[1] + per[2][i]*v[2]
	}
	return amps
}

// VoltageGain is what one amp from one site adds to another's voltage per unit, with no fault.
func (s *Solver) VoltageGain(site, from int) complex128 {
	s.work += gainWork
	return s.matrix.Between(&s.siteGain(grid.Local(s.part.Sites, site)).terminal, &s.siteGain(grid.Local(s.part.Sites, from)).injected)
}

// BusGain is what one amp from a site adds to a bus's voltages, with no fault.
func (s *Solver) BusGain(bus, from int) [3]complex128 {
	rows, kept := s.phaseRows(bus), s.siteGain(grid.Local(s.part.Sites, from))
	s.probeAt(&point{rows: [2][3]int32{rows, rows}, share: [2]float64{1, 0}})
	s.gains.relay = grid.None // the probe has left the fault
	return *s.read(&s.gains.place, kept, &kept.volts)
}
