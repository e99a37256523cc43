package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A disk may fail to store a doubt, and mend as its node restarts. All then looks just as it does after a plain crash.
// So a life that inherits a used pass puts the heartbeat logic on trial: it sends no pulse until the device has fallen back by itself.
// The doubt may have been of the fence, so it does send one that it has held for too long. A device that takes that is late to fall back.

// trialFact has the trial that the next life begins with. No lease is taken before the disk has it.
const trialFact node.Fact = "next_trial"

// trial says whether a node must see the logic work before it pulses. Its values are stored.
type trial uint64

const (
	// noTrial: commissioning has seen the logic work, or this life has.
	noTrial trial = iota
	// trialUnlessLeased: the last life may have doubted it. But it would then have taken the device off its lease.
	trialUnlessLeased
	// onTrial: a lease shows nothing, since it may be the trial's own.
	onTrial
)

// next is the trial for a life that follows one with this.
func (t trial) next() trial {
	if t == noTrial {
		return trialUnlessLeased
	}
	return onTrial
}

// watchTrial takes in a reading. unaided says that neither a restart of the device nor a selection can have caused a fallback.
// The last life's selection may land after the first reading, so a lease is looked for only once the node has started.
//
// A gateway that restarts, and finds its relay on a default, lets the next lease run out once. So it sees whether the logic
// and the fence still work, by sending one pulse late, even if its disk has lost a revocation.
//
//reference:devices Commissioning and the pass
func (s *state) watchTrial(cause node.Cause, unaided bool) {
	switch {
	case cause == node.CauseFallback && unaided && (s.fenceTried || !s.canTryFence()):
		s.trial = noTrial
	case !s.started || s.trial != trialUnlessLeased:
	case s.onLease():
		s.trial = noTrial
	default:
		s.trial = onTrial
	}
	s.fenceTried = s.fenceTried && cause == ""
	if s.trial == onTrial && cause == node.CauseGrant && s.onLease() {
		s.trialPutOff++
	}
}

// mostPutOff is how many moves may start a trial's wait again. Its backups can fall back between any two.
const mostPutOff = 4

// finishesTrial reports whether a move from one leased group to a faster one must wait.
//
// After four moves in such a trial, the relay takes no faster group until its lease has run out.
//
//reference:devices Commissioning and the pass
func (n *Node) finishesTrial() bool {
	s := &n.state
	return s.trial == onTrial && s.trialPutOff >= mostPutOff && s.onLease()
}

// tooLate is for how long a write is held after its arming, to see it refused.
func tooLate(writeBound time.Duration) time.Duration { return node.AtMost(writeBound) + writeBound/10 }

// canTryFence reports whether a lease has the room to hold a pulse for that long.
func (s *state) canTryFence() bool { return 2*tooLate(s.spec.WriteBound) <= s.leaseRoom() }

// tryFenceAt is when to begin that. The pulse must come late enough to show, and before the timer can run out. It is within the lease, should it be taken.
func (s *state) tryFenceAt(now node.Time) node.Time {
	if s.trial != onTrial || s.fenceTried || !s.onLease() || !s.canTryFence() {
		return node.Never
	}
	at := max(now, s.restarted+s.spec.Timeout/10)
	if leaves := at + tooLate(s.spec.WriteBound); !s.mayLease(leaves, s.deadline) || leaves >= s.pulsed+node.AtLeast(s.spec.Timeout) {
		return node.Never
	}
	return at
}

func (s *state) tryFence(now node.Time) {
	s.do(now, device.Command{Op: device.Pulse, Group: s.Group, By: s.lastChance(s.deadline), Stall: tooLate(s.spec.WriteBound)})
}

// triedFence takes in the answer. The pulse counts as never made, and the reading as asked for after it.
func (s *state) triedFence(now node.Time, a device.Answer) {
	held := s.sent + node.AtLeast(s.command.Stall)
	s.fenceTried, s.sent = held <= now && now <= s.command.By && a.Reading != nil, min(now, held)
	s.distrustFenceIf(a.Unfenced)
}

func (s *state) mayPulse(now, deadline node.Time) bool {
	return s.trial == noTrial && s.mayLease(now, deadline)
}
