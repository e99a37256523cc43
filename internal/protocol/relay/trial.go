package relay

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// A disk may fail to store a doubt, and mend as its node restarts. All then looks just as it does after a plain crash.
// So a life that inherits a used pass puts the heartbeat logic on trial: it sends no pulse until the device has fallen back by itself.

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
// still works, even if its disk has lost a revocation.
//
//reference:devices Commissioning and the pass
func (s *state) watchTrial(cause node.Cause, unaided bool) {
	switch {
	case cause == node.CauseFallback && unaided:
		s.trial = noTrial
	case !s.started || s.trial != trialUnlessLeased:
	case s.onLease():
		s.trial = noTrial
	default:
		s.trial = onTrial
	}
}

func (s *state) mayPulse(now, deadline node.Time) bool {
	return s.trial == noTrial && s.mayLease(now, deadline)
}
