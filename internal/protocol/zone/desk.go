package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// desk is a leader's account of what operators have done. An epoch carries only what is new
// in it, and a view only what its asker lacks, so holds that stand cost nothing.
type desk struct {
	*tenure
	log       *log
	modes     *modes
	people    *people
	leases    *leases
	briefing  *briefing
	timetable *timetable

	// holds and passes are as the next epoch will have them. certifiedPasses has the log's, by relay.
	holds                   []wire.Hold
	passes, certifiedPasses []wire.Pass
	// book and orders are as the next epoch will leave them. newNotes and newOrders are in no epoch yet.
	book, newNotes    ledger.Book
	orders, newOrders []ledger.Order
	// The same goes for these.
	precedents, newPrecedents ledger.Precedents
	holdStarts, newHoldStarts ledger.HoldStarts
	stops                     ledger.Stops
	// unconfirmed is set while the hold of that name may stand.
	unconfirmed bool
	// taking is the order between open and close.
	taking ledger.Order
	// holdsAsked counts this term's orders for a hold, even those that only repeat one.
	holdsAsked uint64
	// dates are those of this term's last deeds.
	dates []wire.Date
}

// meet takes up the log's notes, holds and passes.
func (d *desk) meet() {
	saved := d.log.saved
	d.book, d.orders, d.holds = saved.Notes, saved.Orders, saved.Holds
	d.precedents = saved.Precedents
	d.stops, d.holdStarts = saved.Stops, saved.HoldStarts
	for _, note := range d.book { // a new log has no Stops, and nor has an earlier version's
		d.noteHold(note)
	}
	for _, note := range saved.Notes.Unnoted(saved.Holds) {
		d.write(note)
	}
	lifted := d.liftGone(d.zone)
	if lifted {
		d.holds = d.book.Holds()
	}
	for r := range d.zone.Relays {
		d.passes = append(d.passes, saved.Pass(r))
	}
	d.certifiedPasses = slices.Clone(d.passes)
}

// liftGone ends the holds on equipment that a change of plan has taken out of the zone, since nobody could release them.
func (d *desk) liftGone(zone *plan.Zone) (lifted bool) {
	for _, note := range d.book.Standing() {
		onRelay := note.Subject == wire.OneRelay || note.Subject == wire.Tag
		if !Holdable(zone, note.Hold) || (onRelay && gone(zone, note.Index)) {
			note.Lifted, note.Lifter = d.book.Count()+1, wire.Author{Reason: "its equipment has left the feeder"}
			d.write(note)
			lifted = true
		}
	}
	return lifted
}

func (d *desk) write(note wire.Note) {
	// Not Book.With, which could forget a release before the followers have it.
	d.newNotes = append(slices.DeleteFunc(d.newNotes, func(n wire.Note) bool { return n.Placed == note.Placed }), note)
	d.noteHold(note)
	d.book = d.book.With(note)
}

func (d *desk) open(order ledger.Order) { d.taking = order }

// decide takes what the book makes of one part of the open order. A refusal of any part is the order's outcome.
func (d *desk) decide(note wire.Note, outcome wire.Outcome) {
	if outcome == wire.Taken {
		d.write(note)
	}
	if !d.taking.Outcome.Refused() {
		d.taking.Outcome, d.taking.Noted = outcome, note.Placed
	}
}

// deed is the next note, for an order that is no hold.
func (d *desk) deed(subject wire.Subject, index int, who wire.Author) wire.Note {
	return wire.Note{Hold: wire.Hold{Subject: subject, Index: index}, Author: who, Placed: d.book.Count() + 1}
}

// record is decide for such an order.
func (d *desk) record(subject wire.Subject, index int, who wire.Author, done bool) {
	if done {
		d.decide(d.deed(subject, index, who), wire.Taken)
	} else {
		d.decide(wire.Note{}, wire.Impossible)
	}
}

func (d *desk) close() {
	d.orders, d.newOrders = ledger.Orders(d.orders, d.taking), ledger.Orders(d.newOrders, d.taking)
}

// overtakes reports whether an order goes out at once, behind an epoch in flight that only saves sites' statuses. That one then gets
// no certificate of its own. Five agents can lose an entry that a relay has acted on, and with two lost, its number could be used again.
func (d *desk) overtakes() bool {
	return d.log.yields && len(d.newOrders) > 0 && d.zone.Agents == 3
}

// handOver puts what is new into an entry.
func (d *desk) handOver(entry *ledger.Entry) {
	entry.Orders, entry.Notes, d.newOrders, d.newNotes = d.newOrders, d.newNotes, nil, nil
	entry.Precedents, d.newPrecedents = d.newPrecedents, nil
	entry.HoldStarts, d.newHoldStarts = d.newHoldStarts, nil
	if d.noteFire(entry.Modes.Ordered); d.stops != d.log.saved.Stops {
		entry.Stops = d.stops
	}
}

// date notes that an epoch has taken the count of deeds from one number to another.
func (d *desk) date(now node.Time, after, upto, epoch uint64) {
	if upto > after {
		d.dates = append(d.dates[max(0, len(d.dates)-ledger.KeptPast):], wire.Date{After: after, Upto: upto, Epoch: epoch, At: now})
	}
}

func (d *desk) page(saved *ledger.Entry, has wire.Mark, room int) (ledger.Book, *wire.Page) {
	notes, page := saved.Notes.Page(saved.Began, has, room)
	for _, date := range d.dates {
		if page != nil && date.Upto > page.After && date.After < page.Upto {
			page.Dates = append(page.Dates, date)
		}
	}
	return notes, page
}
