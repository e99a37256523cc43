package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Relays whose nodes share a process hand a change's waves to each other. The leader arms each step at once, with the moves
// that it comes after as its cues. Any later grant voids it, so the leader sends none for as long as it wants the step.
// Only a step of a change is armed. A lease is not, since the group that would cue it can end by itself.

const (
	// armedFor is how long an armed grant may wait at its node.
	armedFor = time.Second
	// It also gets its round trip, up to longestArmedTrip. A longer one has been measured across a pause.
	longestArmedTrip = 5 * time.Second
	// A relay that takes longer than slowestArmed to answer is not armed. It would gain little, and a lapse costs it a reading.
	slowestArmed = 100 * time.Millisecond
)

// armedStep is a grant that waits at its node.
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

func (s *armedStep) goesInFull() { s.ahead = false }
func (s *armedStep) fallsDue()   { s.owed = true }

// armer arms steps, and follows them.
type armer struct {
	*tenure
	log    *log
	modes  *modes
	leases *leases

	// steps are those that stand, by relay.
	steps map[int]*armedStep
	// expiries outlast those, since a node that has died answers no later grant either.
	expiries []expiry
}

// expiry is when a relay's armed step in some change can no longer be cued, however its node's clock runs.
type expiry struct {
	relay  int
	change *switching.Change
	at     node.Time
}

// watch rules out each armed step that has expired with no cue, so that a dead node holds up only a change in which its turn had come.
// A person can undo a cue, so after one has been seen only an answer will do.
func (a *armer) watch(now node.Time) {
	a.expiries = slices.DeleteFunc(a.expiries, func(e expiry) bool {
		if e.change != a.modes.change || a.modes.people.anyLocal() {
			return true
		}
		return a.reached(now, e.at) && !e.change.Lapsed(e.relay)
	})
}

// restarted follows a new life of a relay's node, which cannot tell whether a person has undone a move.
func (a *armer) restarted(r int) {
	a.forget(r)
	a.expiries = nil
}

// stands reports whether a relay's newest grant is armed, and has been neither made nor answered.
func (a *armer) stands(r int) bool { return a.steps[r] != nil }

func (a *armer) forget(r int) { delete(a.steps, r) }

// leaveAhead has an armed step that went ahead of its certificate stand as it was sent.
func (a *armer) leaveAhead(r int) {
	if a.stands(r) {
		a.steps[r].goesInFull()
	}
}

// hear takes in a relay's report.
func (a *armer) hear(r int, report *wire.RelayReport) {
	if a.stands(r) && (report.Answered == a.leases.relays[r].number || report.Group == a.steps[r].group) {
		a.forget(r)
	}
}

// owedGrant is the number of the newest grant that a relay should have answered by now.
func (a *armer) owedGrant(r int) uint64 {
	if a.stands(r) && !a.steps[r].owed {
		return a.steps[r].first - 1
	}
	return a.leases.relays[r].number
}

// armAll has send arm each step that an epoch in some phase names, and that waits only for moves on their way in its own process.
func (a *armer) armAll(now node.Time, c *node.Certificate, phase node.Phase, among func(r int) bool, send func(r int, step offer)) {
	if a.modes.change == nil || phase == node.Closed {
		return
	}
	for more := true; more; { // each step may be the cue of another
		more = false
		for r := range a.leases.relays {
			if step := a.offer(now, r, c, phase); step.group != plan.Inactive && among(r) {
				send(r, step)
				more = true
			}
		}
	}
}

// armCertified is armAll for the last certified epoch.
func (a *armer) armCertified(now node.Time) {
	all := func(int) bool { return true }
	a.armAll(now, a.log.certificate, a.log.saved.Modes.Phase, all, func(r int, step offer) { a.leases.send(now, r, step) })
}

func (a *armer) together(r, other int) bool {
	return a.leases.relays[r].process == a.leases.relays[other].process
}

// offer returns the armed grant of a relay's next step, if it may have one.
func (a *armer) offer(now node.Time, r int, c *node.Certificate, phase node.Phase) offer {
	mo, relay := a.modes, &a.leases.relays[r]
	able := relay.process != 0 && relay.Usable.Set && relay.report.Epoch != 0 && !relay.SlowerThan(slowestArmed)
	if !able || relay.ahead || relay.proving || relay.report.Busy || relay.Ailing() {
		return offer{}
	}
	after := mo.change.MayArm(r, mo.direction(), a.together)
	if after == nil || !a.wants(r, c.Groups[r], phase) || !mo.mayShift(now, r) || !a.leases.stints.mayMove(now, r) {
		return offer{}
	}
	// The stamp is as old as the relay's last report, which on a metered link may be long ago.
	age := now - relay.Usable.Arrived
	until := relay.Usable.Value + age + min(a.link.RoundTrip(relay.ID), longestArmedTrip) + armedFor
	return offer{group: c.Groups[r], from: relay.report.Group, step: true, epoch: c.Epoch, after: after, until: until}
}

// wants reports whether nothing but its turn keeps the leader from granting a step. A person, a side step and the way back all
// end that. A hold does so only by turning the change round, as it does for a switch that has not closed.
func (a *armer) wants(r int, group plan.Group, phase node.Phase) bool {
	mo := a.modes
	return mo.change != nil && !mo.isOut(r) && !(halt{mo}).stands() && !mo.people.releasing(r) && isNextStep(mo, r, group, phase)
}

// note comes before any grant is sent.
func (a *armer) note(now node.Time, r int, o offer) {
	relay := &a.leases.relays[r]
	switch {
	case o.after == nil:
		a.forget(r)
	case !a.stands(r):
		lapsed := now + armedFor + a.link.Patience(relay.ID)
		o.wentAhead = relay.ahead
		a.steps[r] = &armedStep{offer: o, phase: a.modes.phase, first: relay.number, ahead: relay.ahead, lapsed: lapsed, polled: relay.sent}
		a.alarm.Reached(now, lapsed)
		a.expiries = slices.DeleteFunc(a.expiries, func(e expiry) bool { return e.relay == r })
		a.expiries = append(a.expiries, expiry{r, a.modes.change, relay.Usable.Arrived + node.AtMost(o.until-relay.Usable.Value)})
	}
}

// follow voids a relay's armed step if it is no longer wanted. It reports whether the step stands, and the relay is to be sent nothing.
func (a *armer) follow(now node.Time, r int) bool {
	relay, step := &a.leases.relays[r], a.steps[r]
	if step == nil {
		return false
	}
	if !a.wants(r, step.group, step.phase) {
		a.leases.readNow(now, r)
		return false
	}
	if step.ahead && !relay.ahead {
		step.goesInFull()
		a.leases.send(now, r, step.offer)
	}
	if !step.owed && (a.modes.change.MayMove(r, a.modes.direction()) || (renewals{a.leases}).pollIsDue(now, relay, step.polled)) {
		step.fallsDue()
		a.leases.await(now, r)
	}
	// An earlier grant may be overdue already. Asking again would void this one before it has had its chance.
	lost := relay.Overdue(now, a.leases.queued(), a.alarm) && a.reached(now, relay.sent+a.link.Patience(relay.ID))
	return !lost && !a.reached(now, step.lapsed)
}
