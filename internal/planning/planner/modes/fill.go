package modes

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
)

// Fill writes the modes into a plan that has the part's ladders, and sets its switches. The zones'
// own lists of sites are left to the caller. slots gives each of the grid's relays its place in its zone.
func (m *Modes) Fill(p *plan.Plan, slots []int) {
	normalS := m.normalTimes()
	for _, zone := range m.Part.Feeders {
		p.Zones[zone].LongestS = m.longestIn(zone, normalS)
	}
	for _, c := range slices.Concat(m.list, m.onward) {
		switch zone := p.Zones[c.zones()[0]]; {
		case c.base != nil:
			if c.refused != "" {
				zone.Lacks = append(zone.Lacks, c.name+": "+c.refused)
			}
		case c.kind != plan.Ordered:
			p.Sites[c.site].Refused, p.Sites[c.site].Control = c.refused, plan.Switched
		case c.lacksFastTrip():
			why := cmp.Or(c.shortfall, &plan.Shortfall{Cause: c.refused, Remedy: "give that relay more setting groups, or its true type"})
			zone.Lacks, zone.Remedy = append(zone.Lacks, plan.FastTrip+": "+why.Cause), why.Remedy
		}
		if c.refused != "" {
			continue
		}
		times := m.clearingTimes(c, normalS)
		for _, zone := range c.zones() {
			mode := m.modeIn(zone, c, slots)
			mode.LongestS = m.longestIn(zone, times)
			if c.kind == plan.Island {
				mode.LongestS = max(mode.LongestS, wholeMs(c.ending.battery.longestS(c.ending.battery.own)))
			}
			p.Zones[zone].Modes = append(p.Zones[zone].Modes, mode)
		}
	}
	m.FillGroups(p, slots)
	for r := range m.others {
		relay := &p.Zones[m.relay(r).Feeder].Relays[slots[m.Part.Relays[r]]]
		relay.BlindExposes = exposes(m.relay(r)) && len(p.Zones[m.relay(r).Feeder].Modes) > 0
		if p.Zones[m.relay(r).Feeder].FireRisk() {
			relay.OnTie, relay.Pin = m.parent[r] == onTie, pinOf(m.relay(r))
		}
	}
	for _, c := range m.list {
		for _, r := range c.waitingReclosers(person) {
			p.Zones[c.feeder].Relays[slots[m.Part.Relays[r]]].Full = m.oneShotOf(r) == nil && m.full(r)
		}
	}
	for _, rival := range m.rivals {
		rival.fill(p, slots)
	}
	for _, transfer := range m.Part.Transfers {
		site := &p.Sites[len(m.Part.Grid.Sites)+transfer]
		if slices.ContainsFunc(site.Zones, func(zone int) bool { return len(p.Zones[zone].Modes) > 0 }) {
			site.Control = plan.Switched
		}
	}
}

// FillGroups writes only the groups of the modes. The receiver may be nil.
func (m *Modes) FillGroups(p *plan.Plan, slots []int) {
	for r := 0; m != nil && r < len(m.others); r++ {
		relay := &p.Zones[m.relay(r).Feeder].Relays[slots[m.Part.Relays[r]]]
		for _, group := range m.others[r] {
			relay.Others = append(relay.Others, group.Settings)
		}
	}
}

// admit gives a change's groups their places on the relays, or refuses it if they do not fit.
// Groups that are alike share a place.
func (m *Modes) admit(c *change) {
	if c.refused != "" {
		return
	}
	more := slices.Clone(m.others)
	for r, path := range c.paths {
		for step := 1; step < len(path); step++ {
			if i := slices.IndexFunc(more[r], func(g *Group) bool { return reflect.DeepEqual(g, path[step]) }); i >= 0 {
				path[step] = more[r][i]
			} else {
				more[r] = append(slices.Clip(more[r]), path[step])
			}
		}
		if failure := m.holds(r, path, len(more[r])); failure != nil {
			c.refuse(failure.Problem)
		}
	}
	if c.refused == "" {
		m.others = more
	}
}

// holds checks that a relay can take the groups of a path, among so many others than its ladder's.
func (p *part) holds(r int, path []*Group, others int) *proof.Failure {
	relay := p.relay(r)
	if needed := len(p.ladders[r]) + others; len(path) > 1 && needed > relay.Groups {
		return &proof.Failure{
			Problem: fmt.Sprintf("%s would need %d groups, and has %d", relay.Name, needed, relay.Groups), Advice: "give " + relay.Name + " more setting groups",
		}
	}
	for _, group := range path[1:] {
		if err := relay.Takes(&group.Settings); err != nil {
			return &proof.Failure{Problem: fmt.Sprintf("%s: %v", relay.Name, err), Advice: "give " + relay.Name + " its true type"}
		}
	}
	return nil
}

// numberOf is the number that one of a relay's others has in the plan.
func (m *Modes) numberOf(r int, group *Group) plan.Group {
	return plan.Group(len(m.ladders[r]) + slices.Index(m.others[r], group) + 1)
}

// modeIn is one zone's share of a change. No move waits for one in another zone.
func (m *Modes) modeIn(zone int, c *change, slots []int) plan.Mode {
	mode := plan.Mode{Name: c.name, Kind: c.kind, Moves: []plan.Move{}, GroundOhm: c.groundOhm, SideSteps: m.sideSteps(c, slots)}
	if len(c.unbacked) > 0 {
		mode.GivesUp = []string{Backup}
	}
	for _, r := range c.unbacked {
		if m.relay(r).Feeder == zone {
			mode.Unbacked = append(mode.Unbacked, slots[m.Part.Relays[r]])
		}
	}
	if c.kind != plan.Ordered {
		mode.Switch, mode.Isolated = c.site, c.kind == plan.Island && c.ordered == nil || c.kind == plan.Restoration && zone == c.fed
		mode.GivesUp = append(mode.GivesUp, c.ending.givesUp...)
	}
	if c.base != nil {
		mode.From = c.base.name
	}
	if c.base != nil || c.forFire() {
		mode.GivesUp = append(mode.GivesUp, c.givenUpForFire()...)
	}
	if c.kind == plan.Island {
		mode.Sheds = m.sheds(c.ending, c.paths)
	}
	for _, r := range m.spares(c, zone) {
		mode.Spares = append(mode.Spares, slots[m.Part.Relays[r]])
	}
	numbers := map[int]int{}
	for i, step := range c.order {
		if m.relay(step.relay).Feeder != zone {
			continue
		}
		move := plan.Move{Relay: slots[m.Part.Relays[step.relay]], To: m.numberOf(step.relay, c.paths[step.relay][step.step])}
		for _, before := range step.after {
			move.After = append(move.After, numbers[before])
		}
		numbers[i], mode.Moves = len(mode.Moves), append(mode.Moves, move)
	}
	return mode
}
