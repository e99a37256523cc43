package fault

import "slices"

// Sweep returns the currents of a fault at each of the part's buses in turn.
func (s *Solver) Sweep(t Type, ohm float64) [][3]complex128 {
	amps := make([][3]complex128, len(s.part.Buses))
	follows := func(i int) bool { return !s.siteAt(i).Support && s.sites[i].Output != 0 }
	if s.islanded() || slices.ContainsFunc(s.inverters, follows) {
		for i, bus := range s.part.Buses {
			amps[i] = s.SolveBus(bus, t, ohm).Fault
		}
		return amps
	}
	// The inverters give the same in every fault, so a bus's own block of the impedance matrix
	// is all that it takes.
	behind := s.atInception(nil)
	s.settle(behind, s.inFault)
	inverse := s.matrix.Inverse()
	for i, bus := range s.part.Buses {
		has := s.Phases(bus)
		if !t.possible(has) {
			continue
		}
		var z [3][3]complex128
		rows := s.phaseRows(bus)
		for p, row := range rows {
			for q, column := range rows {
				if has[p] && has[q] {
					z[p][q] = inverse.Values[inverse.Entry(row, column)]
				}
			}
		}
		place := point{y: t.admittance(&z, has, ohm)}
		amps[i] = place.currents(behind.Voltage(bus))
	}
	return amps
}
