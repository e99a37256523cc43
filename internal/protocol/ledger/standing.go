package ledger

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// MostOrders is how many standing orders one feeder can have.
	MostOrders = 32
	// mostKept is how many a zone keeps for other feeders, in case those have no leader.
	mostKept = 16
	// keptEnded is how many that have ended are remembered, so that no late copy brings one back.
	keptEnded = 16
)

// Lasting returns the holds and the standing orders that have not ended.
func (b Book) Lasting() Book { return b.where(wire.Note.Lasts) }

// StandingOrders returns those that the book has, ended or not.
func (b Book) StandingOrders() Book {
	return b.where(func(n wire.Note) bool { return n.Subject == wire.StandingOrder })
}

// Followed returns the standing orders that the zone has started and not ended, oldest first.
func (b Book) Followed() Book {
	followed := b.where(func(n wire.Note) bool { return n.Orders() && n.Started != 0 })
	slices.SortFunc(followed, func(a, b wire.Note) int { return cmp.Compare(a.Started, b.Started) })
	return followed
}

// Waived reports whether the zone follows a waiver, and so no other order.
func (b Book) Waived() bool {
	return slices.ContainsFunc(b, func(n wire.Note) bool { return n.Waives() && n.Orders() && n.Started != 0 })
}

func (b Book) ended() Book {
	return b.where(func(n wire.Note) bool { return n.Subject == wire.StandingOrder && n.Lifted != 0 })
}

// LastOrdered is the place of the last order for a zone's mode that the book has, or may have forgotten. It passes over some notes.
func (b Book) LastOrdered(zone int, but ...wire.Note) (last uint64) {
	if oldest, forgets := b.OldestEnd(); forgets {
		last = oldest.Changed()
	}
	for i := range b {
		n := &b[i]
		aboutMode := n.Subject == wire.ModeOrder || n.Zones.Has(zone)
		if aboutMode && !slices.ContainsFunc(but, func(own wire.Note) bool { return own.Placed == n.Placed }) {
			last = max(last, n.Ordered())
		}
	}
	return last
}

// Edition returns the book's note on a standing order.
func (b Book) Edition(edition uint64) (wire.Note, bool) {
	for i := range b { // an API asks this of every zone for every order, so no note is copied
		if b[i].Edition == edition && b[i].Subject == wire.StandingOrder {
			return b[i], true
		}
	}
	return wire.Note{}, false
}

// Enter says what would come of a standing order, or of its cancelling, in a zone's book. The two may come in either
// order, from any API and any number of times: a cancelling is noted even if it is first, and only a giving that it has not seen undoes it.
func (b Book) Enter(order wire.Note, zone int) (wire.Note, wire.Outcome) {
	if later, overruled := b.Overrules(order); overruled {
		return later.Cancelling(later.Lifter), wire.Spent
	}
	note, found := b.Edition(order.Edition)
	if !found {
		note = wire.Note{Hold: wire.Hold{Subject: wire.StandingOrder}, Author: order.Author, ID: order.ID, Terms: order.Terms, Placed: b.Count() + 1}
	}
	stale := found && (note.Lapsed || !order.Outdates(note))
	switch {
	case stale && order.Orders() && !note.Orders():
		return note, wire.Spent
	case stale && !note.Orders() && order.Said > note.Said: // it is cancelled again, which overrules what was given meanwhile
		note.Repeated = b.Count() + 1
	case stale:
		return note, wire.Needless
	case order.Lifted != 0:
		note.Lifted, note.Lifter = b.Count()+1, order.Lifter
	case found && note.Orders():
		note.Repeated = b.Count() + 1
	case !b.hasRoom(order, zone):
		return wire.Note{}, wire.NoRoom
	case found:
		note.Repeated, note.Lifted, note.Lifter = b.Count()+1, 0, wire.Author{}
	}
	note.Words, note.Said = note.Words.With(order.Words...), max(note.Said, order.Said)
	return note, wire.Taken
}

// Overrules returns the latest cancelling that keeps an order out of the book. None does so to an order that stands in it.
func (b Book) Overrules(order wire.Note) (latest wire.Note, overruled bool) {
	for i := range b {
		if b[i].Said > latest.Said && b[i].ID == order.ID && b[i].Overrules(order) && !b[i].Blank() {
			latest, overruled = b[i], true
		}
	}
	note, _ := b.Edition(order.Edition)
	return latest, overruled && order.Orders() && !note.Orders()
}

