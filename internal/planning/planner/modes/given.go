package modes

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// GivenIn returns the groups that one of a planned zone's relays has for its modes, so that they can be proven again on a grid's relay.
func GivenIn(zone *plan.Zone, relay int, on *grid.Relay) Given {
	planned := &zone.Relays[relay]
	given := Given{DefaultNumber: len(planned.Ladder)}
	for i, settings := range planned.Others {
		given.Groups = append(given.Groups, GivenGroup{Group: Group{Settings: study.Reenter(on, settings), Number: len(planned.Ladder) + i + 1}})
	}
	serve := func(group plan.Group, name string) {
		if g := &given.Groups[group-planned.Default()-1]; !slices.Contains(g.Modes, name) {
			g.Modes = append(g.Modes, name)
		}
	}
	for m := range zone.Modes {
		name, path := zone.Modes[m].Name, zone.OwnPaths(m + 1)[relay][1:]
		if len(path) == 0 {
			given.Stays = append(given.Stays, name)
			continue
		}
		serve(path[len(path)-1], name)
		for _, bridge := range path[:len(path)-1] {
			serve(bridge, Bridge)
		}
	}
	return given
}
