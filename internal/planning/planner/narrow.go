package planner

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Narrow confines a route of ChangeoverTo to the substations that differ under the next plan, and those of some more zones.
// A feeder that has nothing to load is in none of its waves, and may keep its mode. The route is for the grid meanwhile.
func (r *Running) Narrow(route Route, meanwhile *grid.Grid, next *Running, more []int) Route {
	loaded, differs := r.toLoad(next), map[int]bool{}
	for z, zone := range r.Plan.Zones {
		if loaded.anyOf(zone) || slices.Contains(more, z) || !sameJSON(zone, next.Plan.Zones[z]) {
			differs[z] = true
		}
	}
	spread(differs, slices.Concat(r.Grid.Parts(), meanwhile.Parts(), next.Grid.Parts()))
	if 0 < len(differs) && len(differs) < len(r.Plan.Zones) {
		route.Zones, route.Narrowed = slices.Sorted(maps.Keys(differs)), true
	}
	route.Waves = wavesOf(route.Waves, func(at Place) bool { return loaded.anyOf(r.Plan.Zones[at.Zone]) })
	route.Kept = r.keptModes(&route, meanwhile, next)
	return route
}

// spread adds to some feeders all that any of the parts join them to.
func spread(feeders map[int]bool, parts []*grid.Part) {
	for before := 0; before != len(feeders); {
		before = len(feeders)
		for _, part := range parts {
			if slices.ContainsFunc(part.Feeders, func(feeder int) bool { return feeders[feeder] }) {
				for _, feeder := range part.Feeders {
					feeders[feeder] = true
				}
			}
		}
	}
}

func sameJSON(a, b any) bool {
	one, _ := json.Marshal(a) // a valid plan has no number that cannot be written
	other, _ := json.Marshal(b)
	return slices.Equal(one, other)
}

// wavesOf keeps some relays, and the waves that have any.
func wavesOf(waves [][]Place, keep func(Place) bool) (kept [][]Place) {
	for _, wave := range waves {
		wave = slices.DeleteFunc(slices.Clone(wave), func(at Place) bool { return !keep(at) })
		if len(wave) > 0 {
			kept = append(kept, wave)
		}
	}
	return kept
}

// relaySet goes by names.
type relaySet map[string]bool

func (s relaySet) anyOf(zone *plan.Zone) bool {
	return slices.ContainsFunc(zone.Relays, func(r plan.Relay) bool { return s[r.Name] })
}

// toLoad names the relays of both plans that a crew must visit.
func (r *Running) toLoad(next *Running) relaySet {
	running := map[string]*plan.Relay{}
	for _, zone := range r.Plan.Zones {
		for i := range zone.Relays {
			running[zone.Relays[i].Name] = &zone.Relays[i]
		}
	}
	loaded, rewired, breakers := relaySet{}, Rewired(r.Grid, next.Grid), NewBreakers(r.Grid, next.Grid)
	for _, zone := range next.Plan.Zones {
		for i := range zone.Relays {
			if is, was := &zone.Relays[i], running[zone.Relays[i].Name]; was != nil {
				loaded[is.Name] = was.Stamp != is.Stamp || rewired[is.Name] || breakers[is.Name] || !SameSettings(was, is)
			}
		}
	}
	return loaded
}
