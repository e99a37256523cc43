package planner

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// keptModes finds a route's Kept. The grid is the one on which its relays are loaded.
func (r *Running) keptModes(route *Route, meanwhile *grid.Grid, next *Running) map[string][]string {
	loaded, names, parts := r.toLoad(next), make([][]string, len(r.Plan.Zones)), meanwhile.Parts()
	for z, zone := range r.Plan.Zones {
		if route.Concerns(z) && !loaded.anyOf(zone) {
			names[z] = lastingModes(zone, cmp.Or(next.Plan.ZoneNamed(zone.Name), zone)) // one that goes stays as it is until then
		}
	}
	inParallel(len(parts), func(i int) { r.proveKept(parts[i], next, names) })
	kept := map[string][]string{}
	for z, zone := range r.Plan.Zones {
		if len(names[z]) > 0 {
			kept[zone.Name] = names[z]
		}
	}
	return kept
}

// lastingModes names the ordered modes that have the same number, and the same group of each relay, under both plans.
// The log and the relays then mean the same under the next, whose own proof covers them on its grid.
func lastingModes(was, is *plan.Zone) (names []string) {
	for m, mode := range was.Modes {
		if number, _ := is.ModeNamed(mode.Name); mode.Kind == plan.Ordered && number == m+1 && sameEnds(was, is, number) {
			names = append(names, mode.Name)
		}
	}
	return names
}

func sameEnds(was, is *plan.Zone, mode int) bool {
	ends := map[string]plan.Group{}
	for r, end := range was.Ends(mode) {
		ends[was.Relays[r].Name] = end
	}
	for r, end := range is.Ends(mode) {
		if ends[is.Relays[r].Name] != end && !is.Relays[r].IsFuse() {
			return false
		}
	}
	return true
}

// proveKept leaves each feeder of a part those of its modes' names that are safe beside every mixture of its neighbours' old and new relays.
func (r *Running) proveKept(part *grid.Part, next *Running, names [][]string) {
	if !slices.ContainsFunc(part.Feeders, func(z int) bool { return len(names[z]) > 0 }) {
		return
	}
	mixtures, old, loaded, err := r.loadingTo(next, part)
	if err != nil {
		for _, z := range part.Feeders {
			names[z] = nil
		}
	}
	for _, m := range mixtures {
		for _, ladders := range [...][]study.Ladder{old, loaded} {
			for _, z := range part.Feeders {
				names[z] = modes.MayRest(m.Study, proof.Complete(m.Study, ladders), r.Plan.Zones[z], names[z])
			}
		}
	}
}
