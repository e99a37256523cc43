package planner

import (
	"bytes"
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
// It is proven on the running grid, so sites connect, and relays go in or out of service, after its last wave.
func Amend(running Running, g *grid.Grid, options Options) (p *plan.Plan, route Route, err error) {
	if err := running.Plan.Fits(running.Grid); err != nil {
		return nil, Route{}, fmt.Errorf("the running plan is not the running grid's: %w", err)
	}
	changed, err := changedParts(running.Grid, g)
	if err != nil {
		return nil, Route{}, err
	}
	var zones []int
	for _, part := range changed {
		zones = append(zones, part.Feeders...)
	}
	slices.Sort(zones)
	if options.keep, err = keeper(running.Plan, g, zones); err != nil {
		return nil, Route{}, err
	}
	var mu sync.Mutex
	var proven map[*study.Study][]study.Ladder
	inspect := options.Inspect // it must see only the attempt that stands
	options.After, running.amending = &running, true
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
		if route, err = changeover(changed, &running, &Running{Grid: g, Plan: p}); err == nil && asAble(running.Plan, p, zones) {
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
	route.Zones = zones
	next := &Running{Grid: g, Plan: p}
	route.Kept = running.keptModes(&route, running.Grid, next)
	loaded := running.toLoad(next)
	route.Waves = wavesOf(route.Waves, func(at Place) bool { return loaded[running.Plan.Zones[at.Zone].Relays[at.Relay].Name] })
	return p, route, nil
}

// asAble reports whether some zones have lost none of their modes.
func asAble(from, to *plan.Plan, zones []int) bool {
	return !slices.ContainsFunc(zones, func(z int) bool { return len(to.Zones[z].Modes) < len(from.Zones[z].Modes) })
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
func keeper(running *plan.Plan, g *grid.Grid, zones []int) (func(*plan.Plan, *grid.Part) bool, error) {
	blank, err := newAssembly(g, nil, false)
	if err != nil {
		return nil, err
	}
	old := new(plan.Roster).With(blank.plan).Number(running)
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
	}, nil
}

// changedParts lists the parts of the first grid that the second has otherwise.
func changedParts(before, after *grid.Grid) (changed []*grid.Part, err error) {
	if !slices.EqualFunc(before.Feeders, after.Feeders, func(a, b grid.Feeder) bool { return a.Name == b.Name && a.Agents == b.Agents }) ||
		!slices.EqualFunc(before.Transfers, after.Transfers, func(a, b grid.Transfer) bool { return a.Name == b.Name && a.From == b.From && a.To == b.To }) ||
		!slices.EqualFunc(before.Islands, after.Islands, func(a, b grid.Island) bool { return a.Name == b.Name && a.Feeder == b.Feeder }) {
		return nil, errors.New("it must have the running grid's feeders, agents, transfers and islands, in the same order")
	}
	parts := after.Parts()
	for _, old := range before.Parts() {
		if len(old.Feeders) == 0 {
			continue
		}
		name := before.Feeders[old.Feeders[0]].Name
		i := slices.IndexFunc(parts, func(part *grid.Part) bool { return slices.Equal(part.Feeders, old.Feeders) })
		if i < 0 {
			return nil, fmt.Errorf("%s is no longer connected to the same feeders", name)
		}
		was, wasErr := fingerprint(old)
		is, isErr := fingerprint(parts[i])
		if err := errors.Join(wasErr, isErr); err != nil {
			return nil, err
		}
		had, has := relayNames(old), relayNames(parts[i])
		if bytes.Equal(was, is) && slices.Equal(had, has) {
			continue
		}
		// No plan covers the time between two relays' going in or out of service.
		moved := slices.DeleteFunc(slices.Concat(had, has), func(r string) bool { return slices.Contains(had, r) && slices.Contains(has, r) })
		if len(moved) > 1 {
			return nil, fmt.Errorf("it adds or removes both %s and %s at the substation of %s: make those changes one at a time", moved[0], moved[1], name)
		}
		if err := checkPosts(old, parts[i]); err != nil {
			return nil, err
		}
		changed = append(changed, old)
	}
	if len(changed) == 0 {
		return nil, errors.New("it differs from the running grid on no feeder")
	}
	return changed, nil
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
