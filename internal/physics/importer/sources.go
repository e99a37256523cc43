package importer

import (
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// keepSources keeps the user's own sources, and their edits to the model's.
func (e *edits) keepSources(d *draft.Draft) {
	sources := kind[grid.Source]{
		list:     func(g *grid.Grid) *[]grid.Source { return &g.Sources },
		describe: func(_ *grid.Grid, s *grid.Source) (string, string) { return sourceEntry(s), "" },
		move:     func(s *grid.Source) bool { return e.moveBus(d, &s.Bus) },
		proposed: true, witness: "x1_ohm",
	}
	e.sourceNames = findRenamed(e, d, sources, func(g *grid.Grid, s *grid.Source) *likeness {
		return &likeness{sourceEntry(s), &s.Name, plain("bus", link{name: g.Buses[s.Bus].Name}), plain("kind", "source"), nil}
	})
	before, now := sources.names(e.earlier), sources.names(d.Grid)
	isNew := func(s grid.Source) bool {
		return !before[sourceEntry(&s)] && !sources.wasImported(e, sourceEntry(&s), "")
	}
	for _, was := range e.earlier.Sources {
		own := sourceEntry(&was)
		if now[own] || sources.wasImported(e, own, "") {
			continue
		}
		if i := slices.IndexFunc(d.Sources, isNew); i >= 0 {
			e.doubtName(own, "the model's "+sourceEntry(&d.Sources[i]))
		}
	}
	mergeWhole(e, d, sources)
	modelled := slices.Clone(d.Sources)
	e.merge(d, tableOf(func(g *grid.Grid) []grid.Source { return g.Sources }, func(s *grid.Source) entry {
		ohms := stated
		if e.hasFirstMarks() && s.Outage != nil && !e.old[mark(markKey, sourceEntry(s), "outage")] {
			ohms = yielding // that import read only one level
		}
		return entry{sourceEntry(s), []key{
			{"outage_factor", &s.OutageFactor, nil, yielding}, {"outage", &s.Outage, nil, yielding},
			{"r1_ohm", &s.R1Ohm, nil, ohms}, {"x1_ohm", &s.X1Ohm, nil, ohms}, {"r0_ohm", &s.R0Ohm, nil, ohms}, {"x0_ohm", &s.X0Ohm, nil, ohms},
		}}
	}))
	for i := range d.Sources {
		e.settleOutage(&d.Sources[i], &modelled[i])
	}
}

func sourceEntry(s *grid.Source) string { return "source " + s.Name }

// Your `outage` or `outage_factor` is replaced only by a new case in the model that is weaker. If it is weaker in one sequence and
// stronger in the other, the import is refused.
//
//reference:import Edits that are kept
func (e *edits) settleOutage(s, modelled *grid.Source) {
	entry := sourceEntry(s)
	if !e.holds(entry, "outage") && !e.holds(entry, "outage_factor") {
		return
	}
	if s.OutageFactor != 0 { // no model gives one
		s.Outage = nil
	}
	switch {
	case !e.isRestated(entry, plain("outage", &modelled.Outage)), isAsWeak(s, modelled):
	case isAsWeak(modelled, s):
		s.Outage, s.OutageFactor = modelled.Outage, 0
	default:
		e.unkept = append(e.unkept, "the outage of "+entry+" is stronger than the model's in one sequence")
	}
}

// isAsWeak compares two outage cases in both sequences.
func isAsWeak(s, other *grid.Source) bool {
	z1, z0 := s.Impedance(true)
	other1, other0 := other.Impedance(true)
	return cmplx.Abs(z1) >= cmplx.Abs(other1) && cmplx.Abs(z0) >= cmplx.Abs(other0)
}
