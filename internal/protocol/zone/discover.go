package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A new log finds its zone's mode from the devices. None of them shows a bypass, so that is never inferred:
// it is an operator's word. What the API, an old disk or a node remembers only makes the zone wait for that word.

// doubt returns the relay that an operator must speak for before the mode is found, if any.
func (l *Leader) doubt() node.ID {
	remembered := []node.ID{l.modes.Doubted}
	for r := range l.relays {
		remembered = append(remembered, l.relays[r].report.Out, l.relays[r].report.OutBefore)
	}
	for _, id := range remembered {
		if l.modes.Unknown && id != l.modes.Out && Sparable(l.zone, id) && !l.inService(id.Index()) {
			return id
		}
	}
	return 0
}

// inService reports whether this log has an operator's word that a relay is not bypassed.
func (l *Leader) inService(r int) bool {
	_, said := l.desk.book.Find(func(n wire.Note) bool { return n.Hold == wire.Hold{Subject: wire.InServiceOrder, Index: r} })
	return said
}

// Sparable reports whether a zone can have a relay out.
func Sparable(zone *plan.Zone, id node.ID) bool {
	return id == node.Relay(zone.Index, id.Index()) && zone.Sparable(id.Index())
}

// read returns what the devices say, once all have been read but a relay that is out. A switch may have closed on the lost
// log's permit, so it may stay silent only if that needed moves which have not been made, nor undone by a person.
func (l *Leader) read(now node.Time, out node.ID) (g switching.Reading, complete bool) {
	g = switching.Reading{Zone: l.ordered, Positions: l.positions(), Out: switching.Nobody}
	for r := range l.relays {
		relay, planned := &l.relays[r], &l.zone.Relays[r]
		g.Groups = append(g.Groups, planned.Default())
		switch {
		case relay.ID == out:
			g.Out = r
		case len(planned.Others) == 0:
		case !relay.Answered || relay.report.Unsure:
			return g, false
		default:
			g.Groups[r] = planned.Fallback(relay.report.Group)
		}
	}
	for i := range l.sites {
		s := &l.sites[i]
		if s.plan.Control == plan.Switched && !s.Answered && (!l.movesFor(s.ID) || !s.Silent(now, l.alarm) || l.anyLocal() || !g.Normal()) {
			return g, false
		}
	}
	return g, true
}

// allRead reports whether a zone whose mode is unknown has all that it needs to find it.
func (l *Leader) allRead(now node.Time) bool {
	if !l.modes.Unknown || l.modes != l.saved.Modes || l.doubt() != 0 {
		return false
	}
	_, complete := l.read(now, l.modes.Out)
	return complete
}

// findable reports whether a zone whose mode is unknown stands where it is proven without a relay.
func (l *Leader) findable(now node.Time, out node.ID) bool {
	g, complete := l.read(now, out)
	if l.doubt() != 0 || !complete {
		return false
	}
	_, proven := g.Proven()
	return proven
}

// outOfReach reports whether a zone whose mode is unknown has read enough to know that it cannot go to a mode.
func (l *Leader) outOfReach(now node.Time, mode int) bool {
	g, complete := l.read(now, l.modes.Out)
	if l.doubt() != 0 || !complete {
		return false
	}
	_, found := g.Towards(mode)
	return !found
}

// discover takes up a zone whose log does not say where it stands, by the rule in switching/find.go.
func (l *Leader) discover(now node.Time) {
	m := &l.modes
	g, complete := l.read(now, m.Out)
	if !complete || !g.Normal() && !l.leasesEnded(now) {
		return
	}
	if in := g.In(); !m.Stated && len(in) == 1 {
		l.takeUp(g, in[0], in[0])
	} else if order, found := g.Towards(m.Ordered); m.Stated && found {
		l.takeUp(g, order, m.Ordered)
	} else {
		m.Ordered, m.Stated = 0, false // it is answered as refused, so it must not act later
	}
}

// takeUp has the relays on a mode's order, and the zone bound for a goal.
func (l *Leader) takeUp(g switching.Reading, order, goal int) {
	m := &l.modes
	m.Unknown, m.Stated, m.Ordered = false, false, 0
	if goal != 0 && l.zone.Modes[goal-1].Kind == plan.Ordered {
		m.Ordered = goal
	}
	if away := slices.Index(g.Positions, plan.Away); away >= 0 {
		m.Serves = l.sites[away].ID
	}
	if g.Normal() {
		// Leases may be running, so any mode is entered afresh. The lost log can have permitted only a switch that needs no move.
		m.Away = m.Serves != 0 && !l.movesFor(m.Serves)
		return
	}
	m.In = order
	l.change, _ = g.On(order)
	if planned := &l.zone.Modes[order-1]; planned.Kind != plan.Ordered {
		// Its switch is not closed against it, and has answered a grant that had no permit.
		m.Serves, m.Locked = node.Site(planned.Switch), planned.Isolated
	}
	switch {
	case order == goal && l.change.Complete():
		m.Away = slices.Contains(g.Positions, plan.Away) // the lost log may have had its permit
	case order == l.goal():
		m.Phase = node.Entering
	default:
		m.Phase = node.Leaving
	}
}

// movesFor reports whether any of the zone's relays must move before a switch is permitted.
func (l *Leader) movesFor(id node.ID) bool {
	mode := l.zone.ModeOf(id.Index())
	return mode > 0 && len(l.zone.Modes[mode-1].Moves) > 0
}