// Outlasts reports whether an order stands that has the name of some cancellings, and that none of them can end.
func (b Book) Outlasts(cancellings []wire.Note) bool {
	return slices.ContainsFunc(b, func(n wire.Note) bool {
		names := func(c wire.Note) bool { return c.Name() == n.Name() }
		ends := func(c wire.Note) bool { return c.Edition == n.Edition && !n.Outdates(c) }
		return n.Orders() && slices.ContainsFunc(cancellings, names) && !slices.ContainsFunc(cancellings, ends)
	})
}

func (b Book) hasRoom(order wire.Note, zone int) bool {
	if order.Zones.Has(zone) {
		return !b.Full(zone)
	}
	return len(b.where(func(n wire.Note) bool { return n.Orders() && !n.Zones.Has(zone) })) < mostKept
}

// Full reports whether a zone has all the standing orders of its own that it may.
func (b Book) Full(zone int) bool {
	return len(b.where(func(n wire.Note) bool { return n.Orders() && n.Zones.Has(zone) })) >= MostOrders
}

// Outlived reports whether an order's time ran out before every end that a full book remembers.
func (b Book) Outlived(order wire.Note) bool {
	return order.Until != 0 && b.MayHaveForgotten(order) && order.Until/1000 <= b.ended()[0].Lifter.At
}

// MayHaveForgotten reports whether an order is so old that the book could have had its end, and dropped it since.
func (b Book) MayHaveForgotten(order wire.Note) bool {
	ended := b.ended()
	_, has := b.Edition(order.Edition)
	return !has && len(ended) >= keptEnded && order.At <= ended.forgot()
}

// ForgetsEndsSince reports whether the book may have dropped an end from some second or later.
func (b Book) ForgetsEndsSince(at int64) bool {
	oldest, forgets := b.OldestEnd()
	return forgets && max(oldest.Lifter.At, oldest.Said/1000) >= at
}

// OldestEnd returns the first of the ended orders that the book has, if it may have dropped earlier ones.
func (b Book) OldestEnd() (oldest wire.Note, forgets bool) {
	first, count := 0, 0
	for i := range slices.Backward(b) { // an API asks this of every zone, so no note is copied
		if b[i].Subject == wire.StandingOrder && b[i].Lifted != 0 {
			first, count = i, count+1
		}
	}
	if count < keptEnded {
		return wire.Note{}, false
	}
	return b[first], true
}

// forgot is the latest At of any order that was dropped before some ended ones.
func (b Book) forgot() (at int64) {
	if !slices.ContainsFunc(b[0].Words, func(w wire.Word) bool { return w.From != 0 }) {
		at = b[0].Lifter.At - 1 // an earlier version logged it, and kept no account
	}
	for i := range b {
		at = max(at, b[i].Forgot)
	}
	return at
}

// forgetEnded returns how many ended orders are to be dropped, and has the oldest that is left account for them. It writes to the book.
func (b Book) forgetEnded() (excess int) {
	ended := b.ended()
	if excess = len(ended) - keptEnded; excess > 0 {
		oldest := &b[slices.IndexFunc(b, func(n wire.Note) bool { return n.Placed == ended[excess].Placed })]
		oldest.Forgot = ended.forgot()
		for _, dropped := range ended[:excess] {
			oldest.Forgot, oldest.ForgotCancelled = max(oldest.Forgot, dropped.At), max(oldest.ForgotCancelled, dropped.ForgotCancelled)
			if dropped.Unwanted() {
				oldest.ForgotCancelled = max(oldest.ForgotCancelled, dropped.Said)
			}
		}
	}
	return excess
}

// PutsOff reports whether a word is not taken while it is only passed on. An order may be one whose end the book has
// forgotten. And after a log was lost, an old order may be all that is left of a later one, so it takes a person to end it.
func (b Book) PutsOff(order wire.Note) bool {
	if !order.Cancelled() {
		return b.MayHaveForgotten(order)
	}
	note, _ := b.Edition(order.Edition)
	return note.Orders() && note.Mode != plan.Normal && b.LostLog()
}

// LostLog reports whether the hold Relearned stands.
func (b Book) LostLog() bool { return slices.ContainsFunc(b.Standing(), IsRelearned) }
