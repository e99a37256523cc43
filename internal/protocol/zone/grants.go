package zone

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// offer is a grant that the rule allows. The zero offer only asks for a report.
type offer struct {
	group plan.Group
	lease time.Duration
	// from is the default that a relay must be on or under, and step marks a move of an open change, which epoch names.
	from  plan.Group
	step  bool
	epoch uint64
	// putBack marks a grant to a relay that is a person's.
	putBack bool
}

// grant moves each relay whose turn has come, and renews the others' leases when due.
func (l *Leader) grant(now node.Time) {
	for r := range l.relays {
		relay := &l.relays[r]
		if l.deferral.spares(&relay.Contact, false) {
			continue
		}
		var move offer
		relay.cramped = false
		if !relay.ahead { // its next move is that of the epoch in flight, but it is still renewed
			move = l.move(now, r, l.certificate.Groups[r])
		}
		retry := relay.Overdue(now, l.queued(), l.alarm) || relay.toldOut != l.saved.Modes.Out
		// An order is finished only once each relay has been read since. Those that had no move to make are asked last.
		retry = retry || relay.number < relay.sinceOrder && l.modes.Phase == node.Closed && l.modes.In == l.goal()
		switch {
		case move.group != plan.Inactive && (move.group != relay.granted || retry || relay.sent < l.swept):
			l.send(now, r, move)
		case relay.cramped && relay.Unconfirmed() && !retry && !relay.renewDue:
			l.replica.Reconfirm(relay.Newest())
		case relay.cramped && !relay.Unconfirmed() && !relay.Awaited:
			l.send(now, r, l.offer(now, l.permitted.get(), r, relay.report.Group))
		case retry || relay.renewDue && !l.leaving(now, relay, move):
			renewal := l.offer(now, l.permitted.get(), r, relay.report.Group)
			// A relay whose primaries are late gets what it can now, and the rest when they answer.
			if timely := l.timely(r, renewal); timely || retry || relay.sent < l.swept && l.reached(now, l.swept+l.period/2) {
				l.send(now, r, renewal)
				relay.renewDue = relay.renewDue && !timely
			}
		}
	}
}

// move returns the grant that takes a relay to a group, if it may go now.
func (l *Leader) move(now node.Time, r int, target plan.Group) offer {
	relay := &l.relays[r]
	if l.isOut(r) {
		return l.set(now, r)
	}
	if relay.proving {
		return offer{}
	}
	if l.change != nil || relay.local || target > l.zone.Relays[r].Default() {
		return l.shift(now, r)
	}
	// A grant that went ahead to another group stands until a later one is answered.
	arrived := relay.report.Group == target && relay.granted == plan.Inactive && relay.report.Epoch != 0 && l.known.Only(r, target)
	if arrived || relay.report.Busy && relay.report.Group != target || relay.report.Unsure || !l.reached(now, relay.moveAfter) {
		return offer{}
	}
	planned := &l.zone.Relays[r]
	if target == planned.Default() {
		return l.offer(now, l.permitted.get(), r, target)
	}
	if target < relay.report.Group && (relay.report.Resting || !l.leasing()) {
		return offer{}
	}
	move, fits := l.leasedMove(now, r, target)
	if !fits {
		relay.cramped = move.lease == planned.Lease
		return offer{}
	}
	startsDown := move.group != plan.Inactive && target < relay.report.Group && relay.granted != target
	if startsDown && l.goesLower(r, target) {
		return offer{}
	}
	return move
}

// leasedMove returns the grant of another leased group, and whether the lease leaves the time to select it.
func (l *Leader) leasedMove(now node.Time, r int, target plan.Group) (move offer, fits bool) {
	relay, planned := &l.relays[r], &l.zone.Relays[r]
	// A leased selection is a renewal, so the lease must have a timeout and a write left in it.
	t, trip, needs := &l.permitted, l.link.RoundTrip(relay.ID), planned.Timeout+planned.WriteBound
	if target < relay.report.Group {
		// A move down must not delay a waiting permit, nor start on a lease that is about to end.
		t, needs = &l.wished, max(needs, 2*relay.period)
	}
	move = l.offer(now, t.get(), r, target)
	stamped := min(relay.Usable.Arrived, relay.Usable.SentAfter+trip)
	return move, max(relay.leased, stamped+move.lease) >= now+needs+trip
}

// starves reports whether a relay can get up its ladder only by way of its default. Its lease is bound by that of a primary
// which cannot be renewed until it has moved up too, and which waits for this one.
func (l *Leader) starves(now node.Time, r int) bool {
	relay, planned, target := &l.relays[r], &l.zone.Relays[r], l.certificate.Groups[r]
	due := relay.report.Group < target && target < planned.Default() && !relay.report.Busy
	if !relay.starved && !due || relay.report.Group >= planned.Default() || !l.known.Stranded(l.permitted.get(), r) {
		return false
	}
	move, fits := l.leasedMove(now, r, target)
	return relay.starved || move.group != plan.Inactive && !fits && move.lease < planned.Lease && relay.Usable.Set
}

