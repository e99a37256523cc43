package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Two switches can open the same line, and a plan does not say which. So any two that may cut load off in a zone are taken to.

// inForce reports whether a transfer or an island is Away. One without logged permits may be once it is asked for.
func (s *siteState) inForce() bool {
	if s.plan.Control == plan.Switched {
		return s.standing.Position == plan.Away
	}
	return s.plan.Transfer && s.plan.Refused == "" && s.status.Wish > 0
}

// leavesOpen reports whether a switch is open, for whatever reason, with no order to go home. In an older release's log, Idle is such an order.
func (s *siteState) leavesOpen() bool {
	return s.standing.Position == plan.Open && !s.course.State.Homing() && s.standing.State != node.Idle
}

// longestOpen is how long switchgear may stand open on its way, before that needs attention.
const longestOpen = 10 * time.Second

// stranded reports whether switchgear has, or may have, cut its load off, and is not closing. One that a leader finds open may have been so for any time.
func (l *Leader) stranded(now node.Time, s *siteState) bool {
	waits := s.course.State.Ordered() || s.course.State == node.Returning || s.course.State == node.Barred && !l.anyOther(s, (*siteState).inForce)
	if s.standing.Position != plan.Open { // it says nothing while it travels
		return waits && s.geared() && l.isolates(s) && s.Awaited && (s.heardOf == 0 || now > s.AskedAt+longestOpen)
	}
	return waits && s.geared() && (s.openedAt == 0 || now > s.openedAt+longestOpen)
}

// keepsOpen reports whether a switch needs its line to stay open. One that follows another leaves that to the other.
func (s *siteState) keepsOpen() bool { return s.leavesOpen() && s.cut != node.Follows }

// anyOther reports whether something holds of another switch whose section may be in the zone.
func (l *Leader) anyOther(s *siteState, holds func(*siteState) bool) bool {
	for i := range l.sites {
		if other := &l.sites[i]; other.plan.Control == plan.Switched && other.ID != s.ID && holds(other) && l.cutsOff(other) {
			return true
		}
	}
	return false
}

// lockedOut reports whether another switch shows that the feeder may have a fault or a crew on it.
func (l *Leader) lockedOut(s *siteState) bool {
	return l.anyOther(s, func(other *siteState) bool { return other.leavesOpen() && other.cut == node.LockedOut })
}

// leftOpen reports whether another switch is locked out, or leaves the zone with no supply to give. A feeder whose own
// section has tripped may still be restored.
func (l *Leader) leftOpen(s *siteState) bool {
	supplies := !s.plan.Island && !l.isolates(s)
	return l.lockedOut(s) || supplies && l.anyOther(s, func(other *siteState) bool { return other.keepsOpen() || other.leavesOpen() && l.modes.Serves != s.ID })
}

// keeps reports whether another switch needs a switch's section to stay open, or may for all that is heard of it.
func (l *Leader) keeps(now node.Time, s *siteState) bool {
	return l.anyOther(s, func(other *siteState) bool {
		return other.keepsOpen() || other.geared() && other.Awaited && l.reached(now, other.AskedAt+longestAnswer)
	})
}

// declinesPlain says why a transfer without logged permits is turned down. Its node then keeps it open, though its promise ends.
func (l *Leader) declinesPlain(s *siteState) node.Reason {
	switch {
	case !s.plan.Transfer || s.plan.Control == plan.Switched:
	case l.anyLocal():
		return node.InLocalControl // nothing is known of how a person's group takes the load
	case l.replanned():
		return node.OtherPlan
	case l.modes.Serves != 0 || l.saved.Modes.Serves != 0:
		return node.ServingAnother
	case slices.ContainsFunc(l.sites, func(other siteState) bool { return other.plan.Control == plan.Switched && other.inForce() }):
		return node.ServingAnother
	case l.leftOpen(s):
		return node.CutOff
	}
	return 0
}

