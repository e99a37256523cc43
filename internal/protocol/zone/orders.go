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

func (d *desk) held(subject wire.Subject, index int) bool {
	return slices.Contains(d.holds, wire.Hold{Subject: subject, Index: index})
}

// relayHeld reports whether a relay is to stay on its default.
func (d *desk) relayHeld(r int) bool {
	return d.held(wire.WholeZone, 0) || d.held(wire.OneRelay, r) || d.held(wire.Abnormal, 0)
}

// listHolds puts the certified holds into an event.
func (d *desk) listHolds(event *node.Certified) {
	for _, h := range d.log.saved.Holds {
		switch h.Subject {
		case wire.WholeZone:
			notes := d.log.saved.Notes.On(h)
			event.Unconfirmed = slices.ContainsFunc(notes, ledger.IsUnconfirmed)
			event.ZoneHeld = !event.Unconfirmed || len(notes) > 1
		case wire.OneRelay:
			event.Held = append(event.Held, node.Relay(d.zone.Index, h.Index))
		case wire.OneSite:
			event.Held = append(event.Held, node.Site(h.Index))
		case wire.Tag:
			if slices.ContainsFunc(d.log.saved.Notes.On(h), wire.Note.IsShownTag) {
				event.Tagged = append(event.Tagged, node.Relay(d.zone.Index, h.Index))
			}
		case wire.Abnormal:
			event.Abnormal = d.log.saved.Notes.Abnormal().IDs()
		}
	}
}

// takeOrder carries out an order once. The log has the number of each operator's last, so neither a repeat
// nor a late copy can undo a later order, under any leader. Only an order sent in this term counts,
// which keeps out those of an operator's earlier boot. A part that is refused changes nothing.
func (d *desk) takeOrder(m *link.Message, ask *wire.Ask) {
	d.briefing.hearAPI(m.Arrived)
	if m.SentAfter < d.elected || ask.Number <= ledger.LastOrder(d.orders, m.Boot).Number {
		return
	}
	d.open(ledger.Order{From: m.From, Boot: m.Boot, Number: ask.Number})
	admitted := d.admit(ask)
	if !admitted {
		d.close()
		return
	}
	newestHold := d.stops.Hold
	for _, h := range ask.Release {
		d.takeRelease(ask, h)
	}
	// One that names a hold is about that hold alone, and undoes no person's choice.
	if ask.ID == "" && !d.taking.Outcome.Refused() {
		d.takeRestore(m, ask)
	}
	if ask.AboutStanding() {
		d.timetable.takeStanding(m, ask)
	}
	if ask.Mode != nil {
		d.takeMode(m.Arrived, ask)
	}
	if ask.Bypass != nil {
		d.takeBypass(m, ask)
	}
	for _, h := range ask.Place {
		d.takeHold(m, ask, h)
	}
	if ask.Despite != 0 {
		d.takeOverride(ask)
	}
	d.setPrecedent(ask)
	d.close()
	d.reviewHolds(newestHold)
	for _, p := range ask.Passes {
		if p.Relay < len(d.passes) {
			d.passes[p.Relay] = wire.Pass{Relay: p.Relay, Digest: p.Digest}
		}
	}
}

func (d *desk) takeHold(m *link.Message, ask *wire.Ask, h wire.Hold) {
	if !Holdable(d.zone, h) {
		d.decide(wire.Note{}, wire.Impossible)
		return
	}
	hold := wire.Note{Hold: h, Author: ask.Author, ID: cmp.Or(ask.ID, fmt.Sprintf("%x-%d", m.Boot, ask.Number))}
	note, outcome := d.book.Place(hold)
	d.decide(note, outcome)
	if outcome == wire.Taken {
		d.dateHold(note)
	}
	d.holdsAsked++
}

// reviewHolds takes the holds from the book, given the newest that it had before. They can decide the mode.
func (d *desk) reviewHolds(newestBefore uint64) {
	d.holds = d.book.Holds()
	if d.stops.Hold > newestBefore {
		d.modes.crews.meetHold()
	} else {
		d.modes.follow(d.modes.standing)
	}
}

