package zone

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A group that a person chose at a relay stays until an operator releases that relay.

// people knows which relays are a person's, and brings each back once it is released.
type people struct {
	*tenure
	log      *log
	modes    *modes
	switches *switches
	leases   *leases

	// at has one for each relay.
	at []person
}

// person is what the leader knows of people at one relay.
type person struct {
	holder holder
	// chosen is the group that a person has left it on, unless that is its place. chosenBy is when the leader heard of the last choice.
	chosen   plan.Group
	chosenBy node.Time
	// unexplained says that it counts as a person's, though nobody was seen at it.
	unexplained bool
	// own is the last group on which this boot of its node has shown it as the zone's, to this leader or an earlier one.
	own plan.Group
	// release is an operator's word to put it back, and puttingBack the number of such a move that is yet to be answered.
	release     *ledger.Release
	puttingBack uint64
	// detoured is set while people have left it, though it is the zone's, on another mode's order.
	detoured bool
	// left is the last default from which a change is known to have set out with it. It shows its node whether its memory is an old one.
	left wire.Place
}

// holder says whose a relay is.
type holder uint8

const (
	theZone holder = iota
	// aPerson has it from a report that they have its device until one that says otherwise.
	aPerson
	// It is astray while it is on a default that no leader gave it, and then counts as a person's.
	astray
)

func (p *person) local() bool { return p.holder != theZone }

// recall takes up the group that the log has as a person's, if any.
func (p *person) recall(group plan.Group) {
	if group != plan.Inactive {
		p.holder = aPerson
	}
	if group != ledger.Manned {
		p.chosen, p.unexplained = group&^ledger.Unexplained, group >= ledger.Unexplained
	}
}

// strays lists the relays that the log has on a group of a person's which is not one of normal's.
func (pe *people) strays() (relays []int) {
	for r, group := range pe.log.saved.Chosen {
		if r < len(pe.at) && group != ledger.Manned && group&^ledger.Unexplained > pe.zone.Relays[r].Default() {
			relays = append(relays, r)
		}
	}
	return relays
}

// meet takes up the log's choices and releases.
func (pe *people) meet() {
	pe.at = make([]person, len(pe.zone.Relays))
	pe.meetOrigin()
	if len(pe.log.saved.Chosen) != len(pe.at) {
		return // there are none, or they are from an earlier plan
	}
	for r, group := range pe.log.saved.Chosen {
		if gone(pe.zone, r) {
			continue
		}
		pe.at[r].recall(group)
	}
	for _, release := range pe.log.saved.Released {
		if gone(pe.zone, release.Relay) {
			continue
		}
		// The last leader's move may be on its way until the relay answers this one.
		pe.at[release.Relay].release, pe.at[release.Relay].puttingBack = &release, 1
	}
}

// have reports whether a relay is a person's.
func (pe *people) have(r int) bool { return pe.at[r].local() }

// releasing reports whether a relay has a release, which may have yet to be logged.
func (pe *people) releasing(r int) bool { return pe.at[r].release != nil }

func (pe *people) restarted(r int) { pe.at[r].own = plan.Inactive }

// hear takes in a report, before it replaces the last.
func (pe *people) hear(arrived node.Time, r int, report *wire.RelayReport) {
	p, relay := &pe.at[r], &pe.leases.relays[r]
	p.own = cmp.Or(p.own, report.Own)
	if !p.local() || !relay.Answered || report.Choices != relay.report.Choices {
		p.chosenBy = arrived
		if p.local() {
			pe.leases.retryNow(r)
		}
	}
	if report.Unsure {
		if report.Local && !p.local() {
			p.unexplained = report.Inferred
			p.holder = aPerson // the node may have seen a person just before it lost the device
		}
		return
	}
	wasLocal := p.local()
	if report.Local {
		p.holder = aPerson
	} else {
		p.holder = pe.hearGroup(r, report)
	}
	p.unexplained = p.holder == astray || report.Inferred
	if wasLocal && !p.local() {
		pe.leases.retryNow(r)
	}
	if !p.local() {
		p.own = report.Group
	}
	if p.local() && pe.isChoice(r, report) {
		p.chosen = report.Group
	} else {
		p.chosen = plan.Inactive
	}
}

// isChoice reports whether a relay that is a person's needs a release to leave its group. It may not, while they have it in its place.
func (pe *people) isChoice(r int, report *wire.RelayReport) bool {
	left := (!report.InControl || report.Chose) && report.Group >= pe.zone.Relays[r].Default()
	return left || report.Group == pe.at[r].chosen || pe.modes.unknown() || !pe.inPlace(r, report.Group)
}

// inPlace reports whether a group is, or falls back to, the default that the zone last gave a relay.
func (pe *people) inPlace(r int, group plan.Group) bool {
	group = max(group, pe.zone.Relays[r].Default())
	if pe.modes.change != nil {
		return pe.modes.change.Only(r, group)
	}
	return group == pe.zone.Relays[r].Default()
}

// placeOf is wire.Grant.Place.
func (pe *people) placeOf(r int) wire.Place {
	p, relay := &pe.at[r], &pe.leases.relays[r]
	if relay.read || !pe.placed(r) {
		return wire.Place{}
	}
	if group := pe.onlyPlace(r); group != plan.Inactive {
		return wire.Place{Group: group}
	}
	return p.left
}

// ownOf is wire.Grant.Own. In an open change, a visit may have the relay's group logged as a choice. The next leader would then
// need a release for it, though the node has seen that the person changed nothing.
func (pe *people) ownOf(r int) plan.Group {
	if pe.modes.phase == node.Closed || !pe.leases.relays[r].report.Found {
		return plan.Inactive
	}
	return pe.at[r].own
}

