package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Describe puts the zone's state into a view.
func (l *Leader) Describe(now node.Time, view *wire.View) {
	view.Certificate, view.Holds, view.Began = l.log.certificate, l.log.saved.Holds, l.log.saved.Began
	view.Count, view.Print = l.log.saved.Notes.Count(), l.log.saved.Notes.Print()
	view.Modes, view.Phased = l.log.saved.Modes, now-l.modes.phased
	view.Ahead = l.leases.steppedAhead()
	view.CutOff, view.Absent = l.replica.CutOff(now), l.log.saved.Absent
	view.Quiet = l.replica.Quiet(now)
	view.Unbriefed = l.log.saved.Unbriefed
	if view.Unbriefed {
		view.Lacks = l.briefing.mayLack(now)
	}
	view.AllRead, view.Ordering = l.modes.allRead(now), !slices.Equal(l.desk.orders, l.log.saved.Orders)
	l.rests.HearBeats(now)
	for r := range l.leases.relays {
		view.Relays = append(view.Relays, l.describeRelay(now, r))
	}
	for i := range l.switches.all {
		s := &l.switches.all[i]
		view.Sites = append(view.Sites, wire.SiteView{
			Saved: s.saved, Cap: l.sites.cap(now, s.siteState), Promise: max(0, s.promised-now),
			Position: s.standing.Position, Positioned: s.Answered && s.report.Seq > 0 && !s.onlyPresumed(l.modes),
			Declines: l.switches.wouldDecline(s), MayClose: l.switches.mayClose(s),
			Course: s.course, Stranded: l.switches.stranded(now, s), Silent: s.holdsOthersUp(now, l.switches), Reported: s.remarked.Reported,
		})
	}
}

func (l *Leader) describeRelay(now node.Time, r int) wire.RelayView {
	relay := &l.leases.relays[r]
	earliest, _ := l.leases.known.Deadline(r)
	view := wire.RelayView{
		Group: relay.report.Group, Epoch: relay.report.Epoch, Lease: max(0, earliest-now), RoundTrip: l.link.RoundTrip(relay.ID),
		Silent: l.leases.showsSilent(r), Unheard: !relay.Answered, Settled: l.leases.only(r, relay.report.Group) && l.leases.confirmations.readSinceHold(r),
		Busy: relay.report.Busy, Unreadable: relay.report.Unsure, Local: l.people.have(r) || l.people.at[r].chosen != plan.Inactive,
		Unwritable: relay.report.Unwritable, WatchdogFailed: relay.report.WatchdogFailed, Doubt: relay.report.Doubt, Settings: relay.settings,
		Untested: relay.report.Untested, Unvouched: relay.report.Unvouched,
		Pinned: l.log.saved.Floors[r] == l.zone.Relays[r].Default(), Slow: relay.slow,
		Pass: l.desk.certifiedPasses[r].Digest, Revoked: l.desk.certifiedPasses[r].Revoked, HadPass: l.log.saved.HadPass(r),
	}
	view.OneShot = !view.Settled && staysOneShot(l, r)
	view.Metered = relay.ageing()
	if age := l.stays.present[r].heard(now); age != node.Never {
		view.AgeMS = age.Milliseconds() + 1
	}
	view.Standby, view.Spare = relay.ID.IsStandby(), l.leases.stints.spareState(now, r)
	view.Astray = l.people.at[r].unexplained
	view.Due, view.Awaited = holdUps{l.modes}.due(r), holdUps{l.modes}.awaited(now, r)
	view.Balked = l.modes.words[r].balks >= mostBalks
	l.people.describeRelease(r, &view)
	view.Spared = l.modes.unknown() && l.modes.bypasses.declarable(now, relay.ID.Principal())
	view.InPlace, view.Unasked = l.modes.readInPlace(now, r), !l.leases.confirmations.readSinceOrder(r)
	if relay.pass != view.Pass {
		view.Digest = relay.pass
	}
	return view
}

// staysOneShot reports whether a change can have a relay only on groups that do not reclose.
func staysOneShot(l *Leader, r int) bool {
	mo := l.modes
	if mo.change == nil || l.people.have(r) || (halt{mo}).endless(r) || !l.leases.confirmations.readSinceHold(r) {
		return false
	}
	return !slices.ContainsFunc(mo.change.Possible(r), func(g plan.Group) bool { return l.zone.Relays[r].Settings(g).Recloses() })
}
