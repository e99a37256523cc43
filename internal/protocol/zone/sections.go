package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Two switches can open the same line, and a plan does not say which. So any two that may cut load off in a zone are taken to.

// inForce reports whether a transfer or an island is Away. One without logged permits may be once it is asked for.
func (s *switchState) inForce() bool {
	if s.plan.Control == plan.Switched {
		return s.standing.Position == plan.Away
	}
	return s.plan.Transfer && s.plan.Refused == "" && s.status.Wish > 0
}

// leavesOpen reports whether a switch is open, for whatever reason, with no order to go home. In an older release's log, Idle is such an order.
func (s *switchState) leavesOpen() bool {
	return s.standing.Position == plan.Open && !s.course.State.Homing() && s.standing.State != node.Idle
}

// longestOpen is how long switchgear may stand open on its way, before that needs attention.
const longestOpen = 10 * time.Second

// stranded reports whether switchgear has, or may have, cut its load off, and is not closing. One that a leader finds open may have been so for any time.
func (sw *switches) stranded(now node.Time, s *switchState) bool {
	waits := s.course.State.Ordered() || s.course.State == node.Returning || s.course.State == node.Barred && !sw.anyOther(s, (*switchState).inForce)
	if s.standing.Position != plan.Open { // it says nothing while it travels
		longAsked := s.heardOf == 0 || now > s.AskedAt+longestOpen
		overdue := s.Awaited && longAsked
		return waits && s.geared() && sw.isolates(s) && overdue
	}
	return waits && s.geared() && (s.openedAt == 0 || now > s.openedAt+longestOpen)
}

// keepsOpen reports whether a switch needs its line to stay open. One that follows another leaves that to the other.
func (s *switchState) keepsOpen() bool { return s.leavesOpen() && s.cut != node.Follows }

// anyOther reports whether something holds of another switch whose section may be in the zone.
func (sw *switches) anyOther(s *switchState, holds func(*switchState) bool) bool {
	for i := range sw.all {
		if other := &sw.all[i]; other.plan.Control == plan.Switched && other.ID != s.ID && holds(other) && sw.cutsOff(other) {
			return true
		}
	}
	return false
}

// lockedOut reports whether another switch shows that the feeder may have a fault or a crew on it.
func (sw *switches) lockedOut(s *switchState) bool {
	return sw.anyOther(s, func(other *switchState) bool { return other.leavesOpen() && other.cut == node.LockedOut })
}

// leftOpen reports whether another switch is locked out, or leaves the zone with no supply to give. A feeder whose own
// section has tripped may still be restored.
func (sw *switches) leftOpen(s *switchState) bool {
	supplies := !s.plan.Island && !sw.isolates(s)
	return sw.lockedOut(s) || supplies && sw.anyOther(s, func(other *switchState) bool { return other.keepsOpen() || other.leavesOpen() && sw.serves != s.ID })
}

// keeps reports whether another switch needs a switch's section to stay open, or may for all that is heard of it.
func (sw *switches) keeps(now node.Time, s *switchState) bool {
	return sw.anyOther(s, func(other *switchState) bool {
		return other.keepsOpen() || (other.Awaited && sw.reached(now, other.silentAt()))
	})
}

// silentAt is when a switch that owes an answer comes to keep the others on its line waiting.
func (s *switchState) silentAt() node.Time { return max(s.AskedAt, s.excused) + longestAnswer }

// holdsOthersUp reports whether that time has come.
func (s *switchState) holdsOthersUp(now node.Time, sw *switches) bool {
	return s.plan.Control == plan.Switched && s.Awaited && now >= s.silentAt() && sw.cutsOff(s)
}

// declinesPlain says why a transfer without logged permits is turned down. Its node then keeps it open, though its promise ends.
func (sw *switches) declinesPlain(s *switchState) node.Reason {
	switch {
	case !s.plan.Transfer || s.plan.Control == plan.Switched:
	case sw.wouldBegin(s):
		return node.Abnormal
	case sw.people.anyLocal():
		return node.InLocalControl // nothing is known of how a person's group takes the load
	case sw.leases.stamps.replanned():
		return node.OtherPlan
	case sw.serves != 0 || sw.log.saved.Modes.Serves != 0:
		return node.ServingAnother
	case slices.ContainsFunc(sw.all, func(other switchState) bool { return other.plan.Control == plan.Switched && other.inForce() }):
		return node.ServingAnother
	case sw.leftOpen(s):
		return node.CutOff
	}
	return 0
}

// cutsOff reports whether a switch's section may be in the zone. It is not if the zone only supplies it.
func (sw *switches) cutsOff(s *switchState) bool {
	return s.plan.Island || sw.isolates(s) || sw.zone.ModeOf(s.plan.Index) == 0
}

// bars reports whether another switch may need a switch's section open, by any of the epochs that a leader can find.
func (sw *switches) bars(s *switchState, epochs ...*node.Modes) bool {
	if sw.modes.unknown() && slices.ContainsFunc(sw.leases.relays, sw.leases.mayBeInAMode) {
		return true
	}
	for i := range sw.all {
		other := &sw.all[i]
		needs := func(m *node.Modes) bool { return m.Serves == other.ID && (m.Locked || m.Away || other.wants()) }
		switch {
		case other == s || !other.plan.Transfer || !sw.cutsOff(other):
		case s.plan.Island && other.plan.Island && s.standing.Position == plan.Away && other.course.State.Homing(): // or each would wait for the other
		case sw.modes.unknown() && other.plan.Control == plan.Switched && !other.Answered, // a new log does not have its position
			other.inForce() || other.keepsOpen() || slices.ContainsFunc(epochs, needs):
			return true
		}
	}
	return false
}

// anyReturning reports whether a switch may be about to close its section. A node that has restarted since holds no permit.
func (sw *switches) anyReturning() bool {
	for i := range sw.all {
		if s := &sw.all[i]; s.course.State == node.Returning && sw.cutsOff(s) && (s.Boot == 0 || s.Boot == s.status.Boot) {
			return true
		}
	}
	return false
}

// unheard reports whether a relay's group is in doubt.
func (r *relayState) unheard() bool { return !r.Answered || r.lost }

// underlies reports whether a relay must have moved for a mode, or for the one that it starts from.
func (r *relayState) underlies(mo *modes, mode int) bool {
	return mo.mustMove(r.ID.Index(), mode) || mo.mustMove(r.ID.Index(), mo.zone.Base(mode))
}