// offer returns the grant of a group with the longest lease that the rule allows.
func (l *Leader) offer(now node.Time, t *plan.Table, r int, group plan.Group) offer {
	relay := &l.relays[r]
	lease := l.zone.Relays[r].Lease
	if !relay.Usable.Set {
		lease = 0 // it can still move within the lease that it has, unless it has just started
	}
	if group == plan.Inactive || !relay.Usable.Set && relay.report.Epoch == 0 {
		return offer{}
	}
	if relay.report.Unsure || relay.proving || relay.local || l.isOut(r) || l.change != nil || l.modes.Unknown || group != l.zone.Relays[r].Default() && !l.leasable(r) {
		return offer{}
	}
	limit, ok := l.known.MayGrant(now, t, r, group)
	if !ok {
		return offer{}
	}
	// Keeping leases in order even where this group does not need it lets a later move down
	// go at once.
	for _, pair := range relay.pairs {
		if p := l.zone.Pairs[pair].Primary; l.follows(p) {
			limit = min(limit, l.known.Behind(r, p))
		}
	}
	return offer{group: group, lease: max(0, min(lease, node.AtLeast(limit-relay.Usable.Arrived)))}
}

// follows reports whether the leases of a primary's backups are kept behind its own.
func (l *Leader) follows(primary int) bool {
	p := &l.relays[primary]
	return !p.slow && !p.lost && p.report.Assured > 0
}

// timely reports whether a renewal is worth sending now: it extends the lease, and the
// primaries, whose deadlines bound it, have had theirs.
func (l *Leader) timely(r int, renewal offer) bool {
	relay := &l.relays[r]
	for _, pair := range relay.pairs {
		p := l.zone.Pairs[pair].Primary
		if primary := &l.relays[p]; l.follows(p) && (primary.sent < l.swept || primary.Awaited) {
			return false
		}
	}
	return renewal.lease > 0 && relay.Usable.SentAfter+renewal.lease > relay.leased
}

// number makes an offer the next grant to a relay, and notes what it may lead to.
func (l *Leader) number(now node.Time, r int, o offer) *wire.Grant {
	relay := &l.relays[r]
	relay.number++
	relay.sent, relay.toldOut = now, l.saved.Modes.Out
	grant := &wire.Grant{Term: l.term, Number: relay.number, Out: l.saved.Modes.Out, Unknown: l.saved.Modes.Unknown}
	grant.Place, grant.Unsettled = l.placeOf(r), l.unsettled(r)
	if o.group != plan.Inactive {
		grant.Group, grant.From, grant.Stamp, grant.Lease = o.group, o.from, relay.Usable.Value, o.lease
		relay.granted, relay.moved = o.group, relay.number
		if o.lease > 0 {
			relay.lastLease = max(relay.lastLease, relay.Usable.Arrived)
		}
		if o.group != relay.report.Group {
			relay.attempt.granted(o.group, relay.number)
		}
		grant.Restore, grant.Choices = relay.local, relay.report.Choices
	}
	if o.putBack {
		l.notePutBack(r, o)
	} else if o.step {
		l.noteLeaving(r, o.epoch)
		l.change.Granted(r, relay.number, l.direction())
	} else if o.group != plan.Inactive && o.from == plan.Inactive {
		l.known.Granted(now, r, relay.number, o.group, relay.Usable.Arrived+node.AtMost(o.lease))
	}
	// A move renews nothing until it is made. A repeat has no newer stamp, so it must not put off the
	// renewal that the late answer will allow.
	if repeat := relay.Awaited && o.lease > 0; o.group != plan.Inactive && o.group == relay.report.Group && !repeat || l.change != nil {
		relay.renewed = now
	}
	return grant
}

func (l *Leader) send(now node.Time, r int, o offer) {
	relay, grant := &l.relays[r], l.number(now, r, o)
	// A relay that restarts must not be given an older epoch than it may have held.
	named := o.group == l.certificate.Groups[r] && !relay.ahead
	node.Assert(o.group == plan.Inactive || o.group == relay.report.Group || named, "a relay is moved only to its certified group")
	if !relay.Answered || named && (o.group != relay.report.Group || relay.misses > 1 || relay.report.Epoch == 0 || !l.only(r, o.group)) {
		grant.Certificate = l.certificate
		if named {
			relay.told = l.certificate.Epoch
		}
	}
	if relay.owed != relay.told {
		relay.owed, relay.owedBy = relay.told, relay.number
	}
	// A relay whose answer is late may have restarted, and could then not read a brief grant.
	if late := relay.Awaited && now >= relay.AskedAt+l.link.Patience(relay.ID); grant.Certificate == nil && !grant.Restore && grant.Out == 0 && grant.Place.Group == 0 && !grant.Unknown && !late {
		grant.Stay = l.datedStay(r)
		l.link.SendBrief(now, relay.ID, l.term, grant)
	} else if o.step {
		l.link.Insist(now, relay.ID, grant)
	} else {
		l.link.Send(now, relay.ID, grant)
	}
	l.asked(now, &relay.Contact)
}
