package survey

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// Table is a header, and a function that writes the rows. A cell is a string or amps.
type Table struct {
	Columns []string
	Write   func(row func(cells ...any))
}

// Table returns "buses", "relays", "lines" or "sources". All but the first have several rows for
// each fault, and leave out whatever carries no current.
func (s *Survey) Table(name string) (Table, error) {
	place := "bus"
	if s.line != grid.None {
		place = "faulted_line"
	}
	switch name {
	case "buses":
		return Table{[]string{place, "a", "b", "c"}, s.buses}, nil
	case "relays":
		return Table{[]string{place, "relay", "a", "b", "c", "phase_forward", "phase_reverse", "ground_forward", "ground_reverse"}, s.relays}, nil
	case "lines":
		return Table{[]string{place, "line", "a", "b", "c"}, s.lines}, nil
	case "sources":
		return Table{[]string{place, "source", "kind", "a", "b", "c", "share_a", "share_b", "share_c"}, s.sources}, nil
	}
	return Table{}, fmt.Errorf("show: %q is none of buses, relays, lines and sources", name)
}

// `--show buses` gives the current into each fault. A phase that is missing gives 0.
//
//reference:faults What is shown
func (s *Survey) buses(row func(...any)) {
	write := func(place string, i [3]complex128) { row(place, amps(i[0]), amps(i[1]), amps(i[2])) }
	if s.bus != grid.None || s.line != grid.None {
		s.eachFault(func(f solved) { write(f.place, f.Fault) })
		return
	}
	s.eachPart(func(part *grid.Part, solver *fault.Solver) {
		for i, currents := range solver.Sweep(s.request.Type, s.request.Ohm) {
			write(s.grid.Buses[part.Buses[i]].Name, currents)
		}
	})
}

// carrying writes a row of names and currents, unless all of those are zero.
func carrying(row func(...any), names []any, currents ...complex128) {
	if slices.ContainsFunc(currents, func(current complex128) bool { return amps(current) != 0 }) {
		for _, current := range currents {
			names = append(names, amps(current))
		}
		row(names...)
	}
}

// `--show relays` gives each relay's phase currents, and what its four directional elements see.
//
//reference:faults What is shown
func (s *Survey) relays(row func(...any)) {
	s.eachFault(func(f solved) {
		for _, relay := range f.part.Relays {
			p := f.Phasors(relay)
			seen := p.Currents()
			carrying(row, []any{f.place, s.grid.Relays[relay].Name}, p.I[0], p.I[1], p.I[2],
				complex(seen.Phase, 0), complex(seen.ReversePhase, 0), complex(seen.Ground, 0), complex(seen.ReverseGround, 0))
		}
	})
}

// `--show lines` gives each line's currents at its `from` end.
//
//reference:faults What is shown
func (s *Survey) lines(row func(...any)) {
	s.eachFault(func(f solved) {
		for _, line := range f.part.Lines {
			currents := f.Line(line)
			carrying(row, []any{f.place, s.grid.Lines[line].Name}, currents[:]...)
		}
	})
}

// `--show sources` gives the current out of each source and site, and its share of the fault current. As phasors, the shares add up
// to the fault current.
//
//reference:faults What is shown
func (s *Survey) sources(row func(...any)) {
	s.eachFault(func(f solved) {
		for _, source := range f.part.Sources {
			out, share := f.Source(source), f.SourceShare(source)
			carrying(row, []any{f.place, s.grid.Sources[source].Name, "grid"}, append(out[:], share[:]...)...)
		}
		for _, island := range f.part.Islands {
			out, share := f.Island(island), f.IslandShare(island)
			carrying(row, []any{f.place, s.grid.Islands[island].Name, "grid-forming"}, append(out[:], share[:]...)...)
		}
		for _, site := range f.part.Sites {
			out, share := f.Site(site), f.SiteShare(site)
			carrying(row, []any{f.place, s.grid.Sites[site].Name, s.grid.Sites[site].Kind}, append(out[:], share[:]...)...)
		}
	})
}
