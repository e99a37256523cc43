package planner

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Amend plans only the substations in which a grid differs from the running one, and keeps the rest
// of the running plan. The route is numbered as the running plan is, and has only the relays to be loaded.
// It is proven on the running grid, so sites connect, and relays and feeders go in or out of service, after its last wave.
func Amend(from Running, g *grid.Grid, options Options) (p *plan.Plan, route Route, err error) {
	if err := from.Plan.Fits(from.Grid); err != nil {
		return nil, Route{}, fmt.Errorf("the running plan is not the running grid's: %w", err)
	}
	if err := sameButForFeeders(from.Grid, g); err != nil {
		return nil, Route{}, err
	}
	running := from.alignedWith(g)
	changed, concerned, err := changedParts(running.Grid, g)
	if err != nil {
		return nil, Route{}, err
	}
	zones := slices.DeleteFunc(slices.Clone(concerned), func(z int) bool { return z >= len(g.Feeders) })
	options.keep = keeper(from.Plan, g, zones)
	var mu sync.Mutex
	var proven map[*study.Study][]study.Ladder
	inspect := options.Inspect // it must see only the attempt that stands
	options.After = running
	options.Inspect = func(s *study.Study, ladders []study.Ladder) {
		mu.Lock()
		defer mu.Unlock()
		proven[s] = ladders
	}
	for _, options.Afresh = range [...]bool{false, true} {
		proven = map[*study.Study][]study.Ladder{}
		if p, err = Plan(g, options); err != nil {
			continue
		}
		if route, err = changeover(changed, running, &Running{Grid: g, Plan: p}); err == nil && asAble(running.Plan, p, zones) {
			break
		}
	}
	if err != nil {
		return nil, Route{}, err
	}
	for s, ladders := range proven {
		if inspect != nil {
			inspect(s, ladders)
		}
	}
	route.Zones = concerned
	next := &Running{Grid: g, Plan: p}
	route.Kept = running.keptModes(&route, running.Grid, next)
	loaded := running.toLoad(next)
	route.Waves = wavesOf(route.Waves, func(at Place) bool { return loaded[running.Plan.Zones[at.Zone].Relays[at.Relay].Name] })
	route.renumber(running.Plan, from.Plan)
	return p, route, nil
}

// asAble reports whether some zones have lost none of their modes, but for those of switches that have gone, and those for ties on a fire day.
func asAble(from, to *plan.Plan, zones []int) bool {
	gone := func(m plan.Mode) bool {
		return m.Kind != plan.Ordered && !slices.ContainsFunc(to.Sites, func(s plan.Site) bool { return s.Transfer && s.Name == m.Name })
	}
	return !slices.ContainsFunc(zones, func(z int) bool {
		return len(slices.DeleteFunc(slices.Clone(to.Zones[z].Modes), gone)) < len(slices.DeleteFunc(slices.Clone(from.Zones[z].Modes), gone))
	})
}

// SameSettings reports whether the same is entered in a relay under two plans: its groups, and its heartbeat's timers.
func SameSettings(a, b *plan.Relay) bool {
	entered := func(r *plan.Relay) []any {
		return []any{r.Ladder, append([]protection.Settings{}, r.Others...), r.Timeout, r.Stagger}
	}
	return sameJSON(entered(a), entered(b))
}

// Rewired names the relays that have other CTs, or are of another type, in the second grid. The same
// settings in primary amps must be entered in those anew.
func Rewired(before, after *grid.Grid) map[string]bool {
	was, rewired := map[string]*grid.Relay{}, map[string]bool{}
	for i := range before.Relays {
		was[before.Relays[i].Name] = &before.Relays[i]
	}
	for i := range after.Relays {
		is := &after.Relays[i]
		if old := was[is.Name]; old != nil && (old.CTRatio != is.CTRatio || old.Spec().Name != is.Spec().Name) {
			rewired[is.Name] = true
		}
	}
	return rewired
}

