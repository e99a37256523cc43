package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// A device is unwritable once this many writes of one kind have failed in a row, over at least
	// this long. Fewer may be a pickup that it did not show.
	failuresToAlert = 3
	timeToAlert     = 2 * time.Second
	// probeInterval paces the writes that look for its recovery.
	probeInterval = 5 * time.Second
	// longestRest is a little over the second between a leader's polls in a mode, which then need no other readings beside them.
	longestRest = 1100 * time.Millisecond
)

// health is what a node has seen its device do wrong.
type health struct {
	failures [device.Pulse + 1]failures
	trust    trust
	trial    trial
	// trialPutOff counts the moves to leased groups that have started the trial's wait again.
	trialPutOff int
	// fenceTried is set once the device has been sent a late pulse on its present group.
	fenceTried bool
	// fenceless says that the doubt is of its fence, and not of its heartbeat logic.
	fenceless bool
	// givenUp has, for each group, when a selection of it last failed to show.
	givenUp map[plan.Group]node.Time
	// blocked is when it last refused a write, which may show a pickup that its readings do not.
	// pickedUp is when they last showed one.
	blocked, pickedUp node.Time
}

type failures struct {
	count       int
	first, last node.Time
}

func (f failures) alert() bool { return f.count >= failuresToAlert && f.last-f.first >= timeToAlert }

func (h *health) unwritable() bool {
	return h.failures[device.Select].alert() || h.failures[device.Pulse].alert()
}

func (h *health) failed(now node.Time, op device.Op) { h.failures[op].add(now) }

func (f *failures) add(now node.Time) {
	if f.count == 0 {
		f.first = now
	}
	f.count, f.last = f.count+1, now
}

func (s *state) succeeded(w *write) { s.failures[w.Op] = failures{} }

// action is a command to the device. A method value would cost an allocation at every step.
type action func(*state, node.Time)

// probe gives the time and the write with which to try an unwritable device on its default. Neither
// write changes anything there.
func (s *state) probe() (node.Time, action) {
	pulse := func(s *state, now node.Time) { s.pulse(now, now+s.spec.Lease) }
	switch selects, pulses := s.failures[device.Select], s.failures[device.Pulse]; {
	case s.Local || s.PickedUp || s.fenced:
		return s.sent + time.Second, (*state).read
	case selects.alert() && selects.last == s.blocked:
		// A refusal may be the unseen end of a pickup, and trying again wears nothing.
		wait := node.RetryAfter(selects.last - max(selects.first, s.pickedUp))
		return s.afterRead(selects.last+wait, retryInterval, (*state).fallBack)
	case selects.alert():
		return s.afterRead(selects.last+probeInterval, retryInterval, (*state).fallBack)
	case pulses.alert():
		return s.afterRead(pulses.last+probeInterval, retryInterval, pulse)
	case s.sluggish() && s.retime() < s.watchAt():
		return s.afterRead(s.retime(), probeInterval/5, pulse)
	}
	return s.watchAt(), (*state).read
}

// watchAt is when to read a device that nothing else has asked about.
//
// A relay whose `timeout_ms` is over 500 is read once it has been left alone for 1.1 s, unless it is quiet or behind a front end.
// Its node tells the leader, unasked, of a reading that has taken 2 s. So a dead link shows within about 3.1 s.
//
//reference:devices Connections
func (s *state) watchAt() node.Time {
	if s.spec.SlowToFail {
		return max(s.sent, s.readAt+s.took[0]) + longestRest
	}
	return s.sent + watchInterval
}

// afterRead puts a fresh read before a probe that is due at a time. A person may have moved the device since the last, unreported.
func (s *state) afterRead(due node.Time, gap time.Duration, probe action) (node.Time, action) {
	if s.command.Op == device.Read && s.sent >= due {
		return s.sent, probe
	}
	return max(due, s.sent+gap), (*state).read
}

// watchLogic judges the device's heartbeat logic by a reading. continuous says that it answered the
// command before too, and so has not restarted.
//
// A pass is revoked if the gateway has had to write a fallback that was overdue, starts to find the relay on a group whose lease is
// long over, or sees a fallback come early. A sound relay can look so after a pickup that it did not show.
//
//reference:devices Commissioning and the pass
func (s *state) watchLogic(now node.Time, cause node.Cause, continuous bool) {
	switch {
	case !s.spec.Leased() || s.local() || s.shared:
	case s.spec.leases(s.Group):
		moving := s.selecting() && s.asked < s.quietUntil
		s.distrustIf(cause == "" && !moving && s.asked > s.overstay())
	case cause != node.CauseFallback:
	case s.selecting() && s.write.cause == node.CauseFallback:
		// The node may have had to do it. A pickup that the device did not show looks the same, and revoking costs only gain.
		s.distrustIf(s.write.overdue)
	case continuous && s.pulsed > s.doubtUntil && now < s.pulsed+node.AtLeast(s.spec.Timeout):
		// It fell back in spite of a pulse. A person who came and went unseen looks the same.
		s.trust = doubted
	}
}
