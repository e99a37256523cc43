package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A side step is safe at any time, but costs its relay a write and the zone an epoch. So it is taken only once a change is held up.

const (
	// heldBySilence outlasts a healthy change, so that a busy machine's late answers make no more work for it.
	heldBySilence = 500 * time.Millisecond
	// heldAnyway is for a relay that answers and has not moved, however slow it may be. It is half of what is promised.
	heldAnyway = 2500 * time.Millisecond
)

// watchHoldUp tells an open change whether it is held up.
func (mo *modes) watchHoldUp(now node.Time) {
	if mo.in == 0 || len(mo.zone.Modes[mo.in-1].SideSteps) == 0 {
		return
	}
	if mo.phase != node.Entering || mo.log.saved.Modes.Phase != node.Entering {
		mo.change.SetHeldUp(false)
		return
	}
	outlasted := mo.reached(now, mo.countdowns.end(mo.countdowns.inherited.HoldUp))
	if !outlasted && !mo.reached(now, mo.phased+heldBySilence) {
		return
	}
	manned := mo.people.anyLocal()
	mo.change.SetHalted(manned)
	stuck := slices.ContainsFunc(mo.awaited(), func(r int) bool { return mo.leases.relays[r].lost || mo.leases.relays[r].report.Unwritable })
	if stuck || manned || outlasted || mo.reached(now, mo.phased+heldAnyway) {
		mo.change.SetHeldUp(true)
	}
}

// allow reports whether people leave a relay free to take a step of the open change. Beside them, it may only stop reclosing.
func (pe *people) allow(r int, to plan.Group) bool {
	return !pe.anyLocal() || pe.modes.phase == node.Entering && to == pe.zone.OneShotStep(pe.modes.in, r)
}

// allowEntering reports whether they leave the zone any step towards a mode.
func (pe *people) allowEntering(mode int) bool {
	if !pe.anyLocal() {
		return true
	}
	for r := range pe.at {
		if !pe.have(r) && pe.zone.OneShotStep(mode, r) != plan.Inactive {
			return true
		}
	}
	return false
}
