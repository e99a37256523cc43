package zone

import (
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// meetModes takes up the log's modes, which may be from an earlier plan.
func (l *Leader) meetModes(now node.Time) {
	m := l.meetSwitches(l.saved.Modes)
	l.phased = now
	if _, listed := l.siteAt[m.Serves.Index()]; l.renumbered(m) ||
		m.Serves != 0 && (!listed || l.sites[l.siteAt[m.Serves.Index()]].plan.Control != plan.Switched) || m.Out != 0 && m.Out.Index() >= len(l.relays) {
		m = node.Modes{Unknown: true}
	}
	if m.Out != 0 && l.gone(m.Out.Index()) {
		m.Out, m.Returning = 0, false
	}
	m.Unknown = m.Unknown && Modal(l.zone)
	if !m.Unknown {
		m.Doubted, m.Stated = 0, false
	} else {
		m.Serves, m.Stated = 0, m.Stated || m.Ordered != 0 // an older release had no such flag
	}
	if l.modes = m; m.In != 0 {
		if l.change = l.newChange(m.In); m.Phase == node.Closed {
			l.change.Closed(switching.Forward)
		}
	}
}

// modeID and a mode's name are the ID of a note on its order. An older log's has some other.
const modeID = "mode "

// renumbered reports whether logged modes cannot mean what they did. A rollout checks only what is certified,
// and an entry that is not can outlast it on one disk.
func (l *Leader) renumbered(m node.Modes) bool {
	if max(m.Ordered, m.In) > len(l.zone.Modes) {
		return true
	}
	switched := func(mode int) bool { return mode != 0 && l.zone.Modes[mode-1].Kind != plan.Ordered }
	note, _ := l.desk.book.LastMode()
	return m.Ordered != 0 && note.Index == m.Ordered && strings.HasPrefix(note.ID, modeID) && note.ID != modeID+l.zone.ModeName(m.Ordered) ||
		!m.Unknown && switched(m.Ordered) || switched(m.In) && m.Serves != node.Site(l.zone.Modes[m.In-1].Switch)
}

// takeMode carries out an order for a mode, and notes it by name as well as by number.
func (l *Leader) takeMode(now node.Time, mode int, who wire.Author) {
	if !l.orderMode(now, mode) {
		l.desk.decide(wire.Note{}, wire.Impossible)
		return
	}
	for r := range l.relays {
		l.relays[r].sinceOrder = l.relays[r].number + 1
	}
	note := l.desk.deed(wire.ModeOrder, mode, who)
	if mode != 0 && l.zone.Modes[mode-1].Kind == plan.Ordered {
		note.ID = modeID + l.zone.ModeName(mode)
	}
	l.desk.decide(note, wire.Taken)
}

// gone reports whether an amendment has removed a relay. Nobody could end its bypass, or release it.
func (l *Leader) gone(r int) bool { return l.zone.Relays[r].Vacant() && l.zone.Relays[r].IsFuse() }

// Modal reports whether a zone's log can hold a mode, or a permit that never runs out.
func Modal(zone *plan.Zone) bool {
	return len(zone.Modes) > 0 || slices.ContainsFunc(zone.Sites, func(s plan.Site) bool { return s.Control == plan.Switched })
}

// moves is a mode's order, without the relay that is out.
func (l *Leader) moves(mode int) *plan.Mode {
	planned := &l.ordered.Modes[mode-1]
	if out := l.modes.Out; out != 0 && l.isOut(out.Index()) {
		return planned.Without(out.Index())
	}
	return planned
}

func (l *Leader) newChange(mode int) *switching.Change {
	return switching.NewChange(l.ordered, l.moves(mode))
}

// goal is the mode that the zone is making for.
func (l *Leader) goal() int {
	if l.serving() {
		return l.zone.ModeOf(l.modes.Serves.Index())
	}
	return l.modes.Ordered
}

func (l *Leader) direction() switching.Direction {
	if l.modes.Phase == node.Leaving {
		return switching.Back
	}
	return switching.Forward
}

// leasing reports whether the zone may start a lease: it is in normal, and is to stay there.
func (l *Leader) leasing() bool {
	return l.change == nil && !l.modes.Unknown && l.modes.Out == 0 && l.goal() == 0 && !l.anyLocal() && !l.anyMisset()
}

// orderMode carries out an operator's order, and reports whether it could.
func (l *Leader) orderMode(now node.Time, mode int) bool {
	if l.modes.Unknown && mode <= len(l.zone.Modes) && l.outOfReach(now, mode) {
		return false
	}
	if l.modes.Unknown && mode <= len(l.zone.Modes) && (mode == 0 || l.zone.Modes[mode-1].Kind != plan.Ordered || l.spares(mode)) {
		l.modes.Ordered, l.modes.Stated = mode, true
		return true
	}
	if mode > len(l.zone.Modes) || mode > 0 && (l.zone.Modes[mode-1].Kind != plan.Ordered || l.modes.Serves != 0 || !l.spares(mode)) {
		return false
	}
	l.modes.Ordered = mode
	return true
}

// steer decides the phase of the next epoch. No epoch is in flight, so each is certified before the next.
func (l *Leader) steer(now node.Time) {
	m := &l.modes
	if m.Out != l.saved.Modes.Out || l.readmit(now) {
		return // a relay goes out, or comes back, in an epoch of its own
	}
	if m.Unknown {
		if m.Doubted = l.doubt(); m.Doubted == 0 {
			l.discover(now)
		}
		return
	}
	switch goal := l.goal(); {
	case m.In == 0:
		// No relay leaves normal's defaults while another has a lease, or a switch could close where the mode does not cover it.
		if goal != 0 && l.mayEnter(goal) && (!m.Away || l.serving()) && l.leasesEnded(now) && !l.anyLocal() && (m.Locked || !l.zone.Modes[goal-1].Isolated) {
			m.In, m.Phase = goal, node.Entering
			l.change = l.newChange(goal).Closed(switching.Back)
		}
	case goal != m.In && m.Phase != node.Leaving:
		if !m.Away {
			m.Phase = node.Leaving
		}
	case goal == m.In && m.Phase == node.Leaving && l.mayEnter(goal) && (!l.zone.Modes[m.In-1].Isolated || m.Locked):
		m.Phase = node.Entering
	case m.Phase != node.Closed && !l.blinded(now) && len(l.awaited()) == 0:
		if m.Phase == node.Leaving {
			m.In = 0
		}
		m.Phase = node.Closed
		l.watchSwitches(now) // so that the epoch that closes the change has the permit too
	}
}

func (l *Leader) leasesEnded(now node.Time) bool {
	ended := true
	for r := range l.relays {
		ended = (l.isOut(r) || l.reached(now, l.known.OnDefault(r))) && ended
	}
	return ended
}

// certifyModes follows the certificate of an epoch that had other modes before it.
func (l *Leader) certifyModes(now node.Time, before node.Modes) {
	if l.saved.Modes.Phase != before.Phase {
		l.phased = now
	}
	if l.modes.In == 0 && l.change != nil {
		l.change, l.sweepAt = nil, now // leases need their own pace again
	}
	l.certifyBypass(before)
}

// awaited lists the relays that are not known to be at the end of an open change.
func (l *Leader) awaited() (relays []int) {
	for r := range l.relays {
		if !l.change.Arrived(r, l.direction()) {
			relays = append(relays, r)
		}
	}
	return relays
}

// blinded reports whether a relay may still be blind for longer than any margin allows. No switch closes onto it.
func (l *Leader) blinded(now node.Time) bool {
	for r := range l.relays {
		if relay, planned := &l.relays[r], &l.zone.Relays[r]; planned.BlindExposes && !l.isOut(r) && relay.report.Busy && !l.reached(now, relay.sureAt+node.AtMost(planned.SwitchTime)) {
			return true
		}
	}
	return false
}

// named is the group that the next epoch names for a relay in a zone that is not in normal.
func (l *Leader) named(r int) plan.Group {
	if l.isOut(r) {
		return l.place(r)
	}
	if group := l.turn(r).Group; group != plan.Inactive {
		return group
	}
	return l.change.Next(r, l.direction())
}

// mayShift reports whether a relay may be granted a default.
func (l *Leader) mayShift(now node.Time, r int) bool {
	relay, unknown := &l.relays[r], l.modes.Unknown || l.saved.Modes.Unknown
	return relay.bootedInTime() && !relay.report.Unsure && !unknown && l.reached(now, relay.moveAfter)
}

// shift returns the grant that takes a relay from one default to another, if it may go now.
func (l *Leader) shift(now node.Time, r int) offer {
	relay, target := &l.relays[r], l.certificate.Groups[r]
	report := &relay.report
	switch {
	case !l.mayShift(now, r):
	case relay.local || relay.release != nil:
		return l.putBack(now, r)
	case report.Group == target:
		if report.Epoch == 0 && l.only(r, target) {
			return offer{group: target, from: target} // a node that has restarted needs an epoch
		}
	default:
		return l.stepUnder(r, l.certificate, l.saved.Modes.Phase)
	}
	return offer{}
}

// stepUnder returns the grant of a relay's next step, if its turn has come, and an epoch in that phase names it.
func (l *Leader) stepUnder(r int, c *node.Certificate, phase node.Phase) offer {
	relay, target := &l.relays[r], c.Groups[r]
	switch {
	case relay.report.Busy:
	case relay.lost && l.modes.Serves != 0: // a move that is never answered would keep the section from closing again
	case l.modes.Phase == node.Closed || l.modes.Phase != phase:
	case target == l.change.Next(r, l.direction()) && l.change.MayMove(r, l.direction()) && !l.anyLocal():
		return offer{group: target, from: relay.report.Group, step: true, epoch: c.Epoch}
	}
	return offer{}
}

// only reports whether a relay can be on no other group, but for falling back.
func (l *Leader) only(r int, group plan.Group) bool {
	switch {
	case l.relays[r].astray || l.modes.Unknown || l.isOut(r):
		return false
	case l.change != nil:
		return l.change.Only(r, group)
	}
	return l.known.Only(r, group)
}
