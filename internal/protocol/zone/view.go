package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Describe puts the zone's state into a view.
func (l *Leader) Describe(now node.Time, view *wire.View) {
	view.Certificate, view.Holds, view.Began = l.certificate, l.saved.Holds, l.saved.Began
	view.Count, view.Print = l.saved.Notes.Count(), l.saved.Notes.Print()
	view.Modes, view.Phased = l.saved.Modes, now-l.phased
	view.CutOff = l.replica.CutOff(now)
	view.AllRead, view.Ordering = l.allRead(now), !slices.Equal(l.desk.orders, l.saved.Orders)
	for r := range l.relays {
		view.Relays = append(view.Relays, l.describeRelay(now, r))
	}
	for i := range l.sites {
		s := &l.sites[i]
		view.Sites = append(view.Sites, wire.SiteView{
			Saved: s.saved, Cap: l.cap(now, s), Promise: max(0, s.promised-now),
			Position: s.standing.Position, Positioned: s.Answered && s.report.Seq > 0, Declines: l.wouldDecline(s), MayClose: l.mayClose(s),
			Course: s.course, Stranded: l.stranded(now, s),
		})
	}
}

// wouldDecline lets an operator be refused before a request is made, which would stand until it is withdrawn.
func (l *Leader) wouldDecline(s *siteState) node.Reason {
	if s.plan.Control == plan.Switched {
		if s.inForce() && s.attended { // an operator may have yet to act on its permit
			if l.anyLocal() {
				return node.InLocalControl
			}
			return l.stops(s)
		}
		asking := *s
		asking.standing.Asking = true
		return l.declines(&asking)
	}
	return l.declinesPlain(s)
}

func (l *Leader) describeRelay(now node.Time, r int) wire.RelayView {
	relay := &l.relays[r]
	earliest, _ := l.known.Deadline(r)
	view := wire.RelayView{
		Group: relay.report.Group, Epoch: relay.report.Epoch, Lease: max(0, earliest-now), RoundTrip: l.link.RoundTrip(relay.ID),
		Silent: relay.lost, Unheard: !relay.Answered, Settled: l.only(r, relay.report.Group),
		Busy: relay.report.Busy, Unreadable: relay.report.Unsure, Local: relay.local || relay.chosen != plan.Inactive,
		Unwritable: relay.report.Unwritable, WatchdogFailed: relay.report.WatchdogFailed, Doubt: relay.report.Doubt, Settings: relay.settings,
		Untested: relay.report.Untested, Unvouched: relay.report.Unvouched,
		Pinned: l.saved.Floors[r] == l.zone.Relays[r].Default(), Slow: relay.slow,
		Pass: l.certifiedPasses[r].Digest, Revoked: l.certifiedPasses[r].Revoked, HadPass: l.saved.HadPass(r),
	}
	if view.Astray = relay.astray; l.change != nil && l.modes.Phase != node.Closed {
		d := l.direction()
		view.Due = !l.change.Arrived(r, d)
		view.Awaited = view.Due && (relay.lost || relay.local || l.change.MayMove(r, d))
	}
	view.Awaited = view.Awaited || l.modes.In == 0 && l.serving() && l.obstructs(r, l.goal())
	l.describeRelease(r, &view)
	view.Spared = l.modes.Unknown && l.declarable(now, relay.ID)
	view.InPlace, view.Unasked = l.readInPlace(now, r), relay.report.Answered < relay.sinceOrder
	if relay.pass != view.Pass {
		view.Digest = relay.pass
	}
	return view
}
