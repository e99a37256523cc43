package zone

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	leastPromisePeriod = time.Second
	// promiseWarning is how long before a promise stops covering new leases that the zone
	// starts to move its relays out of the way.
	promiseWarning = 500 * time.Millisecond
	// promiseReserve is what a renewal leaves for losses and an election.
	promiseReserve = time.Second
	// slowTrip is the round trip above which a site whose promise has lapsed is not counted on again.
	slowTrip = 500 * time.Millisecond
)

// siteState is what the leader keeps for one site.
type siteState struct {
	peer.Contact
	plan *plan.Site
	// status is the newest heard; saved is the newest certified.
	status, saved node.Change
	report        wire.SiteReport
	// permit is the highest cap granted for the report's wish number.
	permit plan.Level
	// promised is the earliest that the promise can run out.
	promised node.Time

	// alerted is set if it may still wait with what it told this agent before the term, and rose if that was a higher wish.
	alerted, rose bool

	replyDue bool
	renewed  peer.Stamp
	renewAt  node.Time
	// renewing is when the oldest renewal that it has yet to answer was sent, or 0. lag is about the longest that one has taken lately.
	renewing   node.Time
	lag        time.Duration
	steadiness steadiness
	// kept is set if it was waiting for a permit at its last renewal, and so may have refused that.
	kept bool

	switchState
}

func (l *Leader) meetSites(overheard map[int]Alert) {
	l.sites, l.siteAt = make([]siteState, len(l.zone.Sites)), map[int]int{}
	for i := range l.sites {
		s := &l.sites[i]
		s.plan = &l.zone.Sites[i]
		s.Contact, s.saved = peer.New(node.Site(s.plan.Index), 0), l.saved.Site(s.plan.Index)
		s.saved.Wish = min(s.saved.Wish, s.plan.Top()) // the log may be from an earlier plan
		s.status = s.saved
		o := overheard[s.plan.Index]
		s.alerted = o.Boot != 0 && l.elected-o.At < newsDeferral
		s.rose = s.alerted && o.Wish > s.saved.Wish
		// Only within one boot can it be told which status is the newer.
		if status := s.saved; o.Boot == status.Boot && o.Seq > status.Seq && o.Wish <= s.plan.Top() {
			status.Seq, status.Status, status.Wish = o.Seq, o.Status, o.Wish
			s.status = status
		}
		l.siteAt[s.plan.Index] = i
	}
}

func (l *Leader) hearSite(m *link.Message, body codec.Value) {
	i, ok := l.siteAt[m.From.Index()]
	if !ok {
		return
	}
	s := &l.sites[i]
	if s.Meet(m) {
		s.steadiness.restarted(m.Arrived)
		s.renewing, s.attended = 0, false // it may have been given switchgear, until it says otherwise
		s.inherited = s.cut == node.LockedOut
		s.report.Saved, s.report.WishNumber, s.renewAt, s.standing.Answered, s.standing.Call = 0, 0, 0, 0, 0
	}
	report, ok := body.(*wire.SiteReport)
	if ok && report.Switch != nil {
		s.attended = report.Switch.Attended && s.plan.Control == plan.Switched
	}
	if !ok || !m.Newest || report.Term != l.term || max(report.Wish, report.Cap) > s.plan.Top() ||
		report.Switch != nil && report.Switch.Answered > s.sent.Number {
		return
	}
	if !s.Answered || report.WishNumber != s.report.WishNumber {
		s.permit = 0
	}
	s.Heard(m)
	l.hearOfLogs(report.First)
	if s.renewing != 0 && m.SentAfter >= s.renewing {
		s.lag, s.renewing = max(min(m.Arrived-s.renewing, plan.Promise), s.lag-s.lag/8), 0
	}
	l.pace.Answered(m)
	if report.Switch != nil && s.plan.Transfer {
		l.hearStanding(m, s, *report.Switch)
	}
	if s.report.Remaining == wire.Recanted && report.Remaining > wire.Recanted {
		s.renewAt = 0 // it has let renewals pass, and what is left of its promise would soon lapse
	}
	s.report, s.promised = *report, m.SentAfter+node.AtLeast(min(report.Remaining, plan.Promise))

	// The link delivers no boot after a later one, and a boot numbers its own statuses.
	if status := s.status; report.Seq > 0 && (m.Boot != status.Boot || report.Seq > status.Seq) {
		l.pace.Changed(m.Arrived)
		if m.Boot != status.Boot {
			status.Incarnation++
		}
		status.Boot, status.Seq, status.Status, status.Wish = m.Boot, report.Seq, report.Status, report.Wish
		status.Unbound = l.unbound(m.Arrived, s)
		s.status = status
	}
	s.replyDue = s.replyDue || report.Saved < s.savedSeq() || report.Cap < s.permit
}

