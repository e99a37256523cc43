package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A zone can miss an order with no gap: in a cut that is too brief to notice, in one from the APIs alone, or for want of room.
// So before any clock restores reclosing, the leader makes a last call for the warnings that its relays' nodes have.

// lastCallLength is how long a node is waited for, if half have answered. It is asked four times.
const lastCallLength = time.Second

// callForOrders reports whether such an end has come, and the zone has missed nothing. If it may have, it waits for an API.
func (b *briefing) callForOrders(now node.Time, day node.TimeOfDay) (complete bool) {
	ends := func(order wire.Note) bool {
		return b.timetable.mayBeReplaced(order) && b.timetable.isOver(now, order, day) && !b.timetable.guardsACrew(order)
	}
	if b.unbriefed || !slices.ContainsFunc(b.desk.book, ends) {
		b.lastCall, b.unaided = nil, false
		return false
	}
	if b.lastCall == nil {
		b.lastCall = &inquiry{begins: now, answers: map[node.ID]wire.Missed{}}
		b.warnings = nil
	}
	switch {
	case b.mayLackAnOrder(day):
		b.awaitBriefing(now, b.log.nextEpoch()+1) // a warned node takes up that epoch first
	case b.callIsOver(now):
		complete = true
	default:
		b.timetable.reviewOrdersAt(b.lastCall.askAt)
		return false
	}
	b.lastCall, b.unaided = nil, false
	return complete
}

func (b *briefing) mayLackAnOrder(day node.TimeOfDay) bool {
	// A node that has just restarted knows of no order that waits for room.
	return b.lacksAnOrder(day) || b.desk.book.Full(b.zone.Index) && !b.company.alone && !b.unaided
}

func (b *briefing) callIsOver(now node.Time) bool {
	q := b.lastCall
	unheard := q.ask(now, b.tenure, lastCallLength/4)
	if len(unheard) > len(q.answers) {
		return now-q.begins >= inquiryLength
	}
	awaited := func(r int) bool { return !b.leases.relays[r].Silent(now, b.alarm) }
	return now-q.begins >= lastCallLength || !slices.ContainsFunc(unheard, awaited)
}
