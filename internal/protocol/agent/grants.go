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
		move, retry := l.move(now, r), l.overdue(now, &relay.contact)
		switch {
		case move.group != plan.Inactive && (move.group != relay.granted || retry || relay.renewDue):
			l.send(now, r, move)
		case retry || relay.renewDue:
			renewal := l.offer(now, l.permitted.get(), r, relay.report.Group)
			if retry || l.timely(r, renewal) || l.reached(now, l.swept+l.period/2) {
				l.send(now, r, renewal)
			}
		}
	}
}

// move returns the grant that takes a relay to its certified group, if it may go now.
func (l *leader) move(now node.Time, r int) offer {
	relay, target := &l.relays[r], l.certificate.Groups[r]
	arrived := relay.report.Group == target && relay.granted == plan.Inactive && relay.report.Epoch != 0
	if arrived || relay.report.Busy && relay.report.Group != target || relay.report.Unsure || !l.reached(now, relay.moveAfter) {
		return offer{}
	}
	if target >= relay.report.Group {
		return l.offer(now, l.permitted.get(), r, target)
	}
	// A move down must not delay a waiting permit, nor start on a lease that is about to end.
	down := l.offer(now, l.wished.get(), r, target)
	earliest, _ := l.known.Deadline(r)
	if relay.report.Resting || max(earliest, relay.usable.sentAfter+down.hold) < now+l.period+l.link.RoundTrip(relay.id) {
		return offer{}
	}
	return down
}

// offer returns the grant of a group with the longest lease that the rule allows.
func (l *leader) offer(now node.Time, t *plan.Table, r int, group plan.Group) offer {
	relay := &l.relays[r]
	if group == plan.Inactive || !relay.usable.set {
		return offer{}
	}
	hold := l.zone.Relays[r].Hold
	if l.cfg.Control == node.Unordered {
		return offer{group, hold}
	}
	limit, ok := l.known.MayGrant(now, t, r, group)
	if !ok {
		return offer{}
	}
	// Keeping leases in order even where this group does not need it lets a later move down
	// go at once.
	for _, p := range relay.primaries {
		if primary := &l.relays[p]; !primary.lost && !primary.slow {
			limit = min(limit, l.known.Behind(r, p))
		}
	}
	return offer{group, max(0, min(hold, node.AtLeast(limit-relay.usable.arrived)))}
}

// timely reports whether a renewal is worth sending now: it extends the lease, and the
// primaries, whose deadlines bound it, have had theirs.
func (l *leader) timely(r int, renewal offer) bool {
	relay := &l.relays[r]
	for _, p := range relay.primaries {
		if primary := &l.relays[p]; !primary.lost && (primary.renewDue || primary.awaited) {
			return false
		}
	}
	earliest, _ := l.known.Deadline(r)
	return renewal.hold > 0 && relay.usable.sentAfter+renewal.hold > earliest
}

func (l *leader) send(now node.Time, r int, o offer) {
	relay := &l.relays[r]
	relay.number++
	grant := &wire.Grant{Term: l.term, Number: relay.number}
	if o.group != plan.Inactive {
		grant.Group, grant.Stamp, grant.Hold = o.group, relay.usable.value, o.hold
		l.known.Granted(now, r, relay.number, o.group, relay.usable.arrived+node.AtMost(o.hold))
		relay.granted, relay.renewDue = o.group, false
	} else if now >= l.swept+l.period/2 {
		relay.renewDue = false
	}
	named := o.group == l.certificate.Groups[r]
	if !relay.answered || named && (o.group != relay.report.Group || relay.report.Epoch < l.certificate.Epoch || !l.known.Only(r, o.group)) {
		grant.Certificate = l.certificate
	}
	if named {
		relay.told = l.certificate.Epoch
	}
	l.link.Send(now, relay.id, grant)
	l.asked(now, &relay.contact)
}
