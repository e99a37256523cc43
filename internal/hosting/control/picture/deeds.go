package picture

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// deeds is what a zone's log says that operators have done. Every event about a hold or an order to a
// zone comes from it, and none from the request, so one that is certified late has its event too.
type deeds struct {
	// Book is as of the zone's view. copied runs ahead of it while pages are on their way.
	Book   ledger.Book
	copied ledger.Copy
	// dates are those that came with the pages since the last view was taken.
	dates []date
	// Certified has the times of the book's notes, by their places in its count, as far as they are known.
	Certified map[uint64]time.Time
}

// date is a wire.Date on this machine's clock.
type date struct {
	wire.Date
	at time.Time
}

// takePage reports whether the client then has all the notes of a view. origin is when its leader's clock read 0.
func (k *deeds) takePage(view *wire.View, origin time.Time) bool {
	if view.Began != k.copied.Began {
		k.dates = nil
	}
	for i := 0; view.Page != nil && i < len(view.Page.Dates); i++ {
		k.dates = append(k.dates, date{view.Page.Dates[i], origin.Add(view.Page.Dates[i].At)})
	}
	return k.copied.Take(view) && (view.Page == nil || view.Page.Upto == view.Count)
}

// deed is an event, and its place in the log's count.
type deed struct {
	Event
	count uint64
}

// compareDeeds takes the copied book, and announces what is new in it. unseen is the span in which that can have happened.
func (z *Zone) compareDeeds(unseen span, before *wire.View) {
	was, told := z.Book, z.Book.Count()
	forked := z.copied.Forked
	z.Book, z.copied.Forked = z.copied.Book, false
	defer func() { z.dates = nil }()
	z.dateNotes(z.View.Began != before.Began || z.Book.Count() < told || forked)
	if z.View.Began != before.Began {
		z.announceLost(unseen.to, was)
		told = 0
	} else if z.Book.Count() < told || forked {
		z.Notable(Event{At: unseen.to, Kind: "begun", Epoch: z.View.Certificate.Epoch, Text: "its log has been put back to an older one, so it is being held"})
		z.announceLost(unseen.to, was)
		z.OweHold(z.unorderedPasses(before, z.View))
		return
	} else if z.Book.Count() == told {
		return
	}
	var news []deed
	for _, note := range z.Book.Since(told) {
		if note.Subject == wire.StandingOrder {
			news = append(news, z.orderDeeds(note, told)...)
			continue
		}
		if note.Placed > told && !holdsStill(was, note) && !ledger.IsCarriedMode(note) {
			news = append(news, deed{z.placing(note), note.Placed})
		}
		if note.Lifted != 0 {
			news = append(news, deed{z.lifting(note), note.Lifted})
		}
	}
	slices.SortFunc(news, func(a, b deed) int { return cmp.Compare(a.count, b.count) })
	if before != z.View && z.View.Began == before.Began && uint64(len(news)) < z.Book.Count()-told {
		z.announceMissed(unseen, was)
	}
	for _, d := range slices.DeleteFunc(news, func(d deed) bool { return d.Kind == "" }) {
		d.At, d.Epoch, d.Doubt = unseen.to, z.View.Certificate.Epoch, unseen.doubt()
		i := z.dateOf(d.count)
		if i >= 0 {
			d.At, d.Epoch, d.Doubt = z.dates[i].at, z.dates[i].Epoch, z.Agents[z.View.Certificate.Leader].datingDoubt()
		}
		// Of a first view, only what is known to be from after the client's start is news.
		if before != z.View || (i >= 0 && d.At.After(unseen.from)) {
			z.Notable(d.Event)
		}
	}
}

// dateOf is the place among the dates of that of a deed, or -1.
func (k *deeds) dateOf(count uint64) int {
	return slices.IndexFunc(k.dates, func(d date) bool { return d.After < count && count <= d.Upto })
}

// dateNotes keeps the times of the notes that are still in the book. Another log's counts mean other deeds.
func (k *deeds) dateNotes(anotherLog bool) {
	if anotherLog {
		k.Certified = nil
	}
	if len(k.dates) == 0 {
		return
	}
	known := k.Certified
	k.Certified = map[uint64]time.Time{}
	for _, note := range k.Book {
		if at, kept := known[note.Placed]; kept {
			k.Certified[note.Placed] = at
		} else if i := k.dateOf(note.Placed); i >= 0 {
			k.Certified[note.Placed] = k.dates[i].at.UTC()
		}
	}
}

// holdsStill reports whether a book has a hold in force, as it may if a new log has carried that over.
func holdsStill(book ledger.Book, hold wire.Note) bool {
	_, found := book.Find(func(n wire.Note) bool {
		return n.Stands() && n.Hold == hold.Hold && n.ID == hold.ID && n.Author == hold.Author
	})
	return found
}

func (z *Zone) announceLost(now time.Time, was ledger.Book) {
	for _, order := range was.StandingOrders().Lasting() {
		if _, kept := z.Book.Edition(order.Edition); !kept && order.Zones.Has(z.Plan.Index) {
			text := reply.NameOrder(order) + " is not in the new log; give it again if it is no longer listed"
			z.Notable(Event{At: now, Kind: "lost", Epoch: z.View.Certificate.Epoch, Order: order.ID, Text: text})
		}
	}
	for _, note := range was.Standing() {
		if _, kept := z.Book.Find(func(n wire.Note) bool { return n.Hold == note.Hold && n.ID == note.ID }); !kept {
			e, subject := z.about(note, "lost", note.Author)
			e.At, e.Epoch, e.Text = now, z.View.Certificate.Epoch, "the "+nounOf(note)+" on "+subject+" is not in the new log; place it again if it still stands"
			z.Notable(e)
		}
	}
}

