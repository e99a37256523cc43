package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// ErrNoOrder says that relays cannot go from one plan's defaults to another's one at a time.
var ErrNoOrder = errors.New("no safe order of change")

// Place is a relay's zone, and its index there.
type Place struct{ Zone, Relay int }

// Route is a way from one plan's defaults to another's. Every pair in which a relay has changed is coordinated
// in every state of the grid, so long as no relay changes before all those of earlier waves have.
type Route struct {
	Waves [][]Place
	// Withheld lists, by their places in Plan.Sites, transfers that both plans allow but that must
	// not be in force on the way.
	Withheld []int
	// Borne lists, likewise, the islands that may form by themselves on the way: every state keeps the margins in them
	// that normal's groups keep. With no agent running, one may be unable to return.
	Borne []int
	// Inherited are the ways in which the old defaults fail on this grid. They are in force already, and each
	// ends when a relay that it names changes, so they are a reason to go on and not to refuse.
	Inherited []proof.Failure
	// Zones, if set, are the only ones of the running plan that it concerns. The rest run on.
	Zones []int
	// Narrowed says that those are a rollout's. Otherwise they are an amendment's.
	Narrowed bool
	// Kept names, by a feeder's name, the ordered modes in which it is proven all the way. Any other that it concerns must be in normal.
	Kept map[string][]string
}

// Amends reports whether the grid changes on the way, so that nodes may come and go.
func (r *Route) Amends() bool { return r.Zones != nil && !r.Narrowed }

// Concerns reports whether a zone takes part.
func (r *Route) Concerns(zone int) bool { return r.Zones == nil || slices.Contains(r.Zones, zone) }

// Changeover finds a route. A transfer can make a relay the backup of its own backup, so where
// there is no order with a substation's transfers, it tries without them.
func Changeover(g *grid.Grid, from, to *plan.Plan) (Route, error) {
	return (&Running{Grid: g, Plan: from}).ChangeoverTo(&Running{Grid: g, Plan: to})
}

// ChangeoverTo is Changeover to a plan of another grid, whose relays take the place of the running ones as those are loaded.
func (r *Running) ChangeoverTo(next *Running) (Route, error) {
	if err := errors.Join(r.Plan.Fits(r.Grid), next.Plan.Fits(r.Grid)); err != nil {
		return Route{}, fmt.Errorf("both plans must have the grid's relays, sites and agents: %w", err)
	}
	parts := r.Grid.Parts()
	for _, after := range next.Grid.Parts() {
		// Both plans fit one list of relays, so a part that shares no feeder with another shares no relay.
		for _, before := range sharing(parts, after) {
			if err := checkPosts(before, after); err != nil {
				return Route{}, fmt.Errorf("the new plan's grid will not do: %w", err)
			}
		}
	}
	return changeover(parts, r, next)
}

// changeover goes through some parts of the first grid, and numbers the route as its plan does.
func changeover(parts []*grid.Part, from, to *Running) (route Route, err error) {
	refused := func(transfer int) bool { return from.refuses(transfer) || to.refuses(transfer) }
	g := from.Grid
	places, waveOf := placesOf(g), make([]int, len(g.Relays))
	for _, part := range parts {
		s, old, next, err := from.loadingTo(to, part)
		if err != nil {
			return Route{}, err
		}
		allowed := s.without(refused)
		if failures := proof.Defaults(allowed.last(), next); len(failures) > 0 {
			return Route{}, fmt.Errorf("%w: the new plan's defaults must suit this grid, but %v", ErrNoOrder, &failures[0])
		}
		route.Inherited = append(route.Inherited, proof.Defaults(allowed.first(), old)...)
		if arrange(part, allowed.crossings(old, next), waveOf) != nil {
			allowed = s.without(func(int) bool { return true })
			if err := arrange(part, allowed.crossings(old, next), waveOf); err != nil {
				return Route{}, err
			}
			for _, transfer := range part.Transfers {
				if !refused(transfer) {
					route.Withheld = append(route.Withheld, len(g.Sites)+transfer)
				}
			}
		}
		formed, islands := allowed.formed(old)
		if waves := slices.Clone(waveOf); islands != nil && len(proof.Defaults(formed.last(), next)) == 0 && arrange(part, formed.crossings(old, next), waves) == nil {
			waveOf = waves
			for _, island := range islands {
				route.Borne = append(route.Borne, len(g.Sites)+len(g.Transfers)+island)
			}
		}
	}
	route.Waves = make([][]Place, slices.Max(waveOf)+1)
	for i, wave := range waveOf {
		route.Waves[wave] = append(route.Waves[wave], places[i])
	}
	return route, nil
}

