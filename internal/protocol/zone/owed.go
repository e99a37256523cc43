package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// While a zone has no leader, other zones keep its orders. One of those may replace an order whose time has come since.
// So the zone is then unbriefed, and no clock restores reclosing until an API has passed on all that it is owed,
// or an inquiry has shown that none had anything for it.

// longestGap is how long a zone may go without a majority, besides its links' delay, and still miss no order.
// An API takes longer to give a zone up.
const longestGap = time.Second

// noteGap notes a time before an epoch in which the zone could take no order, if it has one that a clock could end.
func (d *desk) noteGap(now node.Time, epoch uint64) {
	if d.led == 0 {
		d.led, _ = d.replica.Predecessor()
	}
	gap := d.led == 0 || now-d.led > longestGap+2*min(d.replica.RoundTrip(), longestGap)
	if gap && slices.ContainsFunc(d.book, d.mayLetReclose) {
		d.awaitBriefing(now, epoch)
	}
}

// awaitBriefing notes that the zone may have missed an order before an epoch.
func (d *desk) awaitBriefing(now node.Time, epoch uint64) {
	if !d.unbriefed {
		d.resumed = wire.Point{Term: d.term, Epoch: epoch}
	}
	d.unbriefed = true
	d.inquiry = inquiryAfter(now)
}

// mayLetReclose reports whether a standing order has an end time that could restore reclosing.
func (d *desk) mayLetReclose(order wire.Note) bool {
	return order.Orders() && order.Until != 0 && order.Zones.Has(d.zone.Index) && d.zone.LimitsReclosing(order.Mode)
}

// takeOwed logs what an API passes on. It is no part of the open order's outcome. It returns what has found no room.
func (d *desk) takeOwed(owed []wire.Note) (waiting []wire.Note) {
	for _, order := range owed {
		if d.book.PutsOff(order) {
			continue
		}
		if outcome := d.enterOwed(order); outcome == wire.NoRoom {
			waiting = append(waiting, order)
		}
	}
	return waiting
}

func (d *desk) enterOwed(order wire.Note) wire.Outcome {
	note, outcome := d.book.Enter(order, d.zone.Index)
	if outcome == wire.Taken {
		d.write(note)
		d.modes.awaitReadings()
	}
	return outcome
}