// unsettled is wire.Grant.Unsettled. A log that has yet to find its mode has moved nothing.
func (pe *people) unsettled(r int) bool {
	relay := &pe.leases.relays[r]
	if relay.read || len(pe.zone.Relays[r].Others) == 0 || pe.modes.unknown() {
		return false
	}
	return relay.holding || pe.onlyPlace(r) == plan.Inactive
}

// placed reports whether a relay has several defaults, between which it is the zone that moves it.
func (pe *people) placed(r int) bool {
	return !pe.at[r].local() && len(pe.zone.Modes) > 0 && !pe.modes.unknown() && !pe.modes.isOut(r)
}

// onlyPlace is the default that such a relay is on or under, or Inactive if a move may be on its way.
func (pe *people) onlyPlace(r int) plan.Group {
	for group := pe.zone.Relays[r].Default(); pe.placed(r) && group <= pe.zone.Relays[r].Groups(); group++ {
		if pe.inPlace(r, group) {
			return group
		}
	}
	return plan.Inactive
}

// noteLeaving comes before the grant of a step that an epoch names.
func (pe *people) noteLeaving(r int, epoch uint64) {
	if group := pe.onlyPlace(r); group != plan.Inactive {
		pe.at[r].left = wire.Place{Group: group, Until: epoch}
	}
}

// origin is where the open change set out from, for the next epoch. A new leader knows no more than that.
func (pe *people) origin(now node.Time) ledger.Origin {
	if pe.modes.phase == node.Closed || pe.log.certificate == nil && pe.log.saved.Modes.Phase == node.Closed {
		return ledger.Origin{}
	}
	if pe.log.saved.Modes.Phase != node.Closed {
		return pe.movedOn(now, pe.log.saved.Origin)
	}
	origin := ledger.Origin{Epoch: pe.log.certificate.Epoch, Groups: make([]plan.Group, len(pe.at))}
	for r := range pe.at {
		origin.Groups[r] = pe.onlyPlace(r)
	}
	return origin
}

// movedOn adds the steps that have been read since, once a change has stalled. A node whose disk has failed knows them no better than a new leader.
func (pe *people) movedOn(now node.Time, origin ledger.Origin) ledger.Origin {
	if pe.log.certificate == nil || len(origin.Groups) != len(pe.at) || !pe.reached(now, pe.modes.phased+heldBySilence) {
		return origin
	}
	for r := range pe.at {
		if group := pe.onlyPlace(r); group != plan.Inactive && group != origin.Groups[r] {
			later := make([]uint64, len(pe.at))
			copy(later, origin.Later)
			origin.Groups, origin.Later = slices.Clone(origin.Groups), later
			origin.Groups[r], origin.Later[r] = group, pe.log.certificate.Epoch-origin.Epoch
			if pe.log.certificate.Groups[r] == group {
				origin.Later[r]++ // only a later epoch can take it on
			}
		}
	}
	return origin
}

// meetOrigin takes up the log's, unless it is from an earlier plan.
func (pe *people) meetOrigin() {
	origin := pe.log.saved.Origin
	if len(origin.Groups) != len(pe.at) {
		return
	}
	for r, group := range origin.Groups {
		if group != plan.Inactive {
			pe.at[r].left = wire.Place{Group: group, Until: origin.Epoch}
		}
	}
	for r, later := range origin.Later {
		pe.at[r].left.Until += later
	}
}

// hearGroup takes in the group of a report that shows no person, and returns whose the relay then is.
func (pe *people) hearGroup(r int, report *wire.RelayReport) holder {
	expected := pe.expects(r, report)
	if expected {
		return theZone
	}
	return astray
}

// expects takes in the group of a report, and reports whether the zone's leaders can have put the relay on it.
func (pe *people) expects(r int, report *wire.RelayReport) bool {
	switch {
	case pe.modes.isOut(r):
		return true
	case report.Found && report.Group == pe.at[r].chosen && report.Group != pe.at[r].own && report.Group >= pe.zone.Relays[r].Default():
		return false // its node has restarted since, so only the log can say that none did
	case pe.modes.change != nil && halt{pe.modes}.lingers(r):
		return pe.modes.hearStep(r, report.Answered, pe.zone.Relays[r].Fallback(report.Group))
	case pe.modes.change != nil:
		return pe.modes.hearStep(r, report.Answered, report.Group)
	}
	return pe.modes.unknown() || report.Group <= pe.zone.Relays[r].Default()
}

// chosen lists people's groups for the next epoch, so that they outlast both the relay's node and this leader.
func (pe *people) chosen() (groups []plan.Group) {
	for r := range pe.at {
		p, group := &pe.at[r], pe.at[r].chosen
		if p.local() && (group == plan.Inactive || len(pe.zone.Modes) == 0 && group < pe.zone.Relays[r].Default()) {
			group = ledger.Manned // it needs no release, but no leader may take it for the zone's
		} else if p.unexplained {
			group |= ledger.Unexplained
		}
		if group != plan.Inactive || p.release != nil {
			if groups == nil {
				groups = make([]plan.Group, len(pe.at))
			}
			groups[r] = group
		}
	}
	return groups
}

// anyLocal reports whether a person has one of the zone's relays. The zone then ends its leases, changes no curve and permits no switch to close.
func (pe *people) anyLocal() bool {
	for r := range pe.at {
		if p := &pe.at[r]; (p.local() || p.puttingBack != 0 || p.detoured) && !pe.modes.isOut(r) {
			return true
		}
	}
	return false
}

// gone reports whether an amendment has removed a relay. Nobody could end its bypass, or release it.
func gone(zone *plan.Zone, r int) bool { return zone.Relays[r].Vacant() && zone.Relays[r].IsFuse() }
