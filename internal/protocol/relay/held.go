package relay

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// held is a selection that a converter may be holding. The node waits it out: the zone allows for a move until its
// grant is answered. One that lands meanwhile looks just like a person's choice, and counts as one.
type held struct {
	device.Held
	// group is Inactive if the node has lost its memory, and so cannot tell.
	group plan.Group
	// recalled says that an earlier life sent one with no fence, so that a fence of this life's shows nothing.
	recalled bool
}

// mayBeHeld takes in a selection that was not refused. A front end whose readings lag may show it that much later still.
func (s *state) mayBeHeld(now node.Time, group plan.Group) {
	s.held.Sent(now + s.spec.Lag)
	s.held.group = group
}

// mayBeMoved reports whether a held selection could change what the device last showed. A device in local control refuses it.
func (s *state) mayBeMoved() bool {
	return s.held.Open() && s.Group != s.held.group && !s.Local
}

// waitOut watches a device that a held selection may move. It returns when to look again.
//
// If a selection does not show on a relay with neither `direct` nor a pass, its gateway neither writes nor answers its agents for 30
// s. The relay shows as silent meanwhile. A gateway that restarts in mid-move waits too. Any `fresh_within_s` is added to each such wait.
//
//reference:devices Moving a relay
func (s *state) waitOut(now node.Time) node.Time {
	due := min(s.held.Until(), s.sent+personInterval)
	if !s.readable {
		due = s.sent + retryInterval
	}
	switch {
	case s.mayRepeat(now):
		s.repeat(now)
	case now >= s.retryAt(now):
		s.choose(now, s.held.group, 0, node.CauseGrant)
	case now >= due || s.stale:
		s.read(now)
	default:
		return min(due, s.retryAt(now))
	}
	return node.Never
}

// lacksFence counts a select as one only if a pass says that it ends within the write bound.
func (s *state) lacksFence(a device.Answer) bool {
	return a.Unfenced || a.BySelect && s.trust != trusted
}

// learnFence takes in what a read says of the device. A fence ends the wait for an earlier life's selection.
func (s *state) learnFence(unfenced bool) {
	s.unfenced = unfenced
	if !unfenced && s.wrote == longAgo && !s.held.recalled {
		s.held = held{}
	}
}
