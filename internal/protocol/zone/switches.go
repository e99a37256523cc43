package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A zone serves one switch at a time. Its permit to close Away is logged before it is sent, and stays
// in the log until the switch has answered a later grant without it, and is not Away. Its permit to
// close Home is logged as taken away on the same evidence, before any relay moves.

// switchState is what the leader keeps for a site that is a switch.
type switchState struct {
	// standing is the last report, or else what the log has. course and cut are as the next epoch will have them.
	standing wire.SwitchReport
	course   node.Course
	cut      node.Cut
	// inherited is set while a lockout stands that was logged before the leader met this life of the node, whose memory may be older.
	inherited bool
	// sent is the last grant, and owed the number of the last that differed from the one before.
	sent wire.SwitchGrant
	owed uint64
	// homeAt and awayAt are the numbers of the last grants that had those permits.
	homeAt, awayAt uint64

	rollCall
}

func (s *siteState) wants() bool { return s.standing.Asking || s.standing.Position == plan.Away }

func (l *Leader) served() *siteState { return &l.sites[l.siteAt[l.modes.Serves.Index()]] }

// serving reports whether the switch that the zone serves still needs it.
func (l *Leader) serving() bool {
	if l.modes.Serves == 0 {
		return false
	}
	s := l.served()
	return s.standing.Position == plan.Away || s.wants() && l.stops(s) == 0
}

// watchSwitches takes up a request, and brings the permits that the next epoch logs up to date.
func (l *Leader) watchSwitches(now node.Time) {
	m := &l.modes
	l.noteCourses()
	l.callRolls(now)
	if m.Unknown {
		return
	}
	for i := range l.sites {
		if s := &l.sites[i]; m.Serves == 0 && s.wants() && l.declines(s) == 0 && (s.standing.Position == plan.Away || !l.anyReturning()) {
			m.Serves = s.ID
		}
	}
	if m.Serves == 0 {
		return
	}
	s, mode := l.served(), l.zone.ModeOf(m.Serves.Index())
	// An island's own controller may have closed it there.
	m.Locked = m.Locked && (s.standing.Answered == 0 || s.standing.Position != plan.Home)
	if !l.serving() {
		m.Away = m.Away && (s.standing.Answered <= s.awayAt || s.standing.Position == plan.Away)
		if !m.Away && (mode == 0 || m.In != mode) {
			m.Serves, m.Locked = 0, false
		}
		return
	}
	if l.isolates(s) && s.standing.Answered > s.homeAt && s.standing.Position != plan.Home {
		m.Locked = true
	}
	if !m.Away && m.In == mode && m.Phase == node.Closed && s.wants() && !l.anyLocal() && l.stops(s) == 0 && l.mayEnter(mode) && !l.doubts(mode) {
		m.Away = l.onOwnPlan(now) && l.mayRise(now, l.siteAt[s.plan.Index], 1)
	}
}

func (l *Leader) isolates(s *siteState) bool {
	mode := l.zone.ModeOf(s.plan.Index)
	return mode > 0 && l.zone.Modes[mode-1].Isolated
}

// declines says why a switch's request is turned down. One that is Away already must be followed.
func (l *Leader) declines(s *siteState) node.Reason {
	switch {
	case !s.wants():
	case l.modes.Serves == s.ID:
		if why := l.stops(s); s.standing.Position != plan.Away || why == node.Islanded {
			return why
		}
	case s.plan.Refused != "":
		return node.NotProven
	case s.standing.Position == plan.Away:
	case l.serving():
		return node.ServingAnother
	case l.modes.Ordered != 0:
		return node.InAnotherMode
	case !l.spares(l.zone.ModeOf(s.plan.Index)):
		return node.Bypassed
	case l.anyLocal():
		return node.InLocalControl
	case l.anyMisset(): // a fence only puts the permit off, since those of an abandoned change lift one by one
		return node.OtherPlan
	default:
		return l.stops(s)
	}
	return 0
}

