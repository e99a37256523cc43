package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// One bypassed relay may be declared out. The zone goes on without it once that is in the log, leases
// nothing, and enters only modes that spare it. It is let back in only on the group that it should have, and only
// at an operator's word that finds it there: one who has given up has been told to leave the bypass on.

// isOut reports whether the zone does without a relay.
func (l *Leader) isOut(r int) bool {
	return l.modes.Out == l.relays[r].ID && l.saved.Modes.Out == l.modes.Out
}

// spares reports whether a mode is proven without the relay that is out, if any is.
func (l *Leader) spares(mode int) bool {
	return l.modes.Out == 0 || mode > 0 && slices.Contains(l.zone.Modes[mode-1].Spares, l.modes.Out.Index())
}

// mayEnter is spares, but for a switch that is Away already and must be followed.
func (l *Leader) mayEnter(mode int) bool {
	return l.spares(mode) || l.modes.Serves != 0 && l.served().standing.Position == plan.Away
}

// orderBypass carries out an operator's order, and reports whether it could.
func (l *Leader) orderBypass(now node.Time, b *wire.Bypass) bool {
	m := &l.modes
	if b.Relay >= len(l.relays) {
		return false
	}
	switch id := l.relays[b.Relay].ID; {
	case b.InService:
		if m.Unknown && m.Out == id {
			m.Out, m.Returning = 0, false // it was named by mistake, and nothing has moved without it
		}
		return m.Out != id
	case m.Out == id:
		relay := &l.relays[b.Relay]
		if relay.letIn = l.letsIn(b); !b.Out && !relay.letIn {
			relay.askBack()
		}
		m.Returning = !b.Out
		return true
	case !b.Out && m.Unknown:
		return false // a lost log may have had it out, so it stays bypassed
	case !b.Out:
		l.relays[b.Relay].askBack()
		return m.Phase == node.Closed // after a lost log, it may have yet to be set
	case m.Out != 0 || l.saved.Modes.Out != 0 || !l.zone.MayBypass(b.Relay, m.Changing(l.goal(), len(l.zone.Modes))...) && !l.returnsWithout(b.Relay):
		return false
	case m.Unknown && !l.declarable(now, id):
		return false
	default:
		if m.Doubted == id {
			m.Doubted = 0
		}
		m.Out = id
		return true
	}
}

// letsIn reports whether an order is the last word on a relay that has been asked back already.
func (l *Leader) letsIn(b *wire.Bypass) bool {
	return !b.Out && !b.InService && !b.Prepare && l.modes.Returning && l.modes.Out == node.Relay(l.zone.Index, b.Relay)
}

// askBack has a relay read again, since its last report may be from before the work on it.
func (relay *relayState) askBack() { relay.askedBack, relay.renewDue = relay.number+1, true }

// takeBypass carries out an order about a bypass, and notes who gave it.
func (l *Leader) takeBypass(m *link.Message, ask *wire.Ask) {
	b := ask.Bypass
	if l.letsIn(b) {
		l.orderBypass(m.Arrived, b) // its first part has the note
		return
	}
	done := l.orderBypass(m.Arrived, b)
	l.desk.record(subjectOf(b), b.Relay, ask.Author, done)
	switch {
	case !done || b.Out || b.InService:
	case l.modes.Out == l.relays[b.Relay].ID:
		l.relays[b.Relay].overruledAt = max(l.relays[b.Relay].overruledAt, givenAfter(m, ask))
	case b.Prepare:
		l.restoreRelay(m, ask, b.Relay) // a crew may have bypassed it, and never had it declared out
	}
}

// declarable reports whether a relay may be declared out while the mode is unknown.
func (l *Leader) declarable(now node.Time, id node.ID) bool {
	return l.doubt() == id || l.findable(now, id)
}

// certifyBypass has a change go on without a relay that the log now has out.
func (l *Leader) certifyBypass(before node.Modes) {
	if out := l.saved.Modes.Out; out != 0 && out != before.Out && out == l.modes.Out && l.change != nil {
		l.change = l.newChange(l.modes.In).Knowing(l.change, out.Index())
	}
}

// place is the group that the relay which is out should have, once no change is open.
func (l *Leader) place(r int) plan.Group {
	if m := &l.modes; m.In != 0 && m.Phase != node.Leaving {
		path := l.zone.Paths(&l.zone.Modes[m.In-1])[r]
		return path[len(path)-1]
	}
	return l.zone.Relays[r].Default()
}

// returning reports whether the relay that is out has been asked back, and has a place to come back to.
func (l *Leader) returning() bool {
	m := &l.modes
	return m.Returning && !m.Unknown && m.Phase == node.Closed && *m == l.saved.Modes
}

// set returns the grant that puts a returning relay in its place. The operator's word overrules a choice that was known before it.
func (l *Leader) set(now node.Time, r int) offer {
	relay, place := &l.relays[r], l.place(r)
	if report := &relay.report; !l.returning() || !relay.Usable.Set || report.Unsure || report.Busy || l.certificate.Groups[r] != place ||
		report.Group == place && !relay.local || relay.local && relay.chosenBy > relay.overruledAt || !l.reached(now, relay.moveAfter) {
		return offer{}
	}
	relay.moveAfter = now + peer.LeastSilence // it refuses while a person still has control
	return offer{group: place, from: relay.report.Group}
}

// readInPlace reports whether a relay has been read on its proper group since it was last asked back, and no grant on its way can move it off.
// The place of one that is out may be slower than a backup's lease allows for, so those end first.
func (l *Leader) readInPlace(now node.Time, r int) bool {
	relay := &l.relays[r]
	report := &relay.report
	switch {
	case !relay.Answered || relay.lost || report.Answered < relay.askedBack || report.Unsure || report.Local:
		return false
	case l.modes.Out != relay.ID:
		return !l.modes.Unknown && l.modes.Phase == node.Closed && !relay.local && relay.release == nil && l.zone.Relays[r].Fallback(report.Group) == l.place(r)
	case !l.returning() || l.modes.In == 0 && !l.leasesEnded(now):
		return false
	}
	return report.Group == l.place(r) && report.Answered >= relay.moved && !report.Busy
}

// readmit lets the relay back in, if an operator has just said so and it is in its place. It reports whether it has.
func (l *Leader) readmit(now node.Time) bool {
	m := &l.modes
	if m.Out == 0 {
		return false
	}
	relay, set := &l.relays[m.Out.Index()], l.readInPlace(now, m.Out.Index())
	if relay.letIn && set {
		if m.Out, m.Returning, relay.moveAfter = 0, false, 0; m.In != 0 {
			l.change = l.newChange(m.In).Closed(switching.Forward)
		}
	}
	relay.letIn = false
	return m.Out == 0
}
