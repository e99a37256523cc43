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
	// heldAnyway is for a relay that answers and has not moved, however slow it may be. It is half of what is promised,
	// and counts from the order, since leases and slow links can take all of it before the change opens.
	heldAnyway = 2500 * time.Millisecond
	// With a round trip of slowEpoch among the agents, a change will outlast that. Its first epoch names the side steps, which saves two hops.
	slowEpoch = time.Second
	// So will one with a quiet relay whose write bound is slowWrite or more, since its modem has to wake as well.
	slowWrite = time.Second
)

// watchHoldUp tells an open change whether it is held up.
func (mo *modes) watchHoldUp(now node.Time) {
	mo.countdowns.watch(now)
	if mo.in == 0 || len(mo.zone.Modes[mo.in-1].SideSteps) == 0 {
		return
	}
	overdue := mo.countdowns.overdue(now) || slices.ContainsFunc(mo.zone.Modes[mo.in-1].SideSteps, mo.sleepsAndSwitchesSlowly)
	if mo.phase != node.Entering || (mo.log.saved.Modes.Phase != node.Entering && !overdue) {
		mo.change.SetHeldUp(false)
		return
	}
	outlasted := overdue || mo.reached(now, mo.countdowns.end(mo.countdowns.inherited.HoldUp))
	if !outlasted && !mo.reached(now, mo.phased+heldBySilence) {
		return
	}
	halted := halt{mo}.stands()
	mo.change.SetHalted(halted)
	stuck := slices.ContainsFunc(mo.awaited(), func(r int) bool { return mo.leases.relays[r].lost || mo.leases.relays[r].report.Unwritable })
	if stuck || halted || outlasted || mo.reached(now, mo.phased+heldAnyway) {
		mo.change.SetHeldUp(true)
	}
}

// sleepsAndSwitchesSlowly reports whether a recloser had better take its side step with the first wave. Its next move must wait for a write
// bound after that step, which then passes while it waits for its turn. A bound of over heldAnyway could cost more than it saves.
func (mo *modes) sleepsAndSwitchesSlowly(step plan.SideStep) bool {
	bound := mo.zone.Relays[step.Relay].WriteBound
	return mo.leases.relays[step.Relay].ages && bound >= slowWrite && bound <= heldAnyway
}