// loadingTo studies a running part on its way to the next plan, and gives its relays' ladders before and after.
func (r *Running) loadingTo(to *Running, part *grid.Part) (l loading, old, next []study.Ladder, err error) {
	old, next = r.inForce(part), laddersOf(part, to.Plan, r.Plan)
	l, err = studyLoading(to.permitting(r.permitting(part)), to.Grid, old, next)
	return l, old, next, err
}

func placesOf(g *grid.Grid) []Place {
	places, counted := make([]Place, len(g.Relays)), make([]int, len(g.Feeders))
	for i := range g.Relays {
		zone := g.Relays[i].Feeder
		places[i] = Place{zone, counted[zone]}
		counted[zone]++
	}
	return places
}

// laddersOf gives each of a part's relays its ladder in the first plan that has one, or else nil.
func laddersOf(part *grid.Part, plans ...*plan.Plan) []study.Ladder {
	ladders := make([]study.Ladder, len(part.Relays))
	for r, index := range part.Relays {
		relay := &part.Grid.Relays[index]
		for _, p := range plans {
			if planned := plannedFor(p, relay); planned != nil && ladders[r] == nil {
				only := orderedAfter(p.Zones[relay.Feeder], relay.Name)
				for _, settings := range planned.Ladder {
					ladders[r] = append(ladders[r], study.Group{Settings: settings, Anchor: study.Unstated, Only: only})
				}
			}
		}
	}
	return ladders
}

// inForce gives the ladders of a running part. Its grid has the last word on a curve's points, which may have been corrected since the plan.
func (r *Running) inForce(part *grid.Part) []study.Ladder {
	ladders := laddersOf(part, r.Plan)
	for i, ladder := range ladders {
		spec := part.Grid.Relays[part.Relays[i]].Spec()
		for group := range ladder {
			ladder[group].Settings = ladder[group].Map(spec.WithPoints)
		}
	}
	return ladders
}

// plannedFor returns nil if a plan lacks a relay, or its feeder.
func plannedFor(p *plan.Plan, relay *grid.Relay) *plan.Relay {
	if relay.Feeder >= len(p.Zones) {
		return nil
	}
	return p.Zones[relay.Feeder].RelayNamed(relay.Name)
}

// orderedAfter names the primaries whose leases outlast a relay's. It is never nil.
func orderedAfter(zone *plan.Zone, backup string) []string {
	names := []string{}
	for _, pair := range zone.Pairs {
		if pair.Ordered && zone.Relays[pair.Backup].Name == backup {
			names = append(names, zone.Relays[pair.Primary].Name)
		}
	}
	return names
}

// arrange puts each of a part's relays in the first wave after all that must change before it.
func arrange(part *grid.Part, crossings []proof.Crossing, waveOf []int) error {
	after := map[int][]int{}
	for _, c := range crossings {
		backup, primary := part.Relays[c.Backup], part.Relays[c.Primary]
		switch {
		case c.BackupFirst == nil:
			after[primary] = append(after[primary], backup)
		case c.PrimaryFirst == nil:
			after[backup] = append(after[backup], primary)
		default:
			return fmt.Errorf("%w: neither %s nor its primary %s can change first\n  with the backup first: %v\n  with the primary first: %v",
				ErrNoOrder, c.BackupFirst.Relay, cmp.Or(c.BackupFirst.Primary, part.Grid.Relays[primary].Name), c.BackupFirst, c.PrimaryFirst)
		}
	}
	for _, relay := range part.Relays {
		waveOf[relay] = 0
	}
	placed := map[int]bool{}
	var place func(relay int, waiting []string) error
	place = func(relay int, waiting []string) error {
		name := part.Grid.Relays[relay].Name
		if i := slices.Index(waiting, name); i >= 0 {
			return fmt.Errorf("%w: %s must change after %s", ErrNoOrder, strings.Join(waiting[i:], " must change after "), name)
		}
		for _, first := range after[relay] {
			if !placed[first] {
				if err := place(first, append(waiting, name)); err != nil {
					return err
				}
			}
			waveOf[relay] = max(waveOf[relay], waveOf[first]+1)
		}
		placed[relay] = true
		return nil
	}
	for _, relay := range part.Relays {
		if err := place(relay, nil); err != nil {
			return err
		}
	}
	return nil
}
