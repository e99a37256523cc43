package zone

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// TakeAsk carries out an operator's order, and keeps its read for AnswerReads. The leader must be Granting.
func (l *Leader) TakeAsk(m *link.Message, ask *wire.Ask) {
	l.takeOrder(m, ask)
	if ask.Read != 0 {
		l.putOff(m, ask)
	}
}

func (l *Leader) held(subject wire.Subject, index int) bool {
	return slices.Contains(l.holds, wire.Hold{Subject: subject, Index: index})
}

func (l *Leader) relayHeld(r int) bool { return l.held(wire.WholeZone, 0) || l.held(wire.OneRelay, r) }

// listHolds puts the certified holds into an event.
func (l *Leader) listHolds(event *node.Certified) {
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

// takeOrder carries out an order once. The log has the number of each operator's last, so neither a repeat
// nor a late copy can undo a later order, under any leader. Only an order sent in this term counts,
// which keeps out those of an operator's earlier boot. A part that is refused changes nothing.
func (l *Leader) takeOrder(m *link.Message, ask *wire.Ask) {
	if m.SentAfter < l.elected || ask.Number <= ledger.LastOrder(l.desk.orders, m.Boot).Number {
		return
	}
	d := &l.desk
	d.open(ledger.Order{From: m.From, Boot: m.Boot, Number: ask.Number})
	for _, h := range ask.Release {
		d.decide(d.book.Lift(h, ask.ID, ask.Author, ask.Anyones))
	}
	// One that names a hold is about that hold alone, and undoes no person's choice.
	if ask.ID == "" && !d.taking.Outcome.Refused() {
		l.takeRestore(m, ask)
	}
	if ask.Mode != nil {
		l.takeMode(m.Arrived, *ask.Mode, ask.Author)
	}
	if ask.Bypass != nil {
		l.takeBypass(m, ask)
	}
	for _, h := range ask.Place {
		l.takeHold(m, ask, h)
	}
	d.close()
	l.holds = d.book.Holds()
	for _, p := range ask.Passes {
		if p.Relay < len(l.passes) {
			l.passes[p.Relay] = wire.Pass{Relay: p.Relay, Digest: p.Digest}
		}
	}
}

func (l *Leader) takeHold(m *link.Message, ask *wire.Ask, h wire.Hold) {
	if !Holdable(l.zone, h) {
		l.desk.decide(wire.Note{}, wire.Impossible)
		return
	}
	hold := wire.Note{Hold: h, Author: ask.Author, ID: cmp.Or(ask.ID, fmt.Sprintf("%x-%d", m.Boot, ask.Number))}
	l.desk.decide(l.desk.book.Place(hold))
}

// takeRestore notes who has released a relay that a person had moved.
func (l *Leader) takeRestore(m *link.Message, ask *wire.Ask) {
	l.restore(m, ask)
	for _, h := range ask.Release {
		if h.Subject == wire.OneRelay && h.Index < len(l.relays) && l.relays[h.Index].release != nil {
			l.desk.write(l.desk.deed(wire.RestoreOrder, h.Index, ask.Author))
		}
	}
}

func subjectOf(b *wire.Bypass) wire.Subject {
	switch {
	case b.InService:
		return wire.InServiceOrder
	case b.Out:
		return wire.OutOrder
	}
	return wire.BackOrder
}

// Holdable reports whether a hold is on something that the zone has.
func Holdable(zone *plan.Zone, h wire.Hold) bool {
	return h.Subject == wire.WholeZone && h.Index == 0 || h.Subject == wire.OneRelay && h.Index < len(zone.Relays) ||
		h.Subject == wire.OneSite && slices.ContainsFunc(zone.Sites, func(s plan.Site) bool { return s.Index == h.Index })
}

// pass is the digest of a relay's certified pass. It is 0 if there is none, or another is on its way.
func (l *Leader) pass(r int) uint64 {
	if l.passes[r] != l.certifiedPasses[r] {
		return 0
	}
	return l.passes[r].Digest
}

// revoke takes away a relay's pass, at once and in the next epoch.
func (l *Leader) revoke(r int) {
	if l.passes[r].Digest != 0 {
		l.passes[r] = wire.Pass{Relay: r, Revoked: true}
	}
}

// hearOfLogs takes in the first term that a node ever followed. One that is not this log's shows that another
// was lost, which the survey missed. The zone is then held, unless it has been for that already.
func (l *Leader) hearOfLogs(first uint64) {
	if first == 0 || l.saved.Began <= first && first <= l.term {
		return
	}
	if note, outcome := l.desk.book.Place(ledger.Relearned); outcome == wire.Taken {
		l.desk.write(note)
		l.holds = l.desk.book.Holds()
	}
}