// announceMissed tells of deeds that the zone no longer remembers, and of each hold that one of them lifted.
func (z *Zone) announceMissed(unseen span, was ledger.Book) {
	z.Notable(Event{At: unseen.to, Kind: "missed", Text: "some orders went unseen"})
	for _, note := range was.Standing() {
		if _, kept := z.Book.Find(func(n wire.Note) bool { return n.Placed == note.Placed }); !kept {
			e, subject := z.about(note, "released", wire.Author{})
			e.At, e.Doubt, e.Text = unseen.to, unseen.doubt(), fmt.Sprintf("%s on %s is released; by whom is not known", whose(note), subject)
			z.Notable(e)
		}
	}
}

// about starts an event on a hold, and names what that is on.
func (z *Zone) about(note wire.Note, kind string, who wire.Author) (e Event, subject string) {
	h := z.HoldOf(note)
	return Event{Kind: kind, Relay: h.Relay, Site: h.Site, Hold: h.ID, By: who.By, Reason: who.Reason}, cmp.Or(h.Relay, h.Site, "the feeder")
}

func (z *Zone) placing(note wire.Note) Event {
	if note.Subject == wire.Abnormal {
		e, _ := z.about(note, "abnormal", note.Author)
		e.Text = "the feeder is declared abnormal (" + note.ID + ")"
		return e
	}
	if note.IsUnreadTag() {
		return z.tagging(note, " cannot be read, and so counts as having a hot-line tag")
	}
	if note.Subject == wire.Tag {
		return z.tagging(note, " shows a hot-line tag")
	}
	if note.Subject.IsHold() {
		e, subject := z.about(note, "held", note.Author)
		e.Text = subject + " is held"
		return e
	}
	e := Event{Kind: "ordered", By: note.By, Reason: note.Reason}
	if note.Subject == wire.ModeOrder {
		e.Text = "a mode of an earlier plan is ordered"
		if note.Index <= len(z.Plan.Modes) {
			e.Text = z.Plan.OrderOf(note.Index) + " is ordered"
		}
		return e
	}
	if note.Subject == wire.OverrideOrder {
		e.Text = "a supervisor restores reclosing despite holds"
		return e
	}
	if note.Index < len(z.Plan.Relays) {
		e.Relay = z.Plan.Relays[note.Index].Name
	}
	e.Text = fmt.Sprintf(cmp.Or(map[wire.Subject]string{
		wire.OutOrder: "an operator says that %s is bypassed", wire.InServiceOrder: "an operator says that %s is in service",
		wire.BackOrder: "an operator asks %s back", wire.RestoreOrder: "an operator releases %s from a person's choice",
	}[note.Subject], "an operator gives an order about %s"), e.Relay)
	return e
}

func (z *Zone) tagging(note wire.Note, what string) Event {
	relay := z.HoldOf(note).Relay
	return Event{Kind: "tag", Relay: relay, Text: relay + what}
}

func (z *Zone) lifting(note wire.Note) Event {
	if note.IsUnreadTag() {
		return z.tagging(note, " has been read again")
	}
	if note.Subject == wire.Tag {
		return z.tagging(note, " no longer shows a hot-line tag")
	}
	e, subject := z.about(note, "released", note.Lifter)
	e.Text = whose(note) + " on " + subject + " is released"
	if _, more := z.Book.Find(func(n wire.Note) bool {
		return n.Hold == note.Hold && n.Placed < note.Lifted && (n.Lifted == 0 || n.Lifted > note.Lifted)
	}); more {
		e.Text += ", and another stands"
	}
	return e
}

func whose(note wire.Note) string {
	if note.By == "" {
		return "a " + nounOf(note) + " with no name"
	}
	return "the " + nounOf(note) + " of " + note.By
}

func nounOf(note wire.Note) string {
	return cmp.Or(map[wire.Subject]string{wire.Abnormal: "declaration of abnormal switching", wire.Tag: "hot-line tag"}[note.Subject], "hold")
}

// span is the time between two views of a zone.
type span struct{ from, to time.Time }

// doubt is that of an event which is dated to the end of the span, and may be from any part of it.
func (s span) doubt() string {
	if unheard := s.to.Sub(s.from); unheard > StaleAfter {
		return fmt.Sprintf("it may have been up to %.1f s earlier, while no leader was heard", unheard.Seconds())
	}
	return ""
}

// orderDeeds returns the events of what has become of a standing order after a count.
func (z *Zone) orderDeeds(order wire.Note, after uint64) (news []deed) {
	tell := func(count uint64, kind string, who wire.Author, text string) {
		if count > after && order.Zones.Has(z.Plan.Index) {
			news = append(news, deed{Event{Kind: kind, Order: order.ID, By: who.By, Reason: who.Reason, Text: reply.NameOrder(order) + text}, count})
		} else if count > after {
			news = append(news, deed{count: count}) // the zone only keeps it for others
		}
	}
	if order.Placed != order.Lifted {
		tell(order.Placed, "ordered", order.Author, " stands"+reply.Window(order))
	}
	if order.Started != order.Placed {
		tell(order.Started, "started", wire.Author{}, " starts")
	}
	if !order.CancelledAgain() {
		tell(order.Repeated, "ordered", order.Author, " is given again")
	}
	if order.Lapsed {
		tell(order.Lifted, "ended", wire.Author{}, " has reached its end")
	} else {
		tell(order.Lifted, "cancelled", order.Lifter, " is cancelled")
	}
	if order.CancelledAgain() && order.Repeated > after {
		news = append(news, deed{count: order.Repeated}) // nothing has changed that people see
	}
	return news
}
