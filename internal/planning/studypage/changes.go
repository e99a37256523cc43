package studypage

import (
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Where a relay has `in_service`, the study sets that beside its planned default and its fast trip.
//
//reference:planning The study
func changes(g *grid.Grid, p *plan.Plan) Section {
	s := Section{
		Heading: "What the plan changes", Text: "The settings in service are as the grid gives them, and are not proven. Currents are in primary amps.",
		Rows: [][]string{{"Feeder", "Relay", "In service", "Planned default", "In fast trip"}},
	}
	for i := range g.Relays {
		relay := &g.Relays[i]
		if relay.InService == "" {
			continue
		}
		zone := p.Zones[relay.Feeder]
		planned := zone.RelayNamed(relay.Name)
		if planned == nil || planned.Default() == 0 {
			continue
		}
		s.Rows = append(s.Rows, []string{zone.Name, relay.Name, relay.InService, planned.Settings(planned.Default()).Describe(), inFastTrip(zone, planned)})
	}
	return s
}

func inFastTrip(zone *plan.Zone, relay *plan.Relay) string {
	number, found := zone.ModeNamed(plan.FastTrip)
	if !found {
		return "there is none"
	}
	text := "as its default"
	for _, move := range zone.Modes[number-1].Moves { // the last is where it ends
		if &zone.Relays[move.Relay] == relay {
			text = relay.Settings(move.To).Describe()
		}
	}
	return text
}
