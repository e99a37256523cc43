package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A release with no ID has two meanings: it lifts its author's hold, and takes the relay back from a person. That person is
// usually the crew that the hold is for. So it lifts a hold only if the relay's node, on a reading that was asked for after the release,
// can rule out a visit ever since the hold was placed. Whatever is not known counts as a visit.
//
// The zone takes one order at a time, so the release does not wait for that reading. It is turned down, and repeated.

// inspection is the last such question to a relay's node.
type inspection struct {
	// epoch is the one that was next when it was begun, and grant the number of the first that asks it. Both are 0 if there is none.
	epoch, grant uint64
	// unvisitedSince is as in the answer, or 0.
	unvisitedSince node.Time
}

func (i *inspection) isOpen() bool { return i.grant != 0 && i.unvisitedSince == 0 }

func (i *inspection) hear(report *wire.RelayReport) {
	if i.grant != 0 && report.Answered >= i.grant {
		i.unvisitedSince = max(i.unvisitedSince, report.UnvisitedSince)
	}
}

// inspect begins one, and forgets the last.
func (le *leases) inspect(r int, epoch uint64) {
	relay := &le.relays[r]
	relay.rouse()
	relay.inspection = inspection{epoch: epoch, grant: relay.roused}
}

// dateHold follows a hold that has just been placed.
func (d *desk) dateHold(note wire.Note) {
	if note.Subject != wire.OneRelay {
		return
	}
	if relay := &d.leases.relays[note.Index]; relay.Answered && !d.people.have(note.Index) {
		d.putStart(ledger.HoldStart{Placed: note.Placed, Boot: relay.Boot, After: relay.stamp})
	}
}

func (d *desk) putStart(start ledger.HoldStart) {
	d.holdStarts, d.newHoldStarts = d.holdStarts.With(d.book, start), append(d.newHoldStarts, start)
}

// takeRelease lifts the hold that a release is about, unless it may only be meant to take the relay back.
func (d *desk) takeRelease(ask *wire.Ask, h wire.Hold) {
	note, outcome := d.book.Lift(h, ask.ID, ask.Author, ask.Anyones)
	mayTakeBack := ask.ID == "" && h.Subject == wire.OneRelay && Holdable(d.zone, h) && !d.zone.Relays[h.Index].IsFuse()
	if !mayTakeBack {
		d.decide(note, outcome)
		return
	}
	switch visitsDuring(d, ask, h) {
	case ruledOut:
		d.decide(note, outcome)
	case unread:
		d.decide(wire.Note{Placed: d.leases.relays[h.Index].inspection.epoch}, wire.Unread)
	case possible:
		d.decide(wire.Note{}, wire.Needless)
	}
}

// visits is what a leader knows of people at a relay during some holds.
type visits uint8

const (
	possible visits = iota
	unread
	// ruledOut says that the newest has had none.
	ruledOut
)

// visitsDuring judges the holds that a release's author has on a relay, and has the relay inspected if that can decide it.
func visitsDuring(d *desk, ask *wire.Ask, h wire.Hold) visits {
	relay := &d.leases.relays[h.Index]
	if d.people.have(h.Index) { // its node may not know that, and a repeat comes once the relay is back
		for _, note := range d.book.On(h) {
			d.putStart(ledger.HoldStart{Placed: note.Placed})
		}
	}
	newest, _ := d.book.On(h).Find(func(n wire.Note) bool { return ask.Author.Is(n.Author) })
	start, dated := d.holdStarts.Of(newest)
	unreadable := relay.lost || relay.report.Unsure || relay.lag > 0
	switch {
	case !dated || unreadable:
		return possible
	case ask.Inspection == 0 || relay.inspection.epoch < ask.Inspection:
		d.leases.inspect(h.Index, d.log.nextEpoch())
		return unread
	case relay.inspection.isOpen():
		return unread
	case start.Boot != relay.Boot || relay.inspection.unvisitedSince > start.After:
		return possible
	}
	return ruledOut
}

// regainsReclosing reports whether a relay that does not reclose on one group does on another. An open tie's does not count.
func regainsReclosing(relay *plan.Relay, from, to plan.Group) bool {
	planned := func(group plan.Group) bool { return group != plan.Inactive && group <= relay.Groups() }
	return planned(from) && planned(to) && !relay.OnTie && !relay.Settings(from).Recloses() && relay.Settings(to).Recloses()
}

// KeepsChoice reports whether holds keep a released relay on a person's group, since a crew may count on it not to reclose.
func KeepsChoice(zone *plan.Zone, r int, held bool, m node.Modes, from, to plan.Group) bool {
	return held && regainsReclosing(&zone.Relays[r], from, to) && !passesHolds(zone, m)
}

// passesHolds reports whether a held zone is restoring reclosing at a supervisor's word, or has yet to reach a switch's mode.
func passesHolds(zone *plan.Zone, m node.Modes) bool {
	if inASwitchsMode := m.In != 0 && zone.Modes[m.In-1].Kind != plan.Ordered; inASwitchsMode {
		return m.Phase == node.Entering
	}
	overridden := m.Phase == node.Leaving && !m.Kept && RestoresReclosing(zone, m.In, m.Ordered)
	return overridden || m.Serves != 0
}
