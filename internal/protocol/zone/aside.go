package zone

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A side step is safe at any time, but costs its relay a write and the zone an epoch. So it is taken only once a change is held up.

const (
	// heldBySilence outlasts a healthy change, so that a busy machine's late answers make no more work for it.
	heldBySilence = 500 * time.Millisecond
	// heldAnyway is for a relay that answers and has not moved, however slow it may be. It is half of what is promised,
	// and counts from the order, since leases and slow links can take all of it before the change opens.
	heldAnyway = 2500 * time.Millisecond
	// A recloser is to have stopped by stopsBy, which leaves some of the promised 5 s. Its side step takes up to slowestSwitch, and
	// waits for answersInStep answers: to a reading that is under way, to the next, to the select and to the operate.
	stopsBy, slowestSwitch, answersInStep = 4500 * time.Millisecond, time.Second, 4
	// wakingAnswer is how long a quiet relay is taken to need, since its modem may be asleep.
	wakingAnswer = time.Second
	// With a round trip of slowEpoch among the agents, a change will outlast that. Its first epoch names the side steps, which saves two hops.
	slowEpoch = time.Second
)

// watchHoldUp tells an open change whether it is held up.
func (mo *modes) watchHoldUp(now node.Time) {
	mo.countdowns.watch(now)
	if mo.in == 0 || len(mo.zone.Modes[mo.in-1].SideSteps) == 0 {
		return
	}
	overdue := mo.countdowns.overdue(now)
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
	if stuck || halted || outlasted || mo.reached(now, mo.phased+mo.countdowns.patience()) {
		mo.change.SetHeldUp(true)
	}
}

// patience is how long a change may last before its side steps are taken. It is heldAnyway, unless they would then come too late.
// For quiet relays it is as a rule nothing. That also lets the write bound after a side step pass while its relay waits for its turn.
func (c *countdowns) patience() time.Duration {
	mo, patience := c.modes, heldAnyway
	mode := cmp.Or(mo.in, mo.goal())
	if mode == 0 {
		return patience
	}
	for _, step := range mo.zone.Modes[mode-1].SideSteps {
		relay := &mo.leases.relays[step.Relay]
		answer := relay.Reading()
		if relay.ages {
			answer = max(answer, wakingAnswer)
		}
		patience = min(patience, stopsBy-min(mo.zone.Relays[step.Relay].WriteBound, slowestSwitch)-answersInStep*answer-c.onLinks(step.Relay))
	}
	if patience < mo.replica.RoundTrip() { // the side step's epoch would have to wait for the one that opens the change
		patience = 0
	}
	return max(0, patience)
}

// onLinks is how much of the time from an order to a relay's side step is spent between nodes. The order's own hop is taken to be like the agents'.
func (c *countdowns) onLinks(r int) time.Duration {
	mo := c.modes
	epoch, relayTrip := mo.replica.RoundTrip(), mo.link.RoundTrip(mo.leases.relays[r].ID)
	spent := epoch/2 + epoch + relayTrip/2
	if mo.leases.stints.paired(r) { // its grant may wait for a fresh stamp
		spent += relayTrip + epoch
	}
	return spent
}
