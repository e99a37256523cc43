package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A quiet relay's modem is paid for by the byte, and its node's link is not. So the node is asked as often as any other, but
// answers a routine grant from its last reading. A grant is routine only once every one that wanted a reading has been answered.
// An answer to such a grant, or to any later one, so still shows the relay as it was after that grant.

// readings is what a leader has wanted of a relay's device.
type readings struct {
	// ages says that its reading may be a minute old, as in the last full report.
	ages bool
	// tagPoint is as in that report, or else as in the log.
	tagPoint ledger.TagPoint
	lagging
	// wanted is the number of the newest grant that has wanted a reading, which was sent at wantedAt. It may be the next one's.
	wanted   uint64
	wantedAt node.Time
	// roused is the number of the first grant since the last occasion.
	roused uint64
	// freshAt is when an answer last came that a grant had had the relay read for.
	freshAt node.Time
}

// occasion changes with each order, hold or release, as soon as the leader knows of it.
type occasion struct {
	goal      int
	notes     uint64
	holds     uint64
	limitEnds bool
}

// rouse has every quiet or metered relay read afresh on each occasion. That also wakes all of the modems at once, and not wave by wave.
// One whose reading stays as new as any other relay's until the next sweep, or is on its way, is left out, or a stream of occasions would starve a release.
// None is left out when reclosing is to be restored, nor is a relay that this leader has yet to hear, which may be quiet.
func (le *leases) rouse() {
	present := occasion{le.modes.goal(), le.desk.book.Count(), le.desk.holdsAsked, le.modes.crews.limitEnds()}
	if present == le.occasion {
		return
	}
	restores := present.limitEnds && !le.occasion.limitEnds
	le.occasion = present
	for r := range le.relays {
		relay := &le.relays[r]
		stale := relay.longUnasked(le.sweepAt) && relay.isRoused()
		mayBeQuiet := relay.ages || !relay.Answered
		if stale || (restores && mayBeQuiet) {
			relay.rouse()
		}
	}
}

// rouse has it read at once.
func (relay *relayState) rouse() { relay.roused = relay.wantReading() }

// wantReading keeps a relay's next grant from being routine, and returns its number.
func (relay *relayState) wantReading() uint64 {
	relay.wanted = relay.number + 1
	return relay.wanted
}

// awaitsRousing reports whether it has yet to be sent the grant that an occasion calls for.
func (relay *relayState) awaitsRousing() bool { return relay.number < relay.roused }

// isRoused reports whether it has answered that grant.
func (relay *relayState) isRoused() bool { return relay.report.Answered >= relay.roused }

// allRoused reports whether each quiet relay has been read since the last occasion, or is silent.
func allRoused(relays []relayState) bool {
	return !slices.ContainsFunc(relays, func(relay relayState) bool { return !relay.isRoused() && !relay.lost })
}

// numberReading notes whether the grant that has just been numbered wants a reading, and reports whether it is routine.
func (le *leases) numberReading(now node.Time, r int, o offer) (routine bool) {
	relay := &le.relays[r]
	moves := o.putBack || (o.group != plan.Inactive && o.group != relay.report.Group)
	if moves {
		relay.noteMove(now, o.group)
	}
	// A release is void if the person comes back, and the event for that may be lost.
	needsReading := moves || le.people.releasing(r) || relay.number == le.modes.words[r].sinceOrder
	if needsReading || !relay.ages || !relay.Answered {
		relay.wanted = relay.number
	}
	if relay.wanted == relay.number {
		relay.wantedAt = now
	}
	// A repeat wants no newer reading, or a relay that is slower than the leader's patience would be read without end.
	return relay.report.Answered >= relay.wanted
}

// hearReading takes in a report, before it replaces the last.
func (relay *relayState) hearReading(arrived node.Time, report *wire.RelayReport) {
	if meantBrief := report.Stay != 0; !meantBrief { // after a long silence the link sends such a one in full
		relay.metered, relay.ages = report.Metered, report.Ages
		relay.lag, relay.tagPoint = report.Lag, ledger.NoTagPoint
		if report.ReadsTag {
			relay.tagPoint = ledger.HasTagPoint
		}
	}
	relay.dateReading(report)
	if !relay.ages || (relay.report.Answered < relay.wanted && report.Answered >= relay.wanted) {
		relay.freshAt = arrived
	}
}
