package fault

// Sweep returns the currents of a fault at each of the part's buses in turn.
func (s *Solver) Sweep(t Type, ohm float64) [][3]complex128 {
	amps := make([][3]complex128, len(s.part.Buses))
	if len(s.inverters) > 0 {
		for i, bus := range s.part.Buses {
			amps[i] = s.SolveBus(bus, t, ohm).Fault
		}
		return amps
	}
	// With nothing to iterate, a bus's own block of the impedance matrix is all that it takes.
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
		amps[i] = place.currents(s.silent.Voltage(bus))
	}
	return amps
}