// NewBreakers names the relays whose breaker takes another time in the second grid. An order counts on its changing in that relay's wave.
func NewBreakers(before, after *grid.Grid) map[string]bool {
	names := map[string]bool{}
	for _, was := range before.Relays {
		names[was.Name] = replaced(was, after).BreakerS != was.BreakerS
	}
	return names
}

// keeper returns what copies a part from the running plan, unless it has one of some zones.
func keeper(running *plan.Plan, g *grid.Grid, zones []int) func(*plan.Plan, *grid.Part) bool {
	old := numberedAs(g, running)
	return func(p *plan.Plan, part *grid.Part) bool {
		if len(part.Feeders) == 0 || slices.Contains(zones, part.Feeders[0]) {
			return false
		}
		for _, z := range part.Feeders {
			p.Zones[z] = old.Zones[z]
		}
		for first, own := range [...][]int{part.Sites, part.Transfers, part.Islands} {
			first = [...]int{0, len(g.Sites), len(g.Sites) + len(g.Transfers)}[first]
			for _, i := range own {
				p.Sites[first+i] = old.Sites[first+i]
			}
		}
		return true
	}
}

// changedParts lists the parts of the first grid that the second has otherwise, or lacks. It also lists the feeders of both that are in no other part of the first.
func changedParts(before, after *grid.Grid) (changed []*grid.Part, feeders []int, err error) {
	olds, news, same := before.Parts(), after.Parts(), map[int]bool{}
	for _, old := range olds {
		differs, err := differsIn(old, olds, news)
		if err != nil {
			return nil, nil, err
		}
		if differs {
			changed = append(changed, old)
		}
		for _, feeder := range old.Feeders {
			same[feeder] = !differs
		}
	}
	for _, part := range slices.Concat(olds, news) {
		feeders = append(feeders, slices.DeleteFunc(slices.Clone(part.Feeders), func(feeder int) bool { return same[feeder] })...)
	}
	if len(feeders) == 0 {
		return nil, nil, errors.New("it differs from the running grid on no feeder")
	}
	slices.Sort(feeders)
	return changed, slices.Compact(feeders), nil
}

// differsIn compares one of the running parts with those of the next grid. A feeder that comes may tie it to others, and one that goes may split it.
func differsIn(old *grid.Part, running, next []*grid.Part) (bool, error) {
	if len(sharing(next, old)) == 0 {
		return len(old.Feeders) > 0, nil
	}
	olds, news := []*grid.Part{old}, []*grid.Part(nil)
	for count := 0; count != len(olds); {
		count, news = len(olds), sharing(next, grid.Join(olds...))
		olds = sharing(running, grid.Join(news...))
	}
	before, after := grid.Join(olds...), grid.Join(news...)
	if len(olds)+len(news) > 2 && slices.Equal(before.Feeders, after.Feeders) {
		return false, fmt.Errorf("%s is no longer connected to the same feeders", old.Grid.Feeders[old.Feeders[0]].Name)
	}
	was, wasErr := fingerprint(before)
	is, isErr := fingerprint(after)
	if err := errors.Join(wasErr, isErr); err != nil || bytes.Equal(was, is) && slices.Equal(relayNames(before), relayNames(after)) {
		return false, err
	}
	return true, cmp.Or(checkOneAtATime(before, after), checkPosts(before, after))
}

// fingerprint is all that a part's plan depends on.
func fingerprint(part *grid.Part) ([]byte, error) {
	g := part.Excerpt()
	g.Name, g.LeftOut, g.Assumed, g.RelayTypes, g.Curves = "", nil, nil, nil, nil
	return g.Text()
}

// relayNames has those on lines that are never closed too.
func relayNames(part *grid.Part) (names []string) {
	for i := range part.Grid.Relays {
		if relay := &part.Grid.Relays[i]; slices.Contains(part.Feeders, relay.Feeder) {
			names = append(names, relay.Name)
		}
	}
	return names
}
