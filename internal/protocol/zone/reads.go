package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// maxReads bounds the reads that wait for a majority.
const maxReads = 16

// Read is an operator's question. One with a number is answered only after a majority has shown
// that it still followed this leader when the question arrived. Whatever was certified before it
// was asked is then in this leader's certificate.
type Read struct {
	By           node.ID
	Boot, Number uint64
	arrived      node.Time
	// Moved is how many of the term's moves the operator has seen.
	Moved uint64
	// Has and Gist are as in its Ask.
	Has  *wire.Mark
	Gist uint64
}

func (l *Leader) putOff(m *link.Message, ask *wire.Ask) {
	r := Read{By: m.From, Boot: m.Boot, Number: ask.Read, arrived: m.Arrived, Has: ask.Has, Gist: ask.Gist}
	if ask.Term == l.term {
		r.Moved = ask.Moved
	}
	// The oldest stay, so that a stream of newer reads cannot put every answer off.
	l.reads = append(l.reads[:min(len(l.reads), maxReads-1)], r)
	if ask.Hurry {
		l.deferral.NeedRelays()
		l.replica.Reconfirm(r.arrived)
	}
}

// OperatorRestarted forgets what an operator's last boot has left waiting.
func (l *Leader) OperatorRestarted(id node.ID) {
	l.reads = slices.DeleteFunc(l.reads, func(r Read) bool { return r.By == id })
	l.dropEarlyOrder(id)
}

// AnswerReads hands out those that a majority has confirmed, until one is not answered. One view serves an operator's earlier reads too.
func (l *Leader) AnswerReads(answer func(Read) bool) {
	for len(l.reads) > 0 && l.reads[0].arrived <= l.replica.Confirmed() {
		r := l.reads[0]
		superseded := slices.ContainsFunc(l.reads[1:], func(later Read) bool {
			return later.By == r.By && later.Number >= r.Number && later.arrived <= l.replica.Confirmed()
		})
		if !superseded && !answer(r) {
			return
		}
		l.reads = slices.Delete(l.reads, 0, 1)
	}
}

// Deeds counts what operators have done, as certified.
func (l *Leader) Deeds() uint64 { return l.log.saved.Notes.Count() }

// NextPage is the page of notes that a reader is due, if any.
func (l *Leader) NextPage(r Read) *wire.Page {
	_, page := l.log.saved.Notes.Page(l.log.saved.Began, *r.Has, l.link.Portion(r.By))
	return page
}

// DatePasses adds to a described view when other operators than its reader gave each pass.
func (l *Leader) DatePasses(r Read, view *wire.View) {
	for i := range view.Relays {
		if relay := &view.Relays[i]; relay.Pass != 0 && view.Rivals.Passed != 0 {
			relay.RivalPassed = l.log.saved.Precedents.LastRival(r.By, ledger.TopicOf(&wire.Ask{Passes: []wire.Pass{{Relay: i}}}))
		}
	}
}

// Recount puts into a view what is for one reader: the outcome of its last order, and the notes and moves that it lacks.
func (l *Leader) Recount(r Read, view *wire.View) {
	order := ledger.LastOrder(l.log.saved.Orders, r.Boot)
	view.Ordered, view.Outcome, view.Declined, view.Noted = order.Number, order.Outcome, order.Outcome.Refused(), order.Noted
	view.Rivals = l.log.saved.Precedents.Rivals(r.By)
	if r.Has != nil {
		view.Notes, view.Page = l.desk.page(l.log.saved, *r.Has, l.link.Portion(r.By))
	}
	if r.Number != 0 {
		view.Moved = l.stays.moved
		view.Moves, view.Missed = l.stays.after(r.Moved)
	}
}
