package agent

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// maxQueue bounds the backlog of the per-change control.
	maxQueue = 1 << 16
	// noticeInterval is how often, after a burst, relays that need not move hear of epochs.
	// They are most of a busy zone's traffic, and would otherwise delay the relays that must.
	noticeInterval = 10 * time.Millisecond
)

// propose starts the next epoch if anything has changed. While one is in flight, changes
// merge into the next: there is no timer and no queue of rounds.
func (l *leader) propose(now node.Time) {
	if l.flight != nil {
		return
	}
	due := l.certificate == nil || l.certificate.Epoch < l.orders.epoch || !slices.Equal(l.holds, l.saved.Holds) || len(l.queue) > 0
	for i := range l.sites {
		due = due || l.siteDue(now, &l.sites[i])
	}
	for r := range l.relays {
		due = due || l.relays[r].floor != l.saved.Floors[r]
	}
	// Only a certificate under the keys of today can win over a relay or a site.
	if keys, ok := l.cfg.Keys.(node.Rotating); ok && keys.Generation() != l.keyGeneration {
		l.keyGeneration, due = keys.Generation(), true
	}
	if !due {
		return
	}
	entry := &ledger.Entry{Holds: l.holds, Floors: make([]plan.Group, len(l.relays))}
	for r := range l.relays {
		entry.Floors[r] = l.relays[r].floor
	}
	if l.cfg.Control != node.PerChange {
		for i := range l.sites {
			if s := &l.sites[i]; s.status != s.saved {
				entry.Put(s.status)
				s.flood.spend(now, floodInterval)
			}
		}
	} else if len(l.queue) > 0 {
		entry.Put(l.queue[0])
		l.queue = l.queue[1:]
	}
	l.assign(entry)
	l.flight = entry
	l.replica.Propose(now, entry)
}

// assign gives each relay the lowest group that the table allows once every wish is granted.
func (l *leader) assign(entry *ledger.Entry) {
	for i := range l.sites {
		s := &l.sites[i]
		status := entry.Site(s.plan.Index)
		if status.Incarnation == 0 {
			status = s.saved
		}
		l.target.caps[i] = status.Wish
		if status.Unbound || s.plan.Control == plan.Nameplate || l.held(wire.OneSite, s.plan.Index) {
			l.target.caps[i] = s.plan.Top()
		}
	}
	entry.Groups = slices.Clone(entry.Floors)
	l.target.get().Assign(entry.Groups)
}

// certify takes up the entry in flight if its certificate is complete.
func (l *leader) certify() {
	proof := l.replica.Certified()
	if proof == nil {
		return
	}
	event := node.Certified{Certificate: proof.Certificate, Changes: l.flight.Changes, Whole: l.certificate == nil}
	l.saved.Fold(l.flight)
	for _, change := range l.flight.Changes {
		s := &l.sites[l.siteAt[change.Site]]
		s.saved, s.replyDue = change, true
	}
	if event.Whole {
		event.Changes = slices.Clone(l.saved.Changes)
	}
	for r, floor := range l.saved.Floors {
		if floor == l.zone.Relays[r].Default() {
			event.Pinned = append(event.Pinned, r)
		}
	}
	l.listHolds(&event)
	l.proof, l.certificate, l.flight = proof, &proof.Certificate, nil
	l.catchUp()
	l.cfg.Outside.Emit(event)
}

// notify tells each relay that is already on its group of the newest epoch.
func (l *leader) notify(now node.Time) {
	if l.noticed < l.certificate.Epoch {
		// They give way when a queue builds, which a round trip within the interval does not show.
		interval := noticeInterval + 2*max(0, l.relayTrip-noticeInterval)
		if !l.reached(now, l.notices.ready(interval)) {
			return
		}
		l.noticed = l.certificate.Epoch
		l.notices.spend(now, interval)
	}
	for r := range l.relays {
		if relay := &l.relays[r]; relay.answered && !relay.lost && relay.told < l.certificate.Epoch &&
			l.known.Only(r, l.certificate.Groups[r]) {
			relay.told = l.certificate.Epoch
			l.proof.Notice(r, &l.notice)
			l.link.Send(now, relay.id, &l.notice)
		}
	}
}