// takeRestore notes who has released a relay that a person had moved.
func (d *desk) takeRestore(m *link.Message, ask *wire.Ask) {
	d.people.restore(m, ask)
	for _, h := range ask.Release {
		if h.Subject == wire.OneRelay && h.Index < len(d.leases.relays) && d.people.releasing(h.Index) {
			d.write(d.deed(wire.RestoreOrder, h.Index, ask.Author))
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
	switch h.Subject {
	case wire.WholeZone, wire.Abnormal:
		return h.Index == 0
	case wire.OneRelay, wire.Tag:
		return h.Index < len(zone.Relays)
	case wire.OneSite:
		return slices.ContainsFunc(zone.Sites, func(s plan.Site) bool { return s.Index == h.Index })
	}
	return false
}

// pass is the digest of a relay's certified pass. It is 0 if there is none, or another is on its way.
func (d *desk) pass(r int) uint64 {
	if d.passes[r] != d.certifiedPasses[r] {
		return 0
	}
	return d.passes[r].Digest
}

// revoke takes away a relay's pass, at once and in the next epoch.
func (d *desk) revoke(r int) {
	if d.passes[r].Digest != 0 {
		d.passes[r] = wire.Pass{Relay: r, Revoked: true}
	}
}

// hearOfLogs takes in the first term that a node ever followed. One that is not this log's shows that another
// was lost, which the survey missed. The zone is then held, unless it has been for that already.
func (d *desk) hearOfLogs(first uint64) {
	if first == 0 || d.log.saved.Began <= first && first <= d.term {
		return
	}
	_, known := d.book.Find(ledger.IsRelearned)
	if note, outcome := d.book.Place(ledger.Relearned); outcome == wire.Taken && !known {
		d.write(note)
		d.reviewHolds(0)
	}
}

func (d *desk) anyRelayHeld() bool {
	return slices.ContainsFunc(d.holds, func(h wire.Hold) bool { return h.Subject.IsCrews() })
}

// newPasses lists those that the next epoch logs.
func (d *desk) newPasses() (passes []wire.Pass) {
	for r := range d.passes {
		if d.passes[r] != d.certifiedPasses[r] {
			passes = append(passes, d.passes[r])
		}
	}
	return passes
}

func (d *desk) certifyPasses(passes []wire.Pass) {
	for _, pass := range passes {
		d.certifiedPasses[pass.Relay] = pass
	}
}

// takeBypass carries out an order about a bypass, and notes who gave it.
func (d *desk) takeBypass(m *link.Message, ask *wire.Ask) {
	b := ask.Bypass
	if d.modes.letsIn(b) {
		d.modes.orderBypass(m.Arrived, b) // its first part has the note
		return
	}
	done := d.modes.orderBypass(m.Arrived, b)
	d.record(subjectOf(b), b.Relay, ask.Author, done)
	switch {
	case !done || b.Out || b.InService:
	case d.modes.out == d.leases.relays[b.Relay].ID.Principal():
		d.modes.overrule(b.Relay, givenAfter(m, ask))
	case b.Prepare:
		d.people.restoreRelay(m, ask, b.Relay) // a crew may have bypassed it, and never had it declared out
	}
}

// inService reports whether this log has an operator's word that a relay is not bypassed.
func (d *desk) inService(r int) bool {
	_, said := d.book.Find(func(n wire.Note) bool { return n.Hold == wire.Hold{Subject: wire.InServiceOrder, Index: r} })
	return said
}

// takeMode carries out an order for a mode, and notes it by name as well as by number.
func (d *desk) takeMode(now node.Time, ask *wire.Ask) {
	mode, as := *ask.Mode, stated
	if ask.ByBegin {
		as = statedByBegin
	}
	if ask.EndsOverdue && !d.modes.unknown() {
		d.timetable.endOverdue(now, mode)
	}
	if !d.modes.unknown() && Opposes(d.zone, d.modes.standing, mode) {
		d.decide(wire.Note{}, wire.Opposed)
		return
	}
	done := d.modes.orderMode(now, mode, as)
	if !done {
		d.decide(wire.Note{}, wire.Impossible)
		return
	}
	d.modes.awaitReadings()
	note := d.deed(wire.ModeOrder, mode, ask.Author)
	if mode != 0 && d.zone.Modes[mode-1].Kind == plan.Ordered {
		note.ID = modeID + d.zone.ModeName(mode)
	}
	d.decide(note, wire.Taken)
}

// siteHeld reports whether a site's own word counts for nothing: from when a hold is taken, until its release is certified.
func (d *desk) siteHeld(s *siteState) bool {
	hold := wire.Hold{Subject: wire.OneSite, Index: s.plan.Index}
	return slices.Contains(d.holds, hold) || slices.Contains(d.log.saved.Holds, hold)
}