// stops says why a switch may not close Away, even if its request has been taken up or it has a permit.
func (l *Leader) stops(s *siteState) (why node.Reason) {
	for i := range l.sites {
		switch other := &l.sites[i]; {
		case other.ID == s.ID || !other.inForce():
		case other.plan.Island && !s.plan.Island && l.zone.ModeOf(other.plan.Index) != 0:
			return node.Islanded
		default:
			why = node.ServingAnother
		}
	}
	if why == 0 && l.zone.ModeOf(s.plan.Index) != 0 && slices.ContainsFunc(l.holds, func(h wire.Hold) bool { return h.Subject != wire.OneSite }) {
		return node.Held
	}
	if why == 0 && l.leftOpen(s) {
		return node.CutOff
	}
	return why
}

// mayClose reports whether a switch that needs a mode may hold a permit to close Away: it has yet to answer a grant that is newer than every one.
func (l *Leader) mayClose(s *siteState) bool {
	if s.plan.Control != plan.Switched || l.zone.ModeOf(s.plan.Index) == 0 {
		return false
	}
	m := &l.saved.Modes
	return (m.Unknown || m.Serves == s.ID && m.Away) && s.standing.Answered <= s.awayAt
}

// mayBeAway reports whether the zone's tables must allow for a switch.
func (l *Leader) mayBeAway(s *siteState) bool {
	return l.modes.Unknown || s.standing.Position == plan.Away || l.modes.Serves == s.ID && l.modes.Away
}

// permits is what a switch is allowed now. Like a site's, they need a usable stamp from its present boot.
func (l *Leader) permits(now node.Time, s *siteState) wire.Permits {
	next, saved := &l.modes, &l.saved.Modes
	// The next leader may find either the certified epoch or the one in flight, which can differ from both of its neighbours.
	flying := next
	if l.flight != nil {
		flying = &l.flight.Modes
	}
	p := wire.Permits{Taken: next.Serves == s.ID, Accepted: saved.Serves == s.ID, Barred: l.bars(s, next, saved, flying), Kept: l.keeps(now, s)}
	p.Logged, p.LoggedCut = s.recalled()
	p.Shared, p.Cleared, p.Roll, p.Lead = l.anyOther(s, (*siteState).geared), l.cleared(now, s), s.roll, l.lead(now, s)
	if unknown := next.Unknown || saved.Unknown; unknown || !s.Answered {
		p.Obstructed = !s.inForce() || unknown && (l.isolates(s) || p.Barred)
		return p
	}
	ours := next.Serves == s.ID || saved.Serves == s.ID || flying.Serves == s.ID
	has := func(m *node.Modes) bool { return m.Serves == s.ID && m.Away }
	// One that is ordered away gives up its permit for home while it asks the zones before this one.
	outward := ours || s.standing.State.Ordered()
	p.Home = s.Usable.Set && (!outward || !l.isolates(s)) && !l.anyLocal() && !p.Barred && !p.Kept
	p.Away = s.Usable.Set && has(saved) && has(flying) && has(next) && s.wants() && l.stops(s) == 0 && !l.anyLocal() && !l.doubts(l.goal())
	p.Away = p.Away && !l.replanned()
	p.Obstructed, p.Declined = ours && l.isolates(s) && s.standing.Position == plan.Home && !l.wayIsClear(now, s) || l.wayHomeIsBlocked(s), l.declines(s)
	return p
}

// number makes permits the next grant to a switch, and notes what it may lead to.
func (s *switchState) number(p wire.Permits) *wire.SwitchGrant {
	if s.sent.Number++; p.Roll != s.sent.Roll {
		s.rolledAt = s.sent.Number
	}
	if p != s.sent.Permits {
		s.sent.Permits, s.owed = p, s.sent.Number
	}
	if p.Home {
		s.homeAt = s.sent.Number
	}
	if p.Away {
		s.awayAt = s.sent.Number
	}
	return &s.sent
}