// cutsOff reports whether a switch's section may be in the zone. It is not if the zone only supplies it.
func (l *Leader) cutsOff(s *siteState) bool {
	return s.plan.Island || l.isolates(s) || l.zone.ModeOf(s.plan.Index) == 0
}

// bars reports whether another switch may need a switch's section open, by any of the epochs that a leader can find.
func (l *Leader) bars(s *siteState, epochs ...*node.Modes) bool {
	if l.modes.Unknown && slices.ContainsFunc(l.relays, l.mayBeInAMode) {
		return true
	}
	for i := range l.sites {
		other := &l.sites[i]
		needs := func(m *node.Modes) bool { return m.Serves == other.ID && (m.Locked || m.Away || other.wants()) }
		switch {
		case other == s || !other.plan.Transfer || !l.cutsOff(other):
		case s.plan.Island && other.plan.Island && s.standing.Position == plan.Away && other.course.State.Homing(): // or each would wait for the other
		case l.modes.Unknown && other.plan.Control == plan.Switched && !other.Answered, // a new log does not have its position
			other.inForce() || other.keepsOpen() || slices.ContainsFunc(epochs, needs):
			return true
		}
	}
	return false
}

// mayBeInAMode reports whether a relay is not known to be on normal's groups.
func (l *Leader) mayBeInAMode(r relayState) bool {
	planned := &l.zone.Relays[r.ID.Index()]
	return r.report.Group > planned.Default() || !r.Answered && len(planned.Others) > 0
}

// anyReturning reports whether a switch may be about to close its section. A node that has restarted since holds no permit.
func (l *Leader) anyReturning() bool {
	for i := range l.sites {
		if s := &l.sites[i]; s.course.State == node.Returning && l.cutsOff(s) && (s.Boot == 0 || s.Boot == s.status.Boot) {
			return true
		}
	}
	return false
}

func (l *Leader) mustMove(r, mode int) bool {
	return mode != 0 && !l.isOut(r) && slices.ContainsFunc(l.zone.Modes[mode-1].Moves, func(m plan.Move) bool { return m.Relay == r })
}

// unheard reports whether a relay's group is in doubt.
func (r *relayState) unheard() bool { return !r.Answered || r.lost }

// doubts reports whether a relay that a mode moves is not known to be there still.
func (l *Leader) doubts(mode int) bool {
	for r := range l.relays {
		if l.relays[r].unheard() && l.mustMove(r, mode) {
			return true
		}
	}
	return false
}

// obstructs reports whether a relay is not known to be able to make a mode's moves.
func (l *Leader) obstructs(r, mode int) bool {
	relay := &l.relays[r]
	return (relay.unheard() || relay.report.Unsure || relay.report.Unwritable) && l.mustMove(r, mode)
}

// wayHomeIsBlocked reports whether a switch that is Away would leave its load dead if it opened, since the relays could not go back.
func (l *Leader) wayHomeIsBlocked(s *siteState) bool {
	if !l.isolates(s) || !s.inForce() || l.modes.Serves != s.ID || l.modes.In != l.goal() || l.modes.Phase != node.Closed {
		return false
	}
	for r := range l.relays {
		if l.obstructs(r, l.modes.In) {
			return true
		}
	}
	return l.anyLocal()
}

// returnsWithout reports whether a withdrawn switch waits closed for the relays, whose way back is proven without one of them.
func (l *Leader) returnsWithout(r int) bool {
	return l.modes.Serves != 0 && l.served().course.State.Homing() && l.wayHomeIsBlocked(l.served()) && l.zone.MayBypass(r, l.modes.In)
}

// wayIsClear reports whether nothing is known that would keep the zone from a switch's mode, once its load has been cut off for that.
func (l *Leader) wayIsClear(now node.Time, s *siteState) bool {
	mode := l.zone.ModeOf(s.plan.Index)
	for r := range l.relays {
		if l.obstructs(r, mode) {
			return false
		}
	}
	return l.modes.Serves == s.ID && l.serving() && (l.modes.In == mode || l.modes.In == 0 && l.leasesEnded(now)) && l.spares(mode) && !l.anyLocal()
}
