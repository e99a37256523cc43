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

// Known is a standing order as all the logs together have it. It is cancelled if any says so, unless another has a giving that the cancelling has not seen.
type Known struct {
	wire.Note
	// Over says that some zone has seen its time run out. That is not passed on, since a held zone keeps it for longer.
	Over bool
	// Unsaved says that this node was given it, and has seen it in no log.
	Unsaved bool
	// Disputed says that it stands, though by the clocks its name was cancelled after it was last given. Or a log may have forgotten that it was.
	Disputed bool
}

// Register has the standing orders by their editions.
type Register map[uint64]Known

// Read returns the register after each zone's book. It keeps an order that none has yet, and a cancelling that one still needs.
func (r Register) Read(books ...ledger.Book) Register {
	next, cancellings := Register{}, cancellingsByName{}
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
				cancellings.take(note)
			}
		}
	}
	for edition, known := range next {
		switch last := cancellings.of(known.Note); {
		case known.Ended() || last == nil:
		case known.Unsaved && known.Waives() && r.lacksCancelling(last): // no clock may say that it came later, since it ends a fast trip
			delete(next, edition)
		case !last.Overrules(known.Note):
		case known.Unsaved:
			delete(next, edition)
		case last.Spends(known.Note):
			known.Note = known.Cancelling(last.Lifter)
			next[edition] = known
		default:
			known.Note = settle(known.Note, books)
			next[edition] = known
		}
	}
	doubted := next.mayHaveOutlasted(books)
	for edition, known := range next {
		known.Disputed = known.Orders() && (doubted[edition] || cancellings.dispute(known.Note))
		next[edition] = known
	}
	return next
}

// mayHaveOutlasted finds the orders that reached a log only after it had forgotten a cancelling from since they were last given.
func (r Register) mayHaveOutlasted(books []ledger.Book) map[uint64]bool {
	editions := map[uint64]bool{}
	for _, book := range books {
		oldest, forgets := book.OldestEnd()
		for i := 0; forgets && i < len(book); i++ {
			note := &book[i]
			cameLater := note.Orders() && note.Placed > oldest.Changed()
			if said := r[note.Edition].Said; cameLater && said != 0 && said < oldest.ForgotCancelled {
				editions[note.Edition] = true
			}
		}
	}
	return editions
}

// Lacks reports whether a book says anything of an order that the register does not.
func (r Register) Lacks(book ledger.Book) bool {
	for i := range book {
		if book[i].Subject != wire.StandingOrder {
			continue
		}
		was := r[book[i].Edition]
		is := was.with(&book[i])
		sameEnd := is.Cancelled() == was.Cancelled() && is.Over == was.Over
		sameWords := is.Said == was.Said && slices.Equal(is.Words, was.Words)
		if was.Edition == 0 || was.Unsaved || !sameEnd || !sameWords {
			return true
		}
	}
	return false
}

// lacksCancelling reports whether a cancelling is news.
func (r Register) lacksCancelling(cancelling *wire.Note) bool {
	known := r[cancelling.Edition]
	return !known.Ended() || known.Said < cancelling.Said
}

type cancellingsByName map[wire.OrderName]map[uint64]*wire.Note

// take keeps the latest of each edition.
func (c cancellingsByName) take(note *wire.Note) {
	if !note.Unwanted() {
		return
	}
	editions := c[note.Name()]
	if editions == nil {
		editions = map[uint64]*wire.Note{}
		c[note.Name()] = editions
	}
	if last := editions[note.Edition]; last == nil || note.Said > last.Said {
		editions[note.Edition] = note
	}
}

// of returns the one that has spent an order's requests, or else the latest of its name, or nil.
func (c cancellingsByName) of(order wire.Note) (last *wire.Note) {
	for _, note := range c[order.Name()] {
		if note.Spends(order) {
			return note
		}
		if last == nil || note.Said > last.Said {
			last = note
		}
	}
	return last
}

