package agent

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
)

// A new log finds its zone's mode from the devices. None of them shows a bypass, so that is never inferred:
// it is an operator's word. What the API, an old disk or a node remembers only makes the zone wait for that word.

// doubt returns the relay that an operator must speak for before the mode is found, if any.
func (l *leader) doubt() node.ID {
	remembered := []node.ID{l.modes.Doubted}
	for r := range l.relays {
		remembered = append(remembered, l.relays[r].report.Out)
	}
	for _, id := range remembered {
		if l.modes.Unknown && l.modes.Out == 0 && sparable(l.zone, id) && !l.relays[id.Index()].inService {
			return id
		}
	}
	return 0
}

// sparable reports whether a zone can have a relay out.
func sparable(zone *plan.Zone, id node.ID) bool {
	return id == node.Relay(zone.Index, id.Index()) && zone.Sparable(id.Index())
}

// findable reports whether a zone whose mode is unknown would, with a relay out, find itself proven without it.
func (l *leader) findable(now node.Time, out node.ID) bool {
	trial, saved := *l, *l.saved
	trial.modes.Out, saved.Modes.Out, trial.saved, trial.relays = out, out, &saved, slices.Clone(l.relays)
	trial.discover(now)
	m := &trial.modes
	return l.doubt() == 0 && !m.Unknown && (m.In == 0 || trial.spares(m.In)) && (m.Serves == 0 || trial.spares(l.zone.ModeOf(m.Serves.Index())))
}

// discover finds out where a zone stands whose log does not say. The devices remember their groups,
// and any mode in whose order those have a place is proven for them. A person's choice is no evidence of
// which, and is waited for until it is released.
func (l *leader) discover(now node.Time) {
	groups, normal := make([]plan.Group, len(l.relays)), true
	for r := range l.relays {
		relay, planned := &l.relays[r], &l.zone.Relays[r]
		if groups[r] = planned.Default(); l.isOut(r) {
			continue
		}
		if len(planned.Others) > 0 && (!relay.answered || relay.report.Unsure || relay.report.Local && now >= relay.restoreBy) {
			return
		}
		if len(planned.Others) > 0 {
			groups[r], normal = relay.report.Group, normal && relay.report.Group <= planned.Default()
		}
	}
	m, confirmed := l.modes, l.modes.Ordered
	if m.Serves != 0 { // the operator's word, which is no evidence of a permit
		m.Serves, confirmed = 0, l.zone.ModeOf(m.Serves.Index())
	}
	for i := range l.sites {
		switch s := &l.sites[i]; {
		case s.plan.Control != plan.Switched:
		case !s.answered:
			// It may be Away on the lost log's permit, unless that needed moves which have not been made.
			if !normal || !l.movesFor(s.id) || !l.silent(now, &s.contact) {
				return
			}
		case s.standing.Position == plan.Away:
			m.Serves = s.id
		}
	}
	if normal {
		// Leases may be running, so any mode is entered afresh. The lost log can have permitted only a switch that needs no move.
		m.Unknown, m.Away = false, m.Serves != 0 && !l.movesFor(m.Serves)
		l.modes = m
		return
	}
	if m.Serves != 0 && l.stayUnder(now, m, groups) {
		return
	}
	// The likeliest first. A switch that is Open stays so until the relays are back.
	var candidates []int
	for i := range l.sites {
		if s := &l.sites[i]; l.isolates(s) && s.standing.Position == plan.Open {
			candidates = append(candidates, l.zone.ModeOf(s.plan.Index))
		}
	}
	if m.Serves == 0 {
		candidates = append(candidates, confirmed)
	}
	for _, kind := range [...]plan.Kind{plan.Ordered, plan.Island, plan.Restoration} {
		for i := range l.zone.Modes {
			if l.zone.Modes[i].Kind == kind {
				candidates = append(candidates, i+1)
			}
		}
	}
	// Only an island that formed by itself, or a person, can have left the relays in a mode that needs the one that is out.
	if candidates = slices.DeleteFunc(candidates, func(mode int) bool { return mode == 0 || !l.fits(mode, groups) }); len(candidates) > 0 {
		l.resume(m, candidates[max(0, slices.IndexFunc(candidates, l.spares))], groups)
		return
	}
	// An island may have closed its boundary by itself. Its relays are safe nowhere but back in normal.
	for i, mode := range l.zone.Modes {
		if m.Serves == 0 && mode.Kind == plan.Island && l.explains(&mode, groups) {
			m.Unknown, m.In, m.Phase, m.Serves = false, i+1, node.Leaving, node.Site(mode.Switch)
			l.modes, l.change = m, l.changeAt(i+1, groups)
			return
		}
	}
}

