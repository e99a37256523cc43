package agent

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// offer is a grant that the rule allows. The zero offer only asks for a report.
type offer struct {
	group plan.Group
	hold  time.Duration
}

// grant moves each relay whose turn has come, and renews the others' leases when due.
func (l *leader) grant(now node.Time) {
	for r := range l.relays {
		relay := &l.relays[r]
		var move offer
		if !relay.ahead { // its next move is that of the epoch in flight, but it is still renewed
			move = l.move(now, r, l.certificate.Groups[r])
		}
		retry := l.overdue(now, &relay.contact)
		switch {
		case move.group != plan.Inactive && (move.group != relay.granted || retry || relay.sent < l.swept):
			l.send(now, r, move)
		case retry || relay.renewDue:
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
func (l *leader) move(now node.Time, r int, target plan.Group) offer {
	relay := &l.relays[r]
	// A grant that went ahead to another group stands until a later one is answered.
	arrived := relay.report.Group == target && relay.granted == plan.Inactive && relay.report.Epoch != 0 && l.known.Only(r, target)
	if arrived || relay.report.Busy && relay.report.Group != target || relay.report.Unsure || !l.reached(now, relay.moveAfter) {
		return offer{}
	}
	if target >= relay.report.Group {
		return l.offer(now, l.permitted.get(), r, target)
	}
	// A move down must not delay a waiting permit, nor start on a lease that is about to end.
	down := l.offer(now, l.wished.get(), r, target)
	earliest, _ := l.known.Deadline(r)
	trip := l.link.RoundTrip(relay.id)
	stamped := min(relay.usable.arrived, relay.usable.sentAfter+trip)
	if relay.report.Resting || max(earliest, stamped+down.hold) < now+2*relay.period+trip {
		return offer{}
	}
	return down
}

// offer returns the grant of a group with the longest lease that the rule allows.
func (l *leader) offer(now node.Time, t *plan.Table, r int, group plan.Group) offer {
	relay := &l.relays[r]
	hold := l.zone.Relays[r].Hold
	if !relay.usable.set {
		hold = 0 // it can still move within the lease that it has, unless it has just started
	}
	if group == plan.Inactive || !relay.usable.set && relay.report.Epoch == 0 {
		return offer{}
	}
	if l.cfg.Control == node.Unordered {
		return offer{group, hold}
	}
	limit, ok := l.known.MayGrant(now, t, r, group)
	if !ok {
		return offer{}
	}
	// Keeping leases in order even where this group does not need it lets a later move down
	// go at once.
	for _, pair := range relay.pairs {
		if p := l.zone.Pairs[pair].Primary; l.follows(r, p) {
			limit = min(limit, l.known.Behind(r, p))
		}
	}
	return offer{group, max(0, min(hold, node.AtLeast(limit-relay.usable.arrived)))}
}

// follows reports whether a backup's lease is kept behind its primary's.
func (l *leader) follows(backup, primary int) bool {
	return l.relays[backup].reach == ordered && l.relays[primary].reach != none && !l.relays[primary].lost
}

// timely reports whether a renewal is worth sending now: it extends the lease, and the
// primaries, whose deadlines bound it, have had theirs.
func (l *leader) timely(r int, renewal offer) bool {
	relay := &l.relays[r]
	for _, pair := range relay.pairs {
		p := l.zone.Pairs[pair].Primary
		if primary := &l.relays[p]; l.follows(r, p) && (primary.sent < l.swept || primary.awaited) {
			return false
		}
	}
	earliest, _ := l.known.Deadline(r)
	return renewal.hold > 0 && relay.usable.sentAfter+renewal.hold > earliest
}

// number makes an offer the next grant to a relay, and notes what it may lead to.
func (l *leader) number(now node.Time, r int, o offer) *wire.Grant {
	relay := &l.relays[r]
	relay.number++
	relay.sent = now
	grant := &wire.Grant{Term: l.term, Number: relay.number}
	if o.group != plan.Inactive {
		grant.Group, grant.Stamp, grant.Hold = o.group, relay.usable.value, o.hold
		l.known.Granted(now, r, relay.number, o.group, relay.usable.arrived+node.AtMost(o.hold))
		relay.granted, relay.renewed = o.group, now
	}
	return grant
}

func (l *leader) send(now node.Time, r int, o offer) {
	relay, grant := &l.relays[r], l.number(now, r, o)
	// A relay that restarts must not be given an older epoch than it may have held.
	named := o.group == l.certificate.Groups[r] && !relay.ahead
	if !relay.answered || named && (o.group != relay.report.Group || relay.report.Epoch < l.certificate.Epoch || !l.known.Only(r, o.group)) {
		grant.Certificate = l.certificate
	}
	if named {
		relay.told = l.certificate.Epoch
	}
	l.link.Send(now, relay.id, grant)
	l.asked(now, &relay.contact)
}
