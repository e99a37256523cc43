package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/pace"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
)

// A new leader defers its first word to each node that nothing waits for. This file finds what waits, and pace decides the rest.
// To the rule a deferral is only a late message, since an unheard site counts at nameplate, and an unheard relay may be on any group.

// alertLasts is how long an Alert shows that its site is waiting.
const alertLasts = 250 * time.Millisecond

// Alert is the status that a site last told a follower that it waits with.
type Alert struct {
	node.Change
	At node.Time
}

// deferral is the beginning of a term.
type deferral struct {
	pace.Deferral
	// groups are those of the log as it was found.
	groups []plan.Group
}

// begin starts the deferral of a leader whose predecessor last spoke at a time, and may have had work under way.
func (d *deferral) begin(lastWord node.Time, busy bool, groups []plan.Group) {
	*d = deferral{pace.Defer(lastWord, busy), slices.Clone(groups)}
}

// spares reports whether a node may wait yet. One that has spoken is answered.
func (d *deferral) spares(c *peer.Contact, source bool) bool {
	return c.Boot == 0 && d.Spares(source)
}

// watchDeferral ends the deferral of the nodes that something has come to wait for, and of all when the time is up.
func (l *Leader) watchDeferral(now node.Time) {
	if l.deferral.Over() {
		return
	}
	ladders := l.zone.Leases()
	regrouped := !slices.Equal(l.log.certificate.Groups, l.deferral.groups) || l.log.regroups()
	if regrouped || l.modes.changesMode() || l.siteNeedsRelays(ladders) {
		l.deferral.NeedRelays()
	}
	// Only a lease rests on the sources' promises.
	leases := !l.deferral.Spares(false) && ladders && l.leases.leasing()
	if leases || !l.ordinary() || l.reached(now, l.deferralEnds()) {
		l.deferral.End()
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

// deferralEnds finds what the tightest lease can spare. Its last renewal may be a period old, and that one's stamp another.
func (l *Leader) deferralEnds() node.Time {
	news, spare := false, node.Never
	for i := range l.sites.all {
		news = news || l.sites.all[i].spoke()
	}
	for r := range l.leases.relays {
		relay, planned := &l.leases.relays[r], &l.zone.Relays[r]
		pinned := relay.slow && relay.floor == planned.Default() // one that only seems slow may have a lease
		if planned.Leased() && (pins{l.leases}).onLadder(r) && !pinned {
			spare = min(spare, planned.Lease-planned.WriteBound-2*relay.period-tripsToSpare*relay.trip)
		}
	}
	return l.deferral.Ends(news, spare)
}