// stayUnder takes up the mode of a switch that is Away, if the relays stand in it but for what people have done. Their choices
// may happen to fit another mode, on whose way back the other relays would leave the switch uncovered. It reports whether it has.
func (l *leader) stayUnder(now node.Time, m node.Modes, groups []plan.Group) bool {
	mode := l.zone.ModeOf(m.Serves.Index())
	if mode == 0 {
		return false
	}
	planned, change := &l.zone.Modes[mode-1], l.changeAt(mode, groups)
	var lacking []int
	for r := range l.relays {
		if l.telling(r) && (!change.Arrived(r, switching.Forward) || !change.Only(r, groups[r])) {
			lacking = append(lacking, r)
		}
	}
	// A node that has restarted does not know a person's choice, so one more relay may be such.
	oneMore := len(lacking) == 1 && groups[lacking[0]] >= l.zone.Relays[lacking[0]].Default()
	if !oneMore && !l.explains(planned, groups) {
		return false
	}
	m.Unknown, m.In, m.Phase, m.Locked = false, mode, node.Entering, planned.Isolated
	if len(lacking) == 0 {
		change.Closed(switching.Forward)
		m.Phase = node.Closed
		m.Away = true // the lost log may have had its permit
	} else if r := lacking[0]; !change.Only(r, groups[r]) {
		// The switch may have closed by itself in another mode. Then no release will come, and one move ends in this one's order.
		if slices.ContainsFunc(l.zone.Modes, func(other plan.Mode) bool { return l.explains(&other, groups) }) {
			l.relays[r].restoreBy = now + restoreWait
		}
		l.relays[r].astray, l.relays[r].local = true, true
	}
	l.modes, l.change = m, change
	return true
}

// telling reports whether a relay's group is evidence of the mode.
func (l *leader) telling(r int) bool { return !l.relays[r].local && !l.isOut(r) }

// explains reports whether a mode's order has a place for the groups that are evidence.
func (l *leader) explains(mode *plan.Mode, groups []plan.Group) bool {
	groups = slices.Clone(groups)
	for r := range l.relays {
		if !l.telling(r) {
			mode, groups[r] = mode.Without(r), l.zone.Relays[r].Default()
		}
	}
	return switching.NewChange(l.zone, mode).Holds(groups)
}

// changeAt returns a mode's change, with the relays known to be on those groups that are evidence.
func (l *leader) changeAt(mode int, groups []plan.Group) *switching.Change {
	change := l.newChange(mode)
	for r := range l.relays {
		if l.telling(r) {
			change.Answered(r, 0, groups[r])
		}
	}
	return change
}

// movesFor reports whether any of the zone's relays must move before a switch is permitted.
func (l *leader) movesFor(id node.ID) bool {
	mode := l.zone.ModeOf(id.Index())
	return mode > 0 && len(l.zone.Modes[mode-1].Moves) > 0
}

// fits reports whether a mode's order has a place for some groups, with its switch where it is.
func (l *leader) fits(mode int, groups []plan.Group) bool {
	planned := &l.zone.Modes[mode-1]
	return (!planned.Isolated || l.sites[l.siteAt[planned.Switch]].standing.Position != plan.Home) && l.explains(planned, groups)
}

// resume takes up a change that the relays were found in.
func (l *leader) resume(m node.Modes, mode int, groups []plan.Group) {
	m.Unknown, m.In, m.Phase, l.change = false, mode, node.Entering, l.changeAt(mode, groups)
	wanted := mode == m.Ordered && m.Serves == 0
	if planned := &l.zone.Modes[mode-1]; planned.Kind != plan.Ordered {
		// It has answered a grant that had no permit, and is not Away.
		s := &l.sites[l.siteAt[planned.Switch]]
		m.Serves, m.Locked, wanted = s.id, planned.Isolated, s.wants()
	}
	if l.modes = m; !wanted || !l.mayEnter(mode) {
		l.modes.Phase = node.Leaving // the groups may be another mode's as well
	}
}
