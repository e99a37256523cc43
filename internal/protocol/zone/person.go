package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A group that a person chose at a relay stays until an operator releases that relay.

// person is what the leader knows of people at one relay.
type person struct {
	// local is set from a report that a person has its device until one that says otherwise.
	local bool
	// astray is set while it is on a default that no leader gave it.
	astray bool
	// chosen is the group that a person has left it on, unless that is its place. chosenBy is when the leader heard of the last choice.
	chosen   plan.Group
	chosenBy node.Time
	// own is the last group on which this boot of its node has shown it as the zone's.
	own plan.Group
	// release is an operator's word to put it back, and puttingBack the number of such a move that is yet to be answered.
	release     *ledger.Release
	puttingBack uint64
	// overruledAt is when an operator last said to set a relay that is out. A choice that is heard of later stays.
	overruledAt node.Time
	// detoured is set while people have left it, though it is the zone's, on another mode's order.
	detoured bool
	// left is the last default from which a change is known to have set out with it. It shows its node whether its memory is an old one.
	left wire.Place
}

// meetPeople takes up the log's choices and releases.
func (l *Leader) meetPeople() {
	l.meetOrigin()
	if len(l.saved.Chosen) != len(l.relays) {
		return // there are none, or they are from an earlier plan
	}
	for r, group := range l.saved.Chosen {
		if l.gone(r) {
			continue
		}
		l.relays[r].chosen, l.relays[r].local = group, group != plan.Inactive
		if group == ledger.Manned {
			l.relays[r].chosen = plan.Inactive
		}
	}
	for _, release := range l.saved.Released {
		if l.gone(release.Relay) {
			continue
		}
		// The last leader's move may be on its way until the relay answers this one.
		l.relays[release.Relay].release, l.relays[release.Relay].puttingBack = &release, 1
	}
}

// hearOfPerson takes in a report, before it replaces the last.
func (l *Leader) hearOfPerson(arrived node.Time, r int, report *wire.RelayReport) {
	relay := &l.relays[r]
	if !relay.local || !relay.Answered || report.Choices != relay.report.Choices {
		if relay.chosenBy = arrived; relay.local {
			relay.moveAfter = 0
		}
	}
	if report.Unsure {
		relay.local = relay.local || report.Local // the node may have seen a person just before it lost the device
		return
	}
	relay.astray = !report.Local && !l.expects(r, report)
	if relay.local && !report.Local && !relay.astray {
		relay.moveAfter = 0
	}
	if relay.local = report.Local || relay.astray; !relay.local {
		relay.own = report.Group
	}
	if relay.local && l.isChoice(r, report) {
		relay.chosen = report.Group
	} else {
		relay.chosen = plan.Inactive
	}
}

// isChoice reports whether a relay that is a person's needs a release to leave its group. It may not, while they have it in its place.
func (l *Leader) isChoice(r int, report *wire.RelayReport) bool {
	left := (!report.InControl || report.Chose) && report.Group >= l.zone.Relays[r].Default()
	return left || report.Group == l.relays[r].chosen || l.modes.Unknown || !l.inPlace(r, report.Group)
}

// inPlace reports whether a group is, or falls back to, the default that the zone last gave a relay.
func (l *Leader) inPlace(r int, group plan.Group) bool {
	if group = max(group, l.zone.Relays[r].Default()); l.change != nil {
		return l.change.Only(r, group)
	}
	return group == l.zone.Relays[r].Default()
}

// placeOf is wire.Grant.Place.
func (l *Leader) placeOf(r int) wire.Place {
	relay := &l.relays[r]
	if relay.read || !l.placed(r) {
		return wire.Place{}
	}
	if group := l.onlyPlace(r); group != plan.Inactive {
		return wire.Place{Group: group}
	}
	return relay.left
}

// unsettled is wire.Grant.Unsettled. A log that has yet to find its mode has moved nothing.
func (l *Leader) unsettled(r int) bool {
	relay := &l.relays[r]
	if relay.read || len(l.zone.Relays[r].Others) == 0 || l.modes.Unknown {
		return false
	}
	return relay.holding || l.onlyPlace(r) == plan.Inactive
}

// placed reports whether a relay has several defaults, between which it is the zone that moves it.
func (l *Leader) placed(r int) bool {
	return !l.relays[r].local && len(l.zone.Modes) > 0 && !l.modes.Unknown && !l.isOut(r)
}

// onlyPlace is the default that such a relay is on or under, or Inactive if a move may be on its way.
func (l *Leader) onlyPlace(r int) plan.Group {
	for group := l.zone.Relays[r].Default(); l.placed(r) && group <= l.zone.Relays[r].Groups(); group++ {
		if l.inPlace(r, group) {
			return group
		}
	}
	return plan.Inactive
}

// noteLeaving comes before the grant of a step that an epoch names.
func (l *Leader) noteLeaving(r int, epoch uint64) {
	if group := l.onlyPlace(r); group != plan.Inactive {
		l.relays[r].left = wire.Place{Group: group, Until: epoch}
	}
}

// origin is where the open change set out from, for the next epoch. A new leader knows no more than that.
func (l *Leader) origin() ledger.Origin {
	if l.modes.Phase == node.Closed || l.certificate == nil && l.saved.Modes.Phase == node.Closed {
		return ledger.Origin{}
	}
	if l.saved.Modes.Phase != node.Closed {
		return l.saved.Origin
	}
	origin := ledger.Origin{Epoch: l.certificate.Epoch, Groups: make([]plan.Group, len(l.relays))}
	for r := range l.relays {
		origin.Groups[r] = l.onlyPlace(r)
	}
	return origin
}

// meetOrigin takes up the log's, unless it is from an earlier plan.
func (l *Leader) meetOrigin() {
	origin := l.saved.Origin
	if len(origin.Groups) != len(l.relays) {
		return
	}
	for r, group := range origin.Groups {
		if group != plan.Inactive {
			l.relays[r].left = wire.Place{Group: group, Until: origin.Epoch}
		}
	}
}

// expects takes in the group of a report, and reports whether the zone's leaders can have put the relay on it.
func (l *Leader) expects(r int, report *wire.RelayReport) bool {
	switch {
	case l.isOut(r):
		return true
	case report.Found && report.Group == l.relays[r].chosen && report.Group != l.relays[r].own && report.Group >= l.zone.Relays[r].Default():
		return false // its node has restarted since, so only the log can say that none did
	case l.change != nil:
		return l.change.Answered(r, report.Answered, report.Group)
	}
	return l.modes.Unknown || report.Group <= l.zone.Relays[r].Default()
}

// chosen lists people's groups for the next epoch, so that they outlast both the relay's node and this leader.
func (l *Leader) chosen() (groups []plan.Group) {
	for r := range l.relays {
		relay, group := &l.relays[r], l.relays[r].chosen
		if relay.local && (group == plan.Inactive || len(l.zone.Modes) == 0 && group < l.zone.Relays[r].Default()) {
			group = ledger.Manned // it needs no release, but no leader may take it for the zone's
		}
		if group != plan.Inactive || relay.release != nil {
			if groups == nil {
				groups = make([]plan.Group, len(l.relays))
			}
			groups[r] = group
		}
	}
	return groups
}

// anyLocal reports whether a person has one of the zone's relays. The zone then ends its leases, starts no move and permits no switch to close.
func (l *Leader) anyLocal() bool {
	for r := range l.relays {
		if relay := &l.relays[r]; (relay.local || relay.puttingBack != 0 || relay.detoured) && !l.isOut(r) {
			return true
		}
	}
	return false
}
