package modes

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// MayRest returns those of a planned zone's ordered modes, by their names, in which it is safe on a study's grid once every move is made.
// No agent runs meanwhile, so they must keep their margins in any island that forms, too.
func MayRest(s *study.Study, ladders []study.Ladder, zone *plan.Zone, names []string) []string {
	given := make([]Given, len(ladders))
	for i := range zone.Relays {
		if place := s.RelayNamed(zone.Relays[i].Name); place >= 0 {
			given[place] = GivenIn(zone, i, s.Relay(study.UnitOf(place, false)))
		}
	}
	v, err := newVerifier(s, ladders, given)
	if err != nil || len(v.seat()) > 0 {
		return nil
	}
	var islands []*world
	for _, index := range s.Part.Islands {
		island := &s.Part.Grid.Islands[index]
		if number, _ := zone.ModeNamed(island.Name); island.Feeder != zone.Index || number == 0 {
			continue // agents have no groups for one that is refused, either
		}
		w, err := v.islandWorld(index)
		if err != nil {
			return nil
		}
		islands = append(islands, w)
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		c := &change{name: name, kind: plan.Ordered, feeder: zone.Index}
		exposes := func(w *world) bool {
			return slices.ContainsFunc(w.hazards(v.pathsOf(c).last()), func(h hazard) bool { return h.margin })
		}
		return v.solve(c) != nil || c.ordered.proveEnd(v.pathsOf(c)) != nil || slices.ContainsFunc(islands, exposes)
	})
}
