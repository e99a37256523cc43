package modes

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Bridge is listed among the modes of a group that a change may pass through.
const Bridge = "bridge"

// Given is a utility's own groups for one relay, besides normal's.
type Given struct {
	// Groups are in the order of their numbers, and DefaultNumber is that of normal's default.
	Groups        []GivenGroup
	DefaultNumber int
	// Stays names the modes in which it keeps that default.
	Stays []string
}

// GivenGroup is a default, with the modes that it serves.
type GivenGroup struct {
	Group
	Modes []string
}

const noGroups = "the table has no groups for it"

// verifier judges a utility's own modes.
type verifier struct {
	*part
	given []Given
}

func newVerifier(s *study.Study, ladders []study.Ladder, given []Given) (*verifier, error) {
	p, err := newPart(s, ladders)
	if err != nil {
		return nil, err
	}
	p.restsIn = func(r int, _ bool) bool {
		return slices.ContainsFunc(given[r].Groups, func(g GivenGroup) bool { return !g.Trips() })
	}
	for _, away := range p.aways {
		away[false] = away[true] // the groups say which relays rest, and may need the closer bounds
	}
	return &verifier{p, given}, nil
}

// Verify proves the modes that some groups serve, and finds the order of each change. A relay with
// no group for a mode keeps its normal default. A mode that the grid asks for and the groups do not
// name is done without, as is a transfer that is barred. normalFails says that normal's own proof has failed.
func Verify(s *study.Study, ladders []study.Ladder, given []Given, normalFails bool) (*Modes, []proof.Failure, error) {
	v, err := newVerifier(s, ladders, given)
	if err != nil {
		return nil, nil, err
	}
	v.normalFails = normalFails
	m, failures := &Modes{part: v.part, others: make([][]*Group, len(given))}, v.seat()
	failures = append(failures, v.checkOneShots()...)
	for r := range given {
		for i := range given[r].Groups {
			m.others[r] = append(m.others[r], &given[r].Groups[i].Group)
		}
	}
	for _, c := range v.changes() {
		judge, name, named := v.judge, c.name, v.names(c)
		if c.forFire() {
			judge = v.judgeForFire
		}
		if len(failures) == 0 {
			c.first = m.firstOf(c)
		}
		found := judge(c)
		for i := range found {
			found[i].State = strings.TrimSuffix(fmt.Sprintf("mode %s; %s", name, found[i].State), "; ")
		}
		switch {
		case len(found) > 0 && named:
			failures = append(failures, found...)
		case len(found) > 0:
			c.refuse(noGroups)
		}
		m.list = append(m.list, c)
	}
	return m, append(failures, v.verifyFireDays(m)...), nil
}

// seat completes the groups, and checks them against their relays.
func (v *verifier) seat() (failures []proof.Failure) {
	for r := range v.given {
		relay, groups := v.relay(r), v.given[r].Groups
		v.moves[r], v.normal[r].Number = len(groups) > 0, max(1, v.given[r].DefaultNumber)
		fail := func(number int, problem string) {
			failures = append(failures, proof.Failure{
				Relay: relay.Name, Group: number, Problem: problem, Transfer: study.Normal, Advice: "change the groups, or correct the relay in the grid",
			})
		}
		if count := len(v.ladders[r]) + len(groups); len(groups) > 0 && count > relay.Groups {
			fail(count, "has more groups than the relay can switch between")
		}
		if used := slices.IndexFunc(groups, func(g GivenGroup) bool { return len(g.Modes) > 0 }); used >= 0 && pinOf(relay) == plan.BlindForLong {
			fail(groups[used].Number, fmt.Sprintf("is for a mode, but the relay is blind for %v when it changes group, and has no accept_blind", relay.SwitchTime))
		}
		for i := range groups {
			if g := &groups[i]; g.Trips() {
				g.Settings = complete(relay, g.Settings, TripsOnce(g.Modes))
				if err := relay.Takes(&g.Settings); err != nil {
					fail(g.Number, "has a setting outside its type: "+err.Error())
				}
			}
		}
	}
	return failures
}

