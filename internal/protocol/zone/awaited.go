package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// holdUps says which relays a change waits for. Each wait in modes.steer has its counterpart here, so that operators are told of it.
type holdUps struct{ modes *modes }

// due reports whether an open change has yet to move a relay, or to hear that it has.
func (h holdUps) due(r int) bool {
	mo := h.modes
	if mo.change == nil || mo.phase == node.Closed {
		return false
	}
	arrived := mo.change.Arrived(r, mo.direction()) || crossing{mo}.haltedOn(r) != plan.Inactive
	return !arrived || halt{mo}.keepsOpen(r)
}

// awaited reports whether the zone waits for a relay, and that waits for no other.
func (h holdUps) awaited(now node.Time, r int) bool {
	mo, ways := h.modes, h.modes.switches.ways
	switch {
	case mo.unknown():
		return h.hidesMode(now, r)
	case !mo.changesMode() || mo.isOut(r):
		return crossing{mo}.barredBy(r)
	}
	obstructsSwitch := mo.switches.serving() && ways.atBaseOf(mo.goal()) && ways.obstructs(r, mo.goal())
	if obstructsSwitch || (crossing{mo}).barredBy(r) || (halt{mo}).keepsClosed(r) {
		return true
	}
	if mo.phase == node.Closed {
		return h.mayBeLeased(now, r)
	}
	return h.holdsUpOpenChange(r) || h.blind(now, r)
}

func (h holdUps) holdsUpOpenChange(r int) bool {
	mo, relay := h.modes, &h.modes.leases.relays[r]
	if mo.phase == node.Leaving {
		mayHideTag := (mo.crews.limitEnds() && !relay.isRoused() && !relay.lost) || mo.leases.tags.awaits(r)
		if mayHideTag || (halt{mo}).lingers(r) {
			return true
		}
	}
	if !h.due(r) {
		return false
	}
	troubled := relay.lost || mo.people.have(r) || halt{mo}.keepsOpen(r)
	halted := halt{mo}.anyLingers() || halt{mo}.awaitsReturn()
	return troubled || (!mo.change.Follows(r, mo.direction()) && !halted)
}

// blind reports whether a relay may have yet to measure on its new group, for longer than any margin allows.
func (h holdUps) blind(now node.Time, r int) bool {
	mo, relay, planned := h.modes, &h.modes.leases.relays[r], &h.modes.zone.Relays[r]
	return planned.BlindExposes && !mo.isOut(r) && relay.report.Busy && !mo.reached(now, relay.sureAt+node.AtMost(planned.SwitchTime))
}

// hidesMode reports whether a new log needs a relay's reading, or the end of its lease.
func (h holdUps) hidesMode(now node.Time, r int) bool {
	mo := h.modes
	if mo.leases.relays[r].ID.Principal() == mo.out {
		return false
	}
	if _, allRead := mo.read(now, mo.out); allRead {
		return h.mayBeLeased(now, r)
	}
	return len(mo.zone.Relays[r].Others) > 0 && mo.leases.unseen(r)
}

func (h holdUps) mayBeLeased(now node.Time, r int) bool {
	return !h.modes.zone.Relays[r].IsFuse() && now < h.modes.countdowns.onDefault(r)
}
