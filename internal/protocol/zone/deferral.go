package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
)

// When a machine dies, many zones have a new leader at once, and few of them have work. So a new leader
// defers its first word to each node that nothing waits for. To the rule that is only a late message,
// since an unheard site counts at nameplate, and an unheard relay may be on any group.

// A deferral counts from the last leader's last word. Zones' heartbeats are not in step, so neither are the ends of their deferrals.
// One lasts longestDeferral at most, or newsDeferral once a site has news, of which relays must learn within P4's 500 ms.
const longestDeferral, newsDeferral = 400 * time.Millisecond, 250 * time.Millisecond

// Alert is the status that a site last told a follower that it waits with.
type Alert struct {
	node.Change
	At node.Time
}

// spared says which nodes a leader has yet to ask. It only ever falls.
type spared uint8

const (
	nobody spared = iota
	// sources are the sites that are not switches.
	sources
	everybody
)

// deferral is the beginning of a term.
type deferral struct {
	spared spared
	from   node.Time
	// groups are those of the log as it was found.
	groups []plan.Group
}

// begin starts the deferral of a leader whose predecessor last spoke at a time, and may have had work under way.
func (d *deferral) begin(lastWord node.Time, busy bool, groups []plan.Group) {
	*d = deferral{spared: everybody, from: lastWord, groups: slices.Clone(groups)}
	if lastWord == 0 {
		d.spareOnly(nobody)
	} else if busy {
		d.spareOnly(sources)
	}
}

func (d *deferral) spareOnly(most spared) { d.spared = min(d.spared, most) }

// spares reports whether a node may wait yet. One that has spoken is answered.
func (d *deferral) spares(c *peer.Contact, source bool) bool {
	return c.Boot == 0 && (d.spared == everybody || d.spared == sources && source)
}

// watchDeferral ends the deferral of the nodes that something has come to wait for, and of all when the time is up.
func (l *Leader) watchDeferral(now node.Time) {
	if l.deferral.spared == nobody {
		return
	}
	ladders := slices.ContainsFunc(l.zone.Relays, func(r plan.Relay) bool { return r.Leased() })
	regrouped := !slices.Equal(l.log.certificate.Groups, l.deferral.groups) || l.log.regroups()
	if regrouped || l.modes.changesMode() || l.siteNeedsRelays(ladders) {
		l.deferral.spareOnly(sources)
	}
	// Only a lease rests on the sources' promises.
	leases := l.deferral.spared == sources && ladders && l.leases.leasing()
	if leases || !l.ordinary() || l.reached(now, l.deferral.from+l.deferralLength()) {
		l.deferral.spareOnly(nobody)
	}
}

// siteNeedsRelays reports whether a switch has spoken, or a source wants a permit that a lease could stand in the way of.
func (l *Leader) siteNeedsRelays(ladders bool) bool {
	for i := range l.sites.all {
		s := &l.sites.all[i]
		wants := s.rose || s.report.Wish > s.report.Cap
		if s.plan.Transfer && s.spoke() || ladders && wants {
			return true
		}
	}
	return false
}

func (s *siteState) spoke() bool { return s.alerted || s.Boot != 0 }

// ordinary reports whether no person, bypass, switch or lost log needs the zone's attention.
func (l *Leader) ordinary() bool {
	onlyOrdered := l.modes.next() == node.Modes{Ordered: l.modes.ordered, In: l.modes.in, Phase: l.modes.phase, Locked: l.switches.locked}
	return onlyOrdered && !l.people.anyLocal()
}

// deferralLength takes at most half of what the tightest lease can spare. Its last renewal may be a period old, and that one's stamp another.
func (l *Leader) deferralLength() time.Duration {
	length := longestDeferral
	for i := range l.sites.all {
		if l.sites.all[i].spoke() {
			length = newsDeferral
		}
	}
	for r := range l.leases.relays {
		if relay, planned := &l.leases.relays[r], &l.zone.Relays[r]; planned.Leased() && l.modes.change == nil && !relay.slow {
			length = min(length, (planned.Lease-planned.WriteBound-2*relay.period-tripsToSpare*relay.trip)/2)
		}
	}
	return length
}
