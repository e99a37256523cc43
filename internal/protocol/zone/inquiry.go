package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// An API that cannot give a zone protection warns its relays' nodes. So if no API briefs the zone after a gap, it asks those.
// If they ran through the gap and had no warning, it has missed no more than any zone does whose control room is cut off.
// But a gap in which it also lost the APIs may have been an outage that no warning got through, so it then waits for one.

const (
	// briefingWait leaves the matter to an API first, which may have been cut off from the relays' nodes too.
	briefingWait = 10 * time.Second
	// leastBriefingWait lets an API that has backed off ask twice.
	leastBriefingWait = time.Second
	// The nodes are asked every inquiryEvery. One that is silent is waited for during inquiryLength.
	inquiryEvery, inquiryLength = time.Second, 5 * time.Second
	// aloneAfter is as long as an API takes to give a zone up.
	aloneAfter = 1500 * time.Millisecond
)

// company is the leader's contact with the APIs. They have been heard from first to last, with no break.
type company struct {
	first, last node.Time
	// alone is as the next epoch will have it.
	alone bool
}

func (c *company) hear(now node.Time) {
	if c.last == 0 || now-c.last > aloneAfter {
		c.first = now
	}
	c.last, c.alone = now, false
}

// isSteady reports whether the APIs had gone before the gap, or have had time since to pass on what they know.
func (c *company) isSteady(now node.Time) bool {
	return c.alone || c.last-c.first >= briefingWait && now-c.last <= aloneAfter
}

// inquiry is what the relays' nodes have said about missed orders.
type inquiry struct {
	begins, askAt node.Time
	answers       map[node.ID]wire.Missed
}

// inquiryAfter leaves time for an API first. If the APIs had gone before the gap, that makes no end later than briefingWait,
// but any that is back can still be heard. An end that is later already gains nothing by haste.
func (b *briefing) inquiryAfter(gap node.Time) inquiry {
	wait := briefingWait
	for _, order := range b.desk.book {
		if !b.company.alone || !b.timetable.mayBeReplaced(order) {
			continue
		}
		if late := b.cfg.Calendar().Latest.Sub(time.UnixMilli(order.Until)); late < briefingWait {
			wait = min(wait, max(leastBriefingWait, briefingWait-late))
		}
	}
	return inquiry{begins: gap + wait, answers: map[node.ID]wire.Missed{}}
}

// hear takes in a node's answer.
func (b *briefing) hear(m *link.Message, body codec.Value) {
	word, ok := body.(*wire.Missed)
	q := b.lastCall
	if b.unbriefed {
		q = &b.inquiry
	}
	if !ok || q == nil || m.SentAfter < q.begins {
		return
	}
	q.hear(m.From.Principal(), word)
	for _, order := range word.Orders {
		if slices.Contains(b.warnings, order) {
			continue
		}
		b.warnings = append(b.warnings, order)
		if note, _ := b.desk.book.Edition(order.Edition); !note.Orders() {
			b.doubt()
		}
	}
	b.timetable.reviewOrdersAt(0)
}

func (q *inquiry) hear(from node.ID, word *wire.Missed) {
	q.answers[from] = wire.Missed{Warned: word.Warned, Since: word.Since}
}

// lacksAnOrder reports whether a node was warned of one that should be in force, and no epoch has brought that.
func (b *briefing) lacksAnOrder(day node.TimeOfDay) bool {
	return slices.ContainsFunc(b.warnings, func(order wire.MissedOrder) bool { return b.lacks(order, day) })
}

func (b *briefing) lacks(order wire.MissedOrder, day node.TimeOfDay) bool {
	note, has := b.desk.book.Edition(order.Edition)
	// The log would not take one whose end it may have forgotten.
	spent := b.desk.book.MayHaveForgotten(wire.Note{Author: wire.Author{At: order.At}, Terms: wire.Terms{Edition: order.Edition}})
	lacked := !has && !spent || note.Cancelled() && note.Said < order.Said
	over := order.Until != 0 && order.Until <= day.Sure.UnixMilli()
	return lacked && !over && order.From <= day.Latest.UnixMilli()
}

// mayLack lists such orders, with a zero one if the nodes have had no time to say, or if an API
// could know one and not its latest giving.
func (b *briefing) mayLack(now node.Time) (orders []wire.MissedOrder) {
	if now < b.inquiry.begins+inquiryEvery {
		return []wire.MissedOrder{{}}
	}
	for _, order := range b.warnings {
		if !b.lacks(order, b.cfg.Calendar()) {
			continue
		}
		if _, givenAgain := b.desk.book.Edition(order.Edition); givenAgain {
			return []wire.MissedOrder{{}}
		}
		orders = append(orders, order)
	}
	return orders
}

// ask goes on asking the nodes that have yet to answer, and returns their relays.
func (q *inquiry) ask(now node.Time, t *tenure, every time.Duration) (silent []int) {
	for r := range t.zone.Relays {
		if _, answered := q.answers[node.Relay(t.zone.Index, r)]; !answered && !t.zone.Relays[r].IsFuse() {
			silent = append(silent, r)
		}
	}
	if len(silent) > 0 && t.reached(now, q.askAt) {
		q.askAt = now + every
		for _, r := range silent {
			t.tellNodes(now, r, new(wire.Missed))
		}
	}
	return silent
}

// clears reports whether half of the nodes vouch for the time up to a point.
// That counts only if the gap was harmless.
func (q *inquiry) clears(now node.Time, t *tenure, resumed wire.Point, harmless bool) bool {
	if !t.reached(now, q.begins) {
		return false
	}
	silent := q.ask(now, t, inquiryEvery)
	vouching, unsure := 0, 0
	for _, word := range q.answers {
		switch {
		case word.Since.Before(resumed):
			vouching++
		default:
			unsure++
		}
	}
	return harmless && vouching >= unsure+len(silent) && (len(silent) == 0 || t.reached(now, q.begins+inquiryLength))
}