// savedSeq is the newest status of the present boot that is certified.
func (s *siteState) savedSeq() uint64 {
	if s.saved.Boot != s.Boot {
		return 0
	}
	return s.saved.Seq
}

// siteDue reports whether a site's change should start an epoch. A site that floods waits
// its turn, or rides along with another's change.
func (l *Leader) siteDue(now node.Time, i int) bool {
	return l.sites[i].status != l.sites[i].saved && l.reached(now, l.pace.SiteAt(i))
}

// unsaved counts the sites whose newest status is not certified.
func (l *Leader) unsaved() (sites int) {
	for i := range l.sites {
		if s := &l.sites[i]; s.status != s.saved {
			sites++
		}
	}
	return sites
}

// unbound reports whether the next epoch must count a site at nameplate.
func (l *Leader) unbound(now node.Time, s *siteState) bool {
	lapsed := l.lapsed(now, s)
	// It is no fault of its link if the site has said that it vouches for nothing.
	said := s.report.Seq == 0 || s.plan.Control == plan.Permit && s.report.Remaining == 0
	// A link that has been too slow once will be again, for as long as it stays slow.
	slow := s.steadiness.resting && s.plan.Control == plan.Permit && l.link.LastTrip(s.ID) > slowTrip
	return l.unsteady(now, &s.steadiness, lapsed && (!said || s.steadiness.down) || slow) || lapsed
}

// lapsed reports whether the zone has no word of a site's that it can go by.
func (l *Leader) lapsed(now node.Time, s *siteState) bool {
	switch {
	case s.plan.Control == plan.Report && s.Answered && s.report.Seq == 0:
		return true // its node has restarted, and has been told nothing since
	case s.promised == 0:
		return s.status.Unbound || s.Silent(now, l.alarm)
	case s.plan.Control == plan.Permit:
		return l.reached(now, s.promised-l.horizon-promiseWarning)
	default:
		return s.Silent(now, l.alarm)
	}
}

// cap is the most that a site can give before any lease granted now has ended.
func (l *Leader) cap(now node.Time, s *siteState) plan.Level {
	switch {
	case l.siteHeld(s):
		return s.plan.Top()
	case s.plan.Control == plan.Permit && s.promised >= now+l.horizon:
		return max(s.report.Cap, s.permit)
	case s.plan.Control == plan.Switched && !l.mayBeAway(s):
		return 0
	case s.plan.Control == plan.Report && s.Answered && s.report.Seq > 0 && !s.status.Unbound:
		return s.report.Wish
	default:
		return s.plan.Top()
	}
}

// siteHeld reports whether a site's own word counts for nothing: from when a hold is taken, until its release is certified.
func (l *Leader) siteHeld(s *siteState) bool {
	hold := wire.Hold{Subject: wire.OneSite, Index: s.plan.Index}
	return slices.Contains(l.holds, hold) || slices.Contains(l.saved.Holds, hold)
}

// watchSites brings the envelopes up to date.
func (l *Leader) watchSites(now node.Time) {
	for i := range l.sites {
		s := &l.sites[i]
		l.confirm(now, &s.Contact)
		if status := s.status; status.Incarnation > 0 {
			status.Unbound = l.unbound(now, s)
			s.status = status
		}
		l.permitted.caps[i] = l.cap(now, s)
		l.wished.caps[i] = max(l.permitted.caps[i], s.report.Wish)
	}
}

