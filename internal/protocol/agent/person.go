package agent

import (
	"cmp"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A group that a person chose at a relay stays until an operator releases that relay. An order is repeated
// until it is certified, so a release can arrive after the next person has left. It is not about their choice.

// restoreWait outlasts the leases that must end before a relay is put back.
const restoreWait = plan.LongestFallback + 2*time.Second

// person is what the leader knows of people at one relay.
type person struct {
	// local is set from a report that a person has its device until one that says otherwise.
	local bool
	// astray is set while it is on a default that no leader gave it.
	astray bool
	// chosen is the group that a person has left it on, unless that is its place. chosenBy is when the leader heard of the last choice.
	chosen   plan.Group
	chosenBy node.Time
	// restoreBy is how long an operator's word to put it back stands.
	restoreBy node.Time
}

// hearOfPerson takes in a report, before it replaces the last.
func (l *leader) hearOfPerson(arrived node.Time, r int, report *wire.RelayReport) {
	relay := &l.relays[r]
	wasLocal := relay.local
	same := wasLocal && relay.answered && report.Choices == relay.report.Choices
	relay.local = relay.local || report.Local // the node may have seen a person just before it lost the device
	if !report.Unsure {
		relay.astray = !report.Local && !l.expects(r, report)
		if relay.local, relay.chosen = report.Local || relay.astray, plan.Inactive; relay.local && !l.inPlace(r, report.Group) {
			relay.chosen = report.Group
		}
	}
	if !same {
		relay.chosenBy = arrived
	}
	if (!same || !relay.local) && wasLocal {
		relay.restoreBy, relay.moveAfter = 0, 0
	}
}

// leftOn is the group that a person has left a relay on. It is Inactive if none has, or a grant is on its way to undo that.
func (l *leader) leftOn(r int) plan.Group {
	if relay := &l.relays[r]; relay.local && !relay.report.Unsure && cmp.Or(relay.granted, relay.report.Group) == relay.report.Group {
		return relay.report.Group
	}
	return plan.Inactive
}

// inPlace reports whether a group is, or falls back to, the default that the zone last gave a relay.
func (l *leader) inPlace(r int, group plan.Group) bool {
	if group = max(group, l.zone.Relays[r].Default()); l.change != nil {
		return l.change.Only(r, group)
	}
	return group == l.zone.Relays[r].Default()
}

// expects takes in the group of a report, and reports whether the zone's leaders can have put the relay on it.
func (l *leader) expects(r int, report *wire.RelayReport) bool {
	if l.isOut(r) {
		return true
	}
	if l.change != nil {
		// In an open change a leader may have given it any group on its path. Only the log can say that none did.
		if report.Found && report.Group == l.relays[r].chosen && !l.change.Only(r, report.Group) {
			return false
		}
		return l.change.Answered(r, report.Answered, report.Group)
	}
	return l.modes.Unknown || report.Group <= l.zone.Relays[r].Default()
}

// chosen lists people's groups for the next epoch, so that they outlast both the relay's node and this leader.
func (l *leader) chosen() (groups []plan.Group) {
	for r := range l.relays {
		if group := l.relays[r].chosen; group != plan.Inactive && len(l.zone.Modes) > 0 {
			if groups == nil {
				groups = make([]plan.Group, len(l.relays))
			}
			groups[r] = group
		}
	}
	return groups
}

// restore takes an operator's release of a relay as their word to undo what a person had left it on by then.
func (l *leader) restore(m *link.Message, ask *wire.Ask) {
	given := m.SentAfter - node.AtMost(m.Stamp-cmp.Or(ask.Given, m.Stamp))
	for _, h := range ask.Release {
		if h.Subject == wire.OneRelay && h.Index < len(l.relays) && l.relays[h.Index].local && l.relays[h.Index].chosenBy <= given {
			l.relays[h.Index].restoreBy, l.relays[h.Index].moveAfter = m.Arrived+restoreWait, 0
		}
	}
}

// mayRestore reports whether a relay may be taken back to a group. Its own place needs no release, since that
// undoes nothing. A node that restarted on a person's group cannot know that they have put it back there.
func (l *leader) mayRestore(now node.Time, r int, group plan.Group) bool {
	relay := &l.relays[r]
	return now < relay.restoreBy || group == relay.report.Group && l.inPlace(r, group)
}

// anyLocal reports whether a person has one of the zone's relays. The zone then ends its leases.
func (l *leader) anyLocal() bool {
	for r := range l.relays {
		if l.relays[r].local && !l.isOut(r) {
			return true
		}
	}
	return false
}