// dispute reports whether a cancelling that was meant for every edition is no older than an order's last giving.
func (c cancellingsByName) dispute(order wire.Note) bool {
	for _, note := range c[order.Name()] {
		forOneEdition := slices.ContainsFunc(note.Words, func(w wire.Word) bool { return w.Said > note.Said })
		// Of two words from one millisecond, the giving counts as the later.
		atOnce := slices.ContainsFunc(order.Words, func(w wire.Word) bool { return !w.Ended && w.Said == note.Said })
		if order.Said != 0 && note.Said >= order.Said && !forOneEdition && !atOnce {
			return true
		}
	}
	// An order that returns to a log takes the place of its own cancelling there, and keeps the word of that.
	return slices.ContainsFunc(order.Words, func(w wire.Word) bool { return w.Ended && w.From != 0 && w.Said == order.Said })
}

// settle says what becomes of a logged order whose name has been cancelled since, at an API that had not heard of it.
// Only clocks say that the cancelling was the later, and they may not end what protects a feeder. So if one that the
// cancelling has missed follows the order, it returns to its whole list. That cancelling was never confirmed.
func settle(order wire.Note, books []ledger.Book) wire.Note {
	var latest wire.Note
	var followers []int
	everywhere := true
	for zone, book := range books {
		if !order.Zones.Has(zone) {
			continue
		}
		cancelling, overruled := book.Overrules(order)
		if overruled && cancelling.Said > latest.Said {
			latest = cancelling
		}
		if note, _ := book.Edition(order.Edition); note.Orders() {
			followers = append(followers, zone)
		}
		everywhere = everywhere && overruled
	}
	switch {
	case !latest.Overrules(order):
	case everywhere || order.Waives():
		return order.Cancelling(latest.Lifter)
	case slices.ContainsFunc(followers, latest.Zones.Has):
		order.Said = latest.Said
	}
	return order
}

// Said dates a word about an ID, as in wire.Note, given the time by this node's clock.
func (r Register) Said(id string, now int64, books ...ledger.Book) int64 {
	for _, known := range r {
		if known.ID == id {
			now = max(now, known.Said+1)
		}
	}
	for _, book := range books { // the register lacks a cancelling that a repeat has outdated
		for i := range book {
			if book[i].ID == id {
				now = max(now, book[i].Said+1)
			}
		}
	}
	return now
}

// Joined returns the order after another copy of it, or of its cancelling.
func (k Known) Joined(note *wire.Note) Known {
	words, said, alike := k.Words.With(note.Words...), max(k.Said, note.Said), k.Cancelled() == note.Cancelled()
	if k.Edition == 0 || note.Outdates(k.Note) {
		k.Note = *note
	}
	k.Words = words
	if alike {
		k.Said = said
	}
	return k
}

func (k Known) with(note *wire.Note) Known {
	k = k.Joined(note)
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

// WithID returns the editions that have had an ID, oldest first. Several may be from one second.
func (r Register) WithID(id string) []Known {
	editions := slices.DeleteFunc(r.Sorted(), func(k Known) bool { return k.ID != id })
	slices.SortStableFunc(editions, func(a, b Known) int { return cmp.Compare(a.firstSaid(), b.firstSaid()) })
	return editions
}

// firstSaid dates the order's first word, in milliseconds. An earlier version kept only its second.
func (k Known) firstSaid() int64 {
	dated := slices.DeleteFunc(slices.Clone(k.Words), func(w wire.Word) bool { return w.From == 0 })
	if len(dated) == 0 || len(dated) < len(k.Words) {
		return 1000 * k.At
	}
	return slices.MinFunc(dated, func(a, b wire.Word) int { return cmp.Compare(a.Said, b.Said) }).Said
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
		return (note.Orders() || k.Unsaved && k.Zones.Has(zone)) && !book.PutsOff(k.Note)
	}
	if !k.Concerns(zone, book) {
		return false
	}
	_, outcome := book.Enter(k.Note, zone)
	return outcome == wire.Taken && !book.PutsOff(k.Note)
}