// permit grants each wish that the relays are ready for. A permit needs a usable stamp from
// the site's present boot, or a deposed leader could release a promise made to its successor.
func (l *Leader) permit(now node.Time) {
	if l.permitsWait(now) {
		return
	}
	for i := range l.sites {
		s := &l.sites[i]
		if s.report.Wish <= max(s.report.Cap, s.permit) || !s.Usable.Set {
			continue
		}
		if l.declinesPlain(s) != 0 {
			continue
		}
		if l.mayRise(now, i, l.wished.caps[i]) {
			node.Assert(s.Answered, "a permit answers a report of this term")
			s.permit, s.replyDue = s.report.Wish, true
		}
	}
}

// mayRise reports whether the relays are ready for a site to be at a level, and if so counts it there.
func (l *Leader) mayRise(now node.Time, site int, level plan.Level) bool {
	copy(l.trial.caps, l.permitted.caps)
	l.trial.caps[site] = level
	ready := l.known.MayPermit(now, l.trial.get())
	if ready {
		l.permitted.caps[site], l.wished.caps[site] = level, max(level, l.wished.caps[site])
	}
	return ready
}

// promisePeriod is the time between a site's renewals. A stamp is a period old when it is used, and must last
// another, and then until the answer is back, which waits for the site's own link and equipment.
func (l *Leader) promisePeriod(s *siteState) time.Duration {
	late := max(2*l.relayTrip, 2*l.link.RoundTrip(s.ID), s.lag-promiseReserve/2)
	return max(leastPromisePeriod, (node.AtLeast(plan.Promise)-l.horizon-promiseWarning-promiseReserve)/2-late)
}

// answerSites sends acknowledgements and permits, and renews promises when due.
func (l *Leader) answerSites(now node.Time) {
	for i := range l.sites {
		s := &l.sites[i]
		if !s.alerted && l.deferral.spares(&s.Contact, !s.plan.Transfer) {
			continue
		}
		waiting := s.report.Wish > max(s.report.Cap, s.permit)
		renew := s.Usable.Set && (s.kept && !waiting || s.Usable != s.renewed && l.reached(now, s.renewAt))
		ask := renew || s.Overdue(now, l.queued(), l.alarm)
		var permits wire.Permits
		if s.plan.Control == plan.Switched {
			permits = l.permits(now, s)
		} else if s.plan.Transfer {
			permits = l.plainPermits(now, s)
		}
		ask = ask || permits != s.sent.Permits
		if !ask && !s.replyDue {
			continue
		}
		grant := &wire.SiteGrant{
			Term: l.term, Saved: s.savedSeq(), Epoch: l.certificate.Epoch,
			Renew: ask && s.Usable.Set, Stamp: s.Usable.Value, Ask: ask, Backlog: l.pace.Backlog(), Yield: l.relaysTurn,
		}
		if s.Answered {
			grant.WishNumber, grant.Permit = s.report.WishNumber, s.permit
		} else {
			grant.Certificate = l.certificate
		}
		if s.plan.Transfer {
			grant.Switch = s.number(permits)
		}
		if news := s.replyDue || s.owed == s.sent.Number; news && s.plan.Control == plan.Switched {
			l.link.Insist(now, s.ID, grant)
		} else {
			l.link.Send(now, s.ID, grant)
		}
		s.replyDue = false
		if renew {
			promisePeriod := l.promisePeriod(s)
			s.renewing = cmp.Or(s.renewing, now)
			// A stamp from before a silence renews little, so the next one is used soon.
			s.renewed, s.renewAt = s.Usable, max(now+l.relayTrip/2, min(now, s.Usable.SentAfter+2*promisePeriod)+promisePeriod)
			s.kept = waiting && s.plan.Control == plan.Permit
			l.reached(now, s.renewAt)
		}
		if ask {
			l.asked(now, &s.Contact)
		}
	}
}
