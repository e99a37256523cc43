package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// propose starts the next epoch if anything has changed. While one is in flight, changes
// merge into the next. Only sites' changes that move no relay are kept waiting longer, and only under load.
func (l *Leader) propose(now node.Time) {
	if l.flight != nil {
		return
	}
	if l.certificate != nil {
		l.steer(now)
	}
	chosen, releases := l.chosen(), l.releases()
	due := l.certificate == nil || !slices.Equal(chosen, l.saved.Chosen) || len(l.desk.newOrders)+len(l.desk.newNotes) > 0 || l.modes != l.saved.Modes
	switches := l.switches()
	due = due || !slices.Equal(releases, l.saved.Released) || !slices.Equal(switches, l.saved.Switches)
	reported := false
	for i := range l.sites {
		reported = reported || l.siteDue(now, i)
	}
	for r := range l.relays {
		due = due || l.relays[r].floor != l.saved.Floors[r] || l.passes[r] != l.certifiedPasses[r] ||
			l.renamed(r)
	}
	// Only a certificate under the keys of today can win over a relay or a site.
	if generation := l.cfg.KeyGeneration(); generation != l.keyGeneration {
		l.keyGeneration, due = generation, true
	}
	if !due && !reported {
		return
	}
	entry := &ledger.Entry{Holds: l.holds, Modes: l.modes, Chosen: chosen, Released: releases, Origin: l.origin(), Switches: switches}
	for r := range l.relays {
		if l.passes[r] != l.certifiedPasses[r] {
			entry.Passes = append(entry.Passes, l.passes[r])
		}
	}
	l.draft(entry)
	if idle := !due && slices.Equal(entry.Groups, l.saved.Groups); idle && !l.reached(now, l.pace.IdleEpochAt(now)) {
		return
	}
	var changed []int
	for _, change := range entry.Changes {
		changed = append(changed, l.siteAt[change.Site])
	}
	l.pace.Proposed(now, changed)
	node.Assert(entry.Follows(l.saved), "an older status never replaces a newer one")
	l.desk.handOver(entry)
	l.flight = entry
	l.announceMoves(now)
	l.replica.Propose(now, entry)
}

// draft puts the sites' changes in an entry, and the groups that follow from them.
func (l *Leader) draft(entry *ledger.Entry) {
	entry.Floors = make([]plan.Group, len(l.relays))
	for r := range l.relays {
		entry.Floors[r] = l.relays[r].floor
	}
	for i := range l.sites {
		if s := &l.sites[i]; s.status != s.saved {
			entry.Put(s.status)
		}
	}
	l.assign(entry)
}

// assign gives each relay the lowest group that the table allows once every wish is granted.
func (l *Leader) assign(entry *ledger.Entry) {
	entry.Groups = slices.Clone(entry.Floors)
	if l.modes.In != 0 {
		for r := range entry.Groups {
			entry.Groups[r] = l.named(r)
		}
		return
	}
	for i := range l.sites {
		s := &l.sites[i]
		status := entry.Site(s.plan.Index)
		if status.Incarnation == 0 {
			status = s.saved
		}
		l.target.caps[i] = status.Wish
		if status.Unbound || s.plan.Control == plan.Nameplate || s.plan.Control == plan.Switched && l.mayBeAway(s) ||
			l.held(wire.OneSite, s.plan.Index) {
			l.target.caps[i] = s.plan.Top()
		}
	}
	l.target.get().Assign(entry.Groups)
	for r := range l.relays {
		entry.Groups[r] = max(entry.Groups[r], l.turn(r).Group) // it may be on its way back from another mode
	}
}

// renamed reports whether a relay is to go to another default than the last epoch names.
func (l *Leader) renamed(r int) bool {
	group := l.turn(r).Group
	if l.modes.In != 0 {
		group = l.named(r)
	}
	return group != plan.Inactive && group != l.saved.Groups[r]
}

// certify takes up the entry in flight if its certificate is complete.
func (l *Leader) certify(now node.Time) {
	proof := l.replica.Certified()
	if proof == nil {
		return
	}
	node.Assert(l.certificate == nil || proof.Certificate.Epoch == l.certificate.Epoch+1, "a leader's epochs follow one another")
	node.Assert(slices.Equal(proof.Certificate.Groups, l.flight.Groups), "a certificate names the groups that were proposed")
	event := node.Certified{Certificate: proof.Certificate, Changes: l.flight.Changes, Whole: l.certificate == nil, Modes: l.flight.Modes}
	before := l.saved.Modes
	l.desk.date(now, l.saved.Notes.Count(), l.flight.Notes.Count(), proof.Certificate.Epoch)
	l.saved.Fold(l.flight)
	l.certifyModes(now, before)
	for _, change := range l.flight.Changes {
		s := &l.sites[l.siteAt[change.Site]]
		s.saved, s.replyDue = change, true
	}
	for _, pass := range l.flight.Passes {
		l.certifiedPasses[pass.Relay] = pass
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
	l.pace.Certified()
	l.catchUp()
	l.cfg.Outside.Emit(event)
}
