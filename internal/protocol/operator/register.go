package operator

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Every log that has a standing order has its whole list. So any operator's node can work out from the logs
// alone which zones lack an order or its cancelling, whoever gave it, and pass that on.

// Known is a standing order as all the logs together have it. It is cancelled if any says so, unless another has a later repeat.
type Known struct {
	wire.Note
	// Over says that some zone has seen its time run out. That is not passed on, since a held zone keeps it for longer.
	Over bool
	// Unsaved says that this node was given it, and has seen it in no log.
	Unsaved bool
}

// Register has the standing orders by their editions.
type Register map[uint64]Known

// Read returns the register after some books. It keeps an order that none has yet, and a cancelling that one still needs.
func (r Register) Read(books ...ledger.Book) Register {
	next := Register{}
	for edition, known := range r {
		if known.Unsaved {
			next[edition] = known
		}
	}
	for _, book := range books {
		for i := range book {
			if note := &book[i]; note.Subject == wire.StandingOrder {
				known, met := next[note.Edition]
				if !met && r[note.Edition].Ended() {
					known = r[note.Edition]
				}
				next[note.Edition] = known.with(note)
			}
		}
	}
	maps.DeleteFunc(next, func(_ uint64, k Known) bool { return k.Unsaved && next.cancelledSince(r, k) })
	return next
}

// cancelledSince reports whether the owner of an order that no log has went to another node with its ID, and has had that one cancelled.
// A cancelling that was known before is not that, whatever the other node's clock said.
func (r Register) cancelledSince(before Register, waiting Known) bool {
	for edition, other := range r {
		same := other.ID == waiting.ID && other.By == waiting.By
		news := other.Cancelled() && !before[edition].Cancelled()
		if same && news && other.Lifter.At > waiting.At && waiting.Orders() {
			return true
		}
	}
	return false
}

func (k Known) with(note *wire.Note) Known {
	if k.Edition == 0 || note.Outdates(k.Note) {
		k.Note = *note
	}
	if k.Lapsed {
		k.Lifted, k.Lapsed = 0, false
	}
	k.Over, k.Unsaved = k.Over || note.Lapsed, false
	return k
}

// Sorted returns the orders as they were given.
func (r Register) Sorted() []Known {
	return slices.SortedFunc(maps.Values(r), func(a, b Known) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.ID, b.ID), cmp.Compare(a.Edition, b.Edition))
	})
}

// Ended reports whether the order is cancelled, or has run out anywhere.
func (k Known) Ended() bool { return k.Cancelled() || k.Over }

// Lingering returns the orders that have Ended, and that a book still has as standing.
func (r Register) Lingering(book ledger.Book) (orders []Known) {
	for i := range book {
		if book[i].Orders() && r[book[i].Edition].Ended() {
			orders = append(orders, r[book[i].Edition])
		}
	}
	return orders
}

// Concerns reports whether a zone with a book follows an order, or is to.
func (k Known) Concerns(zone int, book ledger.Book) bool {
	if !k.Zones.Has(zone) {
		return false
	}
	note, has := book.Edition(k.Edition)
	missedARepeat := note.Cancelled() && k.Outdates(note)
	if has && !missedARepeat {
		return note.Orders()
	}
	return !k.Ended() && !book.Outlived(k.Note)
}

// OwedTo reports whether a zone with a book is to be sent the order, or its cancelling, with nobody asking.
func (k Known) OwedTo(zone int, book ledger.Book) bool {
	if k.Cancelled() {
		note, _ := book.Edition(k.Edition)
		return note.Orders() || k.Unsaved && k.Zones.Has(zone)
	}
	if !k.Concerns(zone, book) {
		return false
	}
	_, outcome := book.Enter(k.Note, zone)
	return outcome == wire.Taken && !book.MayHaveForgotten(k.Note)
}
