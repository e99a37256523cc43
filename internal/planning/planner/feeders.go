package planner

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Feeders that come or go shift the places of the others, and of their transfers. So an amendment
// first gives the running grid and plan the next grid's numbers, and then compares the two place by place.

// sameButForFeeders refuses a grid that differs in more of its feeders, transfers and islands than whole feeders with their own.
func sameButForFeeders(before, after *grid.Grid) error {
	if !slices.Equal(lasting(before, after), lasting(after, before)) {
		return errors.New("it must have the running grid's feeders, agents, transfers and islands, in the same order, but for feeders that come or go with their own")
	}
	feeders := map[string]string{}
	for _, relay := range before.Relays {
		feeders[relay.Name] = before.Feeders[relay.Feeder].Name
	}
	for _, relay := range after.Relays {
		was, is := feeders[relay.Name], after.Feeders[relay.Feeder].Name
		if was != "" && was != is && min(feederNamed(after, was), feederNamed(before, is)) < 0 {
			return fmt.Errorf("it moves %s from %s to %s, and no plan covers the time in between: remove it with one amendment, and add it with another", relay.Name, was, is)
		}
	}
	return nil
}

func feederNamed(g *grid.Grid, name string) int {
	return slices.IndexFunc(g.Feeders, func(f grid.Feeder) bool { return f.Name == name })
}

// lasting describes the feeders that another grid has too, and the transfers and islands of those alone.
func lasting(g, other *grid.Grid) (things [][4]any) {
	stays := make([]bool, len(g.Feeders))
	for i, feeder := range g.Feeders {
		stays[i] = feederNamed(other, feeder.Name) >= 0
		if stays[i] {
			things = append(things, [4]any{"feeder", feeder.Name, feeder.Agents})
		}
	}
	for _, t := range g.Transfers {
		if stays[t.From] && stays[t.To] {
			things = append(things, [4]any{"transfer", t.Name, g.Feeders[t.From].Name, g.Feeders[t.To].Name})
		}
	}
	for _, island := range g.Islands {
		if stays[island.Feeder] {
			things = append(things, [4]any{"island", island.Name, g.Feeders[island.Feeder].Name})
		}
	}
	return things
}

// alignedWith gives each feeder and transfer the place that it has in the next grid. Those that go come after
// the rest. Those that come are in no substation yet: a feeder has no relay, and a transfer is on a line of its own.
func (r *Running) alignedWith(next *grid.Grid) *Running {
	g := *r.Grid
	g.Feeders, g.Transfers, g.Relays, g.Islands = slices.Clone(next.Feeders), slices.Clone(next.Transfers), slices.Clone(g.Relays), slices.Clone(g.Islands)
	var places []int
	for _, feeder := range r.Grid.Feeders {
		places = append(places, put(&g.Feeders, feederNamed(next, feeder.Name), feeder))
	}
	for i := range g.Relays {
		g.Relays[i].Feeder = places[g.Relays[i].Feeder]
	}
	for i := range g.Islands {
		g.Islands[i].Feeder = places[g.Islands[i].Feeder]
	}
	nowhere := len(g.Lines)
	for i := range g.Transfers {
		g.Transfers[i].Open, g.Transfers[i].Close = nowhere, nowhere
	}
	for _, t := range r.Grid.Transfers {
		t.From, t.To = places[t.From], places[t.To]
		put(&g.Transfers, slices.IndexFunc(next.Transfers, func(other grid.Transfer) bool { return other.Name == t.Name }), t)
	}
	if len(g.Transfers) > len(r.Grid.Transfers) {
		g.Lines = append(slices.Clip(g.Lines), grid.Line{From: len(g.Buses), To: len(g.Buses), Open: true})
		g.Buses = append(slices.Clip(g.Buses), grid.Bus{})
	}
	return &Running{Grid: &g, Plan: numberedAs(&g, r.Plan), amending: true}
}

// put sets a thing at a place in a list, or with -1 at its end, and returns where.
func put[T any](list *[]T, place int, thing T) int {
	if place < 0 {
		place, *list = len(*list), append(*list, thing)
	}
	(*list)[place] = thing
	return place
}

// numberedAs returns a plan in the numbers of another grid. What that lacks comes last.
func numberedAs(g *grid.Grid, p *plan.Plan) *plan.Plan {
	numbered, same := new(plan.Roster).With(blankPlan(g).plan).Number(p), *p
	same.Zones, same.Sites = numbered.Zones, numbered.Sites
	return &same
}

// renumber takes a route from one numbering of a plan to another. It drops the zones that the other lacks.
func (r *Route) renumber(from, to *plan.Plan) {
	roster, zones := new(plan.Roster).With(to), []int{}
	for _, z := range r.Zones {
		if zone := roster.Zone(from.Zones[z]); zone >= 0 {
			zones = append(zones, zone)
		}
	}
	slices.Sort(zones)
	r.Zones = zones
	for _, wave := range r.Waves {
		for i := range wave {
			wave[i].Zone = roster.Zone(from.Zones[wave[i].Zone])
		}
	}
	for _, sites := range [...][]int{r.Withheld, r.Borne} {
		for i := range sites {
			sites[i] = roster.Site(&from.Sites[sites[i]])
		}
	}
	r.Borne = slices.DeleteFunc(r.Borne, func(site int) bool { return site < 0 }) // a plan from before there were islands
}

// checkOneAtATime refuses more than one relay or feeder that comes or goes at a substation, since no plan covers the time between two.
// The relays on a feeder's own lines are switched in or out with it, all at once.
func checkOneAtATime(before, after *grid.Part) error {
	var feeders, relays []string
	for _, parts := range [...][2]*grid.Part{{before, after}, {after, before}} {
		own, other := parts[0], parts[1]
		for _, feeder := range own.Feeders {
			if !slices.Contains(other.Feeders, feeder) {
				feeders = append(feeders, own.Grid.Feeders[feeder].Name)
			}
		}
		stay, withAFeeder := relayNames(other), len(own.Feeders) > len(other.Feeders)
		for _, relay := range own.Grid.Relays {
			if !slices.Contains(own.Feeders, relay.Feeder) || slices.Contains(stay, relay.Name) {
				continue
			}
			onALastingLine := slices.ContainsFunc(other.Lines, func(line int) bool { return other.Grid.Lines[line].Name == own.Grid.Lines[relay.Line].Name })
			if onALastingLine || !withAFeeder {
				relays = append(relays, relay.Name)
			}
		}
	}
	if moved := append(feeders, relays...); len(moved) > 1 {
		return fmt.Errorf("it adds or removes both %s and %s at the substation of %s: make those changes one at a time", moved[0], moved[1], before.Grid.Feeders[before.Feeders[0]].Name)
	}
	return nil
}

// sharing lists those of some parts that have a feeder of another's.
func sharing(parts []*grid.Part, other *grid.Part) []*grid.Part {
	return slices.DeleteFunc(slices.Clone(parts), func(part *grid.Part) bool {
		return !slices.ContainsFunc(part.Feeders, func(feeder int) bool { return slices.Contains(other.Feeders, feeder) })
	})
}

// isNew reports whether a part of the next grid has no running feeder.
func (r *Running) isNew(part *grid.Part) bool {
	return r.amending && !slices.ContainsFunc(part.Feeders, func(z int) bool { return !r.Plan.Zones[z].Retired })
}
