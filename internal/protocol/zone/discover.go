package zone

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
)

// A new log finds its zone's mode from the devices. None of them shows a bypass, so that is never inferred:
// it is an operator's word. What the API, an old disk or a node remembers only makes the zone wait for that word.

// doubt returns the relay that an operator must speak for before the mode is found, if any.
func (mo *modes) doubt() node.ID {
	remembered := append([]node.ID{mo.doubted}, mo.leases.stints.bypasses()...)
	for r := range mo.leases.relays {
		remembered = append(remembered, mo.leases.relays[r].report.Out, mo.leases.relays[r].report.OutBefore)
	}
	for _, id := range remembered {
		if mo.unknown() && id != mo.out && Sparable(mo.zone, id) && !mo.desk.inService(id.Index()) {
			return id
		}
	}
	return 0
}

// Sparable reports whether a zone can have a relay out.
func Sparable(zone *plan.Zone, id node.ID) bool {
	return id == node.Relay(zone.Index, id.Index()) && zone.Sparable(id.Index())
}

// read returns what the devices say, once all have been read but a relay that is out. A switch may have closed on the lost
// log's permit, so it may stay silent only if that needed moves which have not been made, nor undone by a person.
func (mo *modes) read(now node.Time, out node.ID) (g switching.Reading, complete bool) {
	g = switching.Reading{Zone: mo.zone, Positions: mo.switches.positions(), Out: switching.Nobody}
	for r := range mo.leases.relays {
		relay, planned := &mo.leases.relays[r], &mo.zone.Relays[r]
		g.Groups = append(g.Groups, planned.Default())
		switch {
		case relay.ID.Principal() == out:
			g.Out = r
		case len(planned.Others) == 0:
		case !relay.Answered || relay.report.Unsure:
			return g, false
		default:
			g.Groups[r] = planned.Fallback(relay.report.Group)
		}
	}
	for i := range mo.sites.all {
		s := &mo.switches.all[i]
		unheard := s.plan.Control == plan.Switched && !s.Answered
		if !unheard && !s.onlyPresumed(mo) {
			continue
		}
		if !mo.switches.movesFor(s.ID) || unheard && !s.Silent(now, mo.alarm) || mo.people.anyLocal() || !g.Normal() {
			return g, false
		}
	}
	return g, true
}

// allRead reports whether a zone whose mode is unknown has all that it needs to find it.
func (mo *modes) allRead(now node.Time) bool {
	if !mo.unknown() || mo.next() != mo.log.saved.Modes || mo.doubt() != 0 {
		return false
	}
	_, complete := mo.read(now, mo.out)
	return complete
}

// findable reports whether a zone whose mode is unknown stands where it is proven without a relay.
func (mo *modes) findable(now node.Time, out node.ID) bool {
	g, complete := mo.read(now, out)
	if mo.doubt() != 0 || !complete {
		return false
	}
	_, proven := g.Proven()
	return proven
}

// outOfReach reports whether a zone whose mode is unknown has read enough to know that it cannot go to a mode.
func (mo *modes) outOfReach(now node.Time, mode int) bool {
	g, complete := mo.read(now, mo.out)
	if mo.doubt() != 0 || !complete {
		return false
	}
	_, found := g.Towards(mode)
	return !found
}

// discover takes up a zone whose log does not say where it stands, by the rule in switching/find.go.
func (mo *modes) discover(now node.Time) {
	g, complete := mo.read(now, mo.out)
	if !complete || !g.Normal() && !mo.leases.ended(now) {
		return
	}
	if in := g.In(); !mo.certainty.hasGoal() && len(in) == 1 {
		mo.takeUp(g, in[0], in[0])
	} else if order, found := g.Towards(mo.ordered); mo.certainty.hasGoal() && found {
		mo.takeUp(g, order, mo.ordered)
	} else {
		mo.ordered, mo.certainty = 0, unstated // it is answered as refused, so it must not act later
	}
}

// takeUp has the relays on a mode's order, and the zone bound for a goal.
func (mo *modes) takeUp(g switching.Reading, order, goal int) {
	ordered, isOrder, byBegin := goal, mo.certainty.hasGoal(), mo.certainty == statedByBegin
	if goal != 0 && mo.zone.Modes[goal-1].Kind != plan.Ordered {
		// A switch's name is no order for normal, so it ends no fast trip that the relays are in or have come from.
		if mo.zone.Base(goal) == 0 {
			goal = mo.zone.ModeFor(mo.zone.Modes[goal-1].Switch, order, order)
		}
		ordered, isOrder = mo.zone.Base(goal), false
	}
	if mo.desk.book.Waived() {
		mo.standing = mo.desk.timetable.suspendWaivers(ordered)
	}
	// A standing order that explains the mode can still end it. Otherwise the mode stays, as if it had been ordered with no ID.
	leadsThere := func(mode int) bool { return goal != ordered && mo.zone.Extends(mode, ordered) }
	explained := !isOrder && (slices.Contains(mo.standing, cmp.Or(ordered, goal)) || slices.ContainsFunc(mo.standing, leadsThere))
	// A switch's groups do not show all that was ordered, so there a remembered order for fire stays.
	if goal != 0 && ordered == 0 && plan.ForFire(mo.zone.ModeName(mo.plain)) || leadsThere(mo.plain) {
		ordered = mo.plain
	}
	mo.certainty, mo.ordered = certain, ordered
	if !explained {
		mo.plain = mo.ordered
	}
	mo.follow(mo.standing)
	mo.switches.serveFoundAway(g)
	if g.Normal() {
		mo.switches.foundInNormal()
		return // leases may be running, so any mode is entered afresh
	}
	mo.in = order
	mo.change, _ = g.On(order)
	if planned := &mo.zone.Modes[order-1]; planned.Kind != plan.Ordered {
		mo.switches.foundInMode(planned)
	}
	mo.crews.meetCarriedHolds(byBegin)
	switch {
	case order == goal && mo.change.Complete():
		mo.switches.foundAtGoal(g)
	case order == mo.goal():
		mo.phase = node.Entering
	default:
		mo.phase = node.Leaving
	}
}
