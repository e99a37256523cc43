package agent

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func (a *Agent) hearOperator(now node.Time, m *link.Message, body codec.Value) {
	if ask, ok := body.(*wire.Ask); ok && m.Newest { // an overtaken request must not undo a later one
		a.show(now, m, ask)
	}
	a.hearQuestion(m, body)
}

func (a *Agent) hearQuestion(m *link.Message, body codec.Value) {
	if question, ok := body.(*wire.Question); ok {
		a.cfg.Outside.Emit(node.Asked{By: m.From, Number: question.Number, Question: question.Text})
	}
}

// Question sends the driver's text about the retained record to another agent's driver.
func (a *Agent) Question(now node.Time, to node.ID, text []byte) {
	a.link.Send(now, to, &wire.Question{Text: text})
}

// Answer replies to a question that the driver has looked up.
func (a *Agent) Answer(now node.Time, asked node.Asked, text []byte) {
	a.link.Send(now, asked.By, &wire.Answer{Number: asked.Number, Text: text})
}

// show takes in an operator's holds, and replies with a view of the zone.
func (a *Agent) show(now node.Time, m *link.Message, ask *wire.Ask) {
	view := &wire.View{Now: now, Term: a.replica.Term(), Recovered: a.replica.Recovered(), DiskFailing: a.replica.DiskFailing()}
	if l := a.leader; l != nil && l.certificate != nil {
		l.takeOrder(m, ask)
		l.describe(now, view)
	}
	a.link.Send(now, m.From, view)
}

func (l *leader) held(subject wire.Subject, index int) bool {
	return slices.Contains(l.holds, wire.Hold{Subject: subject, Index: index})
}

func (l *leader) relayHeld(r int) bool { return l.held(wire.WholeZone, 0) || l.held(wire.OneRelay, r) }

// listHolds puts the certified holds into an event.
func (l *leader) listHolds(event *node.Certified) {
	for _, h := range l.saved.Holds {
		switch h.Subject {
		case wire.WholeZone:
			event.ZoneHeld = true
		case wire.OneRelay:
			event.Held = append(event.Held, node.Relay(l.zone.Index, h.Index))
		case wire.OneSite:
			event.Held = append(event.Held, node.Site(h.Index))
		}
	}
}

// orders keeps a late order from undoing one that was confirmed after it. An order counts only if
// it was sent in this term, and is confirmed only by an epoch proposed after it came. So whoever
// confirmed the later order has heard it, and the earlier is no longer the link's newest.
type orders struct {
	elected node.Time
	// boot and number are those of the latest order, and epoch is the one that confirms it.
	boot, number, epoch uint64
}

func (l *leader) takeOrder(m *link.Message, ask *wire.Ask) {
	o := &l.orders
	if m.Boot != o.boot {
		o.boot, o.number = m.Boot, 0
	}
	if m.SentAfter < o.elected {
		return // if it is still meant, it will be repeated
	}
	if ask.Number > o.number {
		if o.number, o.epoch = ask.Number, l.certificate.Epoch+1; l.flight != nil {
			o.epoch++
		}
	}
	// The old list may belong to an entry, so it is not changed in place.
	l.holds = slices.DeleteFunc(slices.Clone(l.holds), func(h wire.Hold) bool { return slices.Contains(ask.Release, h) })
	for _, h := range ask.Place {
		_, isSite := l.siteAt[h.Index]
		exists := h.Subject == wire.WholeZone && h.Index == 0 || h.Subject == wire.OneRelay && h.Index < len(l.relays) ||
			h.Subject == wire.OneSite && isSite
		if exists && !slices.Contains(l.holds, h) {
			l.holds = append(l.holds, h)
		}
	}
}

func (l *leader) describe(now node.Time, view *wire.View) {
	view.Certificate, view.Holds = l.certificate, l.saved.Holds
	if l.certificate.Epoch >= l.orders.epoch {
		view.Ordered = l.orders.number
	}
	view.Changing = !slices.Equal(l.holds, l.saved.Holds) || l.flight != nil && !slices.Equal(l.flight.Holds, l.saved.Holds)
	for r := range l.relays {
		relay := &l.relays[r]
		earliest, _ := l.known.Deadline(r)
		view.Relays = append(view.Relays, wire.RelayView{
			Group: relay.report.Group, Epoch: relay.report.Epoch, Moved: relay.movedAt,
			Lease: max(0, earliest-now), RoundTrip: l.link.RoundTrip(relay.id),
			Silent: relay.lost || !relay.answered, Busy: relay.report.Busy, Settled: l.known.Only(r, relay.report.Group),
			Pinned: l.saved.Floors[r] == l.zone.Relays[r].Default(),
		})
	}
	for i := range l.sites {
		s := &l.sites[i]
		view.Sites = append(view.Sites, wire.SiteView{Saved: s.saved, Cap: l.cap(now, s), Promise: max(0, s.promised-now)})
	}
}