// modesOf lists what a feeder's groups name, in the order in which they first do.
func (v *verifier) modesOf(feeder int) (names []string) {
	for r, given := range v.given {
		listed := slices.Clone(given.Stays)
		for _, g := range given.Groups {
			listed = append(listed, g.Modes...)
		}
		for _, name := range listed {
			if isMode := name != Bridge && name != plan.OneShot; v.relay(r).Feeder == feeder && isMode && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

func (v *verifier) names(c *change) bool {
	return slices.ContainsFunc(c.zones(), func(zone int) bool { return slices.Contains(v.modesOf(zone), c.name) })
}

// changes lists those that the grid asks for, and the utility's own.
func (v *verifier) changes() []*change {
	g := v.Part.Grid
	changes := slices.DeleteFunc(v.asked(), func(c *change) bool { return c.name == plan.HeadAlone })
	for _, feeder := range v.Part.Feeders {
		for _, name := range v.modesOf(feeder) {
			if !slices.ContainsFunc(changes, func(c *change) bool { return c.name == name && slices.Contains(c.zones(), feeder) }) && !isSwitch(g, name) {
				changes = append(changes, &change{name: name, kind: plan.Ordered, feeder: feeder})
			}
		}
	}
	return changes
}

// isSwitch says whether a mode is named after a transfer or an island.
func isSwitch(g *grid.Grid, name string) bool {
	return slices.ContainsFunc(g.Transfers, func(t grid.Transfer) bool { return t.Name == name || plan.FireDayName(t.Name) == name }) ||
		slices.ContainsFunc(g.Islands, func(i grid.Island) bool { return i.Name == name })
}

// judge gives a change its paths and its order, or says why it has none.
func (v *verifier) judge(c *change) []proof.Failure {
	if err := v.solve(c); err != nil {
		return []proof.Failure{{Problem: err.Error(), Advice: "take the mode out of the table", Transfer: study.Normal}}
	}
	return v.judgePaths(c, v.pathsOf(c))
}

// pathsOf takes each relay straight to its group for a change, if it has one.
//
// A relay with no group for a mode that ends in `+fast-trip` stays on its group for `fast-trip`.
//
//reference:modes Your own groups
func (v *verifier) pathsOf(c *change) paths {
	p := v.still()
	for r, given := range v.given {
		for i := range given.Groups {
			if slices.Contains(given.Groups[i].Modes, c.name) && slices.Contains(c.zones(), v.relay(r).Feeder) {
				p[r] = append(p[r], &given.Groups[i].Group)
			}
		}
	}
	return p
}

// judgePaths is judge for a change that has its worlds.
func (v *verifier) judgePaths(c *change, p paths) []proof.Failure {
	c.paths, c.order = p, nil
	if err := v.addRest(c); err != nil {
		return []proof.Failure{{Problem: err.Error(), Advice: "keep the relays outside the island on their normal groups", Transfer: study.Normal}}
	}
	var failures []proof.Failure
	for _, w := range [...]*world{c.ordered, c.rest, c.ending} {
		if w != nil {
			failures = append(failures, w.prove(c.paths.last(), nil)...)
		}
	}
	switch {
	case len(failures) > 0:
		return failures
	case c.kind == plan.Island:
		if failure := v.orderIsland(c); failure != nil {
			return []proof.Failure{*failure}
		}
	default:
		if failure := v.order(c); failure != nil {
			return []proof.Failure{*failure}
		}
	}
	c.measure()
	v.proveBackups(c)
	return c.failures()
}

// cross gives a change the first order that is found: for its paths as they are, then with each choice of bridges
// for the relays of a world, those with the fewest first.
func (v *verifier) cross(c *change, w *world, find func(p paths, choosy []bool) (order, bool)) bool {
	const mostTries, mostBridges = 2000, 2
	type choice struct {
		paths  paths
		choosy []bool
		// from is the first relay that may still take a bridge.
		from int
	}
	queue := []choice{{c.paths, v.trunk, 0}}
	for i := 0; i < len(queue); i++ {
		tried := queue[i]
		if o, found := find(tried.paths, tried.choosy); found {
			c.paths, c.order = tried.paths, o
			return true
		}
		for r := tried.from; w != nil && r < len(v.given) && len(queue) < mostTries; r++ {
			path := tried.paths[r]
			for g := 0; g < len(v.given[r].Groups) && len(path) > 1 && len(path) < 2+mostBridges && w.postOf(r) != nil; g++ {
				if bridge := &v.given[r].Groups[g]; slices.Contains(bridge.Modes, Bridge) && !slices.Contains(path, &bridge.Group) {
					next := choice{slices.Clone(tried.paths), slices.Clone(tried.choosy), r}
					next.paths[r], next.choosy[r] = slices.Insert(slices.Clone(path), len(path)-1, &bridge.Group), true
					queue = append(queue, next)
				}
			}
		}
	}
	return false
}

// orderIsland makes an island live if it can be. Otherwise only the rest of its feeder must be safe on the way.
func (v *verifier) orderIsland(c *change) *proof.Failure {
	if home := v.onGrid(c); home != nil && home.proveEnd(c.paths) == nil &&
		v.cross(c, home, func(p paths, choosy []bool) (order, bool) { return liveOrder(home, c.ending, p, choosy) }) {
		c.ordered = home
		return nil
	}
	var stuck *hazard
	if v.cross(c, c.rest, func(p paths, choosy []bool) (order, bool) {
		o, also := gentlest(c, p, choosy)
		stuck = cmp.Or(stuck, also)
		return o, also == nil
	}) {
		return nil
	}
	return stuck.explain()
}

// order finds one for a change that is no island.
func (v *verifier) order(c *change) *proof.Failure {
	if v.extend(c) {
		return nil
	}
	var stuck *hazard
	if v.cross(c, c.ordered, func(p paths, choosy []bool) (order, bool) {
		o, also := findOrder(p, c.ordered.hazards(p), choosy)
		stuck = cmp.Or(stuck, also)
		return o, also == nil
	}) {
		v.extend(c) // it has its bridges now
		return nil
	}
	failure := *stuck.explain()
	failure.Problem = "leaves no safe order of moves: on the way it " + failure.Problem
	if stuck.instead != nil {
		other := stuck.instead.explain()
		failure.Problem += fmt.Sprintf(". The other way round, %s, group %d, %s", other.Relay, other.Group, other.Problem)
	}
	failure.Advice = "add a bridge group to it or its primary; or, since each end is safe, change by hand with the feeder dead: " + v.deadOrder(c)
	if v.normalFails {
		failure.Advice = "mend the failures in normal first, since the change starts there"
	}
	return &failure
}

// deadOrder says how to make a change while none of its relays carries current.
func (v *verifier) deadOrder(c *change) string {
	var heads, moves []string
	for _, post := range c.ordered.Posts {
		if post.Parent == nil {
			heads = append(heads, c.ordered.relay(post).Name)
		}
	}
	for r, path := range c.paths {
		if len(path) > 1 {
			moves = append(moves, fmt.Sprintf("%s to group %d", v.relay(r).Name, path[len(path)-1].Number))
		}
	}
	return fmt.Sprintf("open %s and keep the feeder's sites off; take %s, in any order; read each back; close", strings.Join(heads, ", "), strings.Join(moves, ", "))
}
