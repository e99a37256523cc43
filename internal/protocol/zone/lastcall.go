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

// mayBeReplaced reports whether an order that the zone has missed could take over from one at its end.
func (d *desk) mayBeReplaced(order wire.Note) bool {
	return order.Started != 0 && d.mayLetReclose(order)
}

// callForOrders reports whether such an end has come, and the zone has missed nothing. If it may have, it waits for an API.
func (d *desk) callForOrders(now node.Time, day node.TimeOfDay) (complete bool) {
	ends := func(order wire.Note) bool {
		return d.mayBeReplaced(order) && d.isOver(now, order, day) && !d.guardsACrew(order)
	}
	if d.unbriefed || !slices.ContainsFunc(d.book, ends) {
		d.lastCall = nil
		return false
	}
	if d.lastCall == nil {
		d.lastCall = &inquiry{begins: now, answers: map[node.ID]wire.Missed{}}
	}
	switch {
	case d.mayLackAnOrder(day):
		d.awaitBriefing(now, d.log.nextEpoch())
	case d.callIsOver(now):
		complete = true
	default:
		d.ordersDue = min(d.ordersDue, d.lastCall.askAt)
		return false
	}
	d.lastCall = nil
	return complete
}

func (d *desk) mayLackAnOrder(day node.TimeOfDay) bool {
	for _, word := range d.lastCall.answers {
		if d.lacks(word) && word.From <= day.Latest.UnixMilli() && day.Sure.UnixMilli() < word.Until {
			return true
		}
	}
	// An order can wait for room for longer than a node remembers.
	return d.book.Full(d.zone.Index) && !d.company.alone
}

func (d *desk) callIsOver(now node.Time) bool {
	q := d.lastCall
	unheard := q.ask(now, d.tenure, lastCallLength/4)
	if len(unheard) > len(q.answers) {
		return now-q.begins >= inquiryLength
	}
	awaited := func(r int) bool { return !d.leases.relays[r].Silent(now, d.alarm) }
	return now-q.begins >= lastCallLength || !slices.ContainsFunc(unheard, awaited)
}
