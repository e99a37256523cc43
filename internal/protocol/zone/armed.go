package zone

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Relays whose nodes share a process hand a change's waves to each other. The leader arms each step at once, with the moves
// that it comes after as its cues. Any later grant voids it, so the leader sends none for as long as it wants the step.
// Only a step of a change is armed. A lease is not, since the group that would cue it can end by itself.

const (
	// armedFor is how long an armed grant may wait at its node.
	armedFor = time.Second
	// A relay that takes longer than slowestArmed to answer is not armed. It would gain little, and a lapse costs it a reading.
	slowestArmed = 100 * time.Millisecond
)

// armedStep is a relay's newest grant, while that is armed and has been neither made nor answered. Its group is otherwise Inactive.
type armedStep struct {
	offer
	phase node.Phase
	// first is the number of its first grant. It has a second, in full, if that one went ahead of its certificate.
	first uint64
	ahead bool
	// lapsed is when its node should have answered, even with no cue. polled is when it was sent the grant before.
	lapsed, polled node.Time
	// owed is set from when the leader would have asked for an answer, had it armed nothing. So a silence is noticed no later.
	owed bool
}

// owedGrant is the number of the newest grant that a relay should have answered by now.
func (relay *relayState) owedGrant() uint64 {
	if relay.armed.group != plan.Inactive && !relay.armed.owed {
		return relay.armed.first - 1
	}
	return relay.number
}

// armer arms steps, and follows them. It has no state of its own.
type armer struct{ *leases }

// armAll has send arm each step that an epoch in some phase names, and that waits only for moves on their way in its own process.
func (a armer) armAll(now node.Time, c *node.Certificate, phase node.Phase, among func(r int) bool, send func(r int, step offer)) {
	if a.modes.change == nil || phase == node.Closed {
		return
	}
	for more := true; more; { // each step may be the cue of another
		more = false
		for r := range a.relays {
			if step := a.offer(now, r, c, phase); step.group != plan.Inactive && among(r) {
				send(r, step)
				more = true
			}
		}
	}
}

// armCertified is armAll for the last certified epoch.
func (a armer) armCertified(now node.Time) {
	all := func(int) bool { return true }
	a.armAll(now, a.log.certificate, a.log.saved.Modes.Phase, all, func(r int, step offer) { a.send(now, r, step) })
}

func (a armer) together(r, other int) bool { return a.relays[r].process == a.relays[other].process }

// offer returns the armed grant of a relay's next step, if it may have one.
func (a armer) offer(now node.Time, r int, c *node.Certificate, phase node.Phase) offer {
	mo, relay := a.modes, &a.relays[r]
	able := relay.process != 0 && relay.Usable.Set && relay.report.Epoch != 0 && relay.Reading() <= slowestArmed
	if !able || relay.ahead || relay.proving || relay.report.Busy || relay.Ailing() {
		return offer{}
	}
	after := mo.change.MayArm(r, mo.direction(), a.together)
	if after == nil || !a.wants(r, c.Groups[r], phase) || !mo.mayShift(now, r) {
		return offer{}
	}
	// The stamp is as old as the relay's last report, which on a metered link may be long ago.
	age := now - relay.Usable.Arrived
	until := relay.Usable.Value + age + a.link.RoundTrip(relay.ID) + armedFor
	return offer{group: c.Groups[r], from: relay.report.Group, step: true, epoch: c.Epoch, after: after, until: until}
}

// wants reports whether nothing but its turn keeps the leader from granting a step. A person, a side step and the way back all
// end that. A hold does so only by turning the change round, as it does for a switch that has not closed.
func (a armer) wants(r int, group plan.Group, phase node.Phase) bool {
	mo := a.modes
	return mo.change != nil && !mo.isOut(r) && !(halt{mo}).stands() && !a.people.releasing(r) && mo.isNextStep(r, group, phase)
}

// note comes before any grant is sent.
func (a armer) note(now node.Time, r int, o offer) {
	relay := &a.relays[r]
	switch {
	case o.after == nil:
		relay.armed = armedStep{}
	case relay.armed.group == plan.Inactive:
		relay.armed = armedStep{offer: o, phase: a.modes.phase, first: relay.number, lapsed: now + armedFor + a.link.Patience(relay.ID), polled: relay.sent}
		a.alarm.Reached(now, relay.armed.lapsed)
	}
}

// follow voids a relay's armed step if it is no longer wanted. It reports whether the step stands, and the relay is to be sent nothing.
func (a armer) follow(now node.Time, r int) (stands bool) {
	relay := &a.relays[r]
	step := &relay.armed
	if step.group == plan.Inactive {
		return false
	}
	if !a.wants(r, step.group, step.phase) {
		a.readNow(now, r)
		return false
	}
	if step.ahead && !relay.ahead {
		step.ahead = false
		a.send(now, r, step.offer)
	}
	if !step.owed && (a.modes.change.MayMove(r, a.modes.direction()) || a.pollIsDue(now, relay, step.polled)) {
		step.owed = true
		a.asked(now, &relay.Contact)
	}
	// An earlier grant may be overdue already. Asking again would void this one before it has had its chance.
	lost := relay.Overdue(now, a.queued(), a.alarm) && a.reached(now, relay.sent+a.link.Patience(relay.ID))
	return !lost && !a.reached(now, step.lapsed)
}
