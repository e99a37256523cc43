package planner

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// post is where a relay stands: on a line, at its near bus.
type post struct{ line, near, far string }

func postAt(g *grid.Grid, line int, atTo bool) post {
	l := &g.Lines[line]
	if atTo {
		return post{l.Name, g.Buses[l.To].Name, g.Buses[l.From].Name}
	}
	return post{l.Name, g.Buses[l.From].Name, g.Buses[l.To].Name}
}

func (p post) is(other post) bool {
	return p.near == other.near && (p.line == other.line || p.far == other.far)
}

// isIn says whether a grid has this post apart from another. A bus of its name is enough, unless both stand on that.
func (p post) isIn(g *grid.Grid, other post) bool {
	if p.near != other.near {
		return slices.ContainsFunc(g.Buses, func(bus grid.Bus) bool { return bus.Name == p.near })
	}
	for line := range g.Lines {
		if p.is(postAt(g, line, false)) || p.is(postAt(g, line, true)) {
			return true
		}
	}
	return false
}

// named is a thing of some kind in a grid.
type named struct{ kind, name string }

// sides says of each thing in a part whether it lies beyond a relay. It is nil for a relay on an open line.
func sides(part *grid.Part, relay *grid.Relay) map[named]bool {
	g, own := part.Grid, &part.Grid.Lines[relay.Line]
	if own.Open || grid.Local(part.Lines, relay.Line) < 0 {
		return nil
	}
	far := own.To
	if relay.AtTo {
		far = own.From
	}
	reached := part.Reached([]int{far}, func(place int) bool { return part.Lines[place] != relay.Line && !g.Lines[part.Lines[place]].Open })
	at := func(bus int) bool { return reached[grid.Local(part.Buses, bus)] }
	along := func(line int) bool { return at(g.Lines[line].From) || at(g.Lines[line].To) }
	beyond := map[named]bool{}
	for _, i := range part.Buses {
		beyond[named{"bus", g.Buses[i].Name}] = at(i)
	}
	for _, i := range part.Lines {
		beyond[named{"line", g.Lines[i].Name}] = along(i)
	}
	for _, i := range part.Relays {
		beyond[named{"relay", g.Relays[i].Name}] = along(g.Relays[i].Line)
	}
	for _, i := range part.Loads {
		beyond[named{"load", g.Loads[i].Name}] = at(g.Loads[i].Bus)
	}
	for _, i := range part.Sites {
		beyond[named{"site", g.Sites[i].Name}] = at(g.Sites[i].Bus)
	}
	return beyond
}

// coversOthers says whether anything that keeps its name has changed sides of a relay.
func coversOthers(before, after *grid.Part, was, is *grid.Relay) bool {
	now := sides(after, is)
	for thing, beyond := range sides(before, was) {
		if still, kept := now[thing]; kept && still != beyond {
			return true
		}
	}
	return false
}

// checkPosts refuses a relay that a part has in another place. One whose line is only split or renamed has not left its post.
func checkPosts(before, after *grid.Part) error {
	for _, was := range before.Grid.Relays {
		if !slices.Contains(before.Feeders, was.Feeder) {
			continue
		}
		i := slices.IndexFunc(after.Grid.Relays, func(is grid.Relay) bool { return is.Name == was.Name })
		if i < 0 || !slices.Contains(after.Feeders, after.Grid.Relays[i].Feeder) {
			continue
		}
		is := &after.Grid.Relays[i]
		from, to := postAt(before.Grid, was.Line, was.AtTo), postAt(after.Grid, is.Line, is.AtTo)
		if is.Feeder != was.Feeder || !from.is(to) && (from.isIn(after.Grid, to) || to.isIn(before.Grid, from) || coversOthers(before, after, &was, is)) {
			return fmt.Errorf("it moves %s, and no plan covers the time in between: remove it with one amendment, and add it with another", was.Name)
		}
	}
	return nil
}
