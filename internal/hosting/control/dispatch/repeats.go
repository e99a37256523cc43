package dispatch

import (
	"math"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	leader "github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// A zone may never have had a request's first try, or have forgotten it. So a repeat says how far the log
// had got when it was first given, and follows no later order on its topic. Only steady clocks take part.

// keptTakings bounds a zone's chronicle.
const keptTakings = 256

// chronicle says when a zone took its last orders, oldest first.
type chronicle struct {
	takings []taking
	// The last view came at heard. It had these orders of this API and of the others, in this log.
	heard node.Time
	last  [3]uint64
	// dated says when some epochs were certified at the latest, by their leader's word. That is closer than a view that came late.
	dated []sighting
	// repeats are the last that this API has had taken.
	repeats []repeat
}

type repeat struct {
	topic ledger.Topic
	first node.Time
	epoch uint64
}

func (c *chronicle) noteRepeat(order *wire.Ask, origin Origin, view *wire.View) {
	if origin.First != nil && order.Dating != nil && !view.Declined {
		c.repeats = append(c.repeats[max(0, len(c.repeats)-ledger.KeptPast):], repeat{ledger.TopicOf(order), *origin.First, view.Certificate.Epoch})
	}
}

// taking says that the orders up to an epoch were taken between two times. The first is not known in the oldest.
type taking struct {
	epoch     uint64
	after, by node.Time
}

func (c *chronicle) note(now node.Time, view *wire.View) {
	if view.Certificate == nil || (len(c.takings) > 0 && view.Certificate.Epoch < c.takings[len(c.takings)-1].epoch) {
		return
	}
	if orders := [3]uint64{view.Ordered, view.Rivals.Ordered, view.Began}; orders != c.last || c.takings == nil {
		c.takings, c.last = append(c.takings[max(0, len(c.takings)-keptTakings+1):], taking{view.Certificate.Epoch, c.heard, now}), orders
	}
	c.heard = now
	for i := 0; view.Page != nil && i < len(view.Page.Dates); i++ {
		date := view.Page.Dates[i]
		c.dated = append(c.dated[max(0, len(c.dated)-keptTakings+1):], sighting{date.Epoch, now - node.AtLeast(view.Now-date.At)})
	}
}

// epochAt is that of the last order that was surely taken by an instant, or with perhaps set, that may have been.
func (c *chronicle) epochAt(at node.Time, perhaps bool) (epoch uint64) {
	for i, t := range c.takings {
		if t.by <= at || (perhaps && (i == 0 || t.after <= at)) {
			epoch = t.epoch
		}
	}
	for _, d := range c.dated {
		if d.by <= at {
			epoch = max(epoch, d.epoch)
		}
	}
	return epoch
}

// firstGiving is nil unless an order may be a repeat. It needs the lock.
func (l *line) firstGiving(now node.Time, order *wire.Ask, origin Origin) *wire.Giving {
	if origin.Key == 0 || origin.First == nil {
		return nil
	}
	perhaps := leader.Protects(l.zone.Plan, order)
	if perhaps && l.taken.takings == nil {
		return nil
	}
	first := &wire.Giving{Epoch: l.taken.epochAt(*origin.First, perhaps), Crossed: math.MaxUint64}
	if crossed := origin.AsFirstGiven().CrossedBy(); crossed < now {
		first.Crossed = l.taken.epochAt(crossed, perhaps)
	}
	for _, older := range l.taken.repeats { // it was taken late, but given earlier
		if perhaps && older.first < *origin.First && older.topic.Crosses(ledger.TopicOf(order)) {
			first.Crossed = max(first.Crossed, older.epoch)
		}
	}
	return first
}
