package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// longestWrite is the longest write bound that a relay can be given, and so how long one that breaks its own is watched for.
	longestWrite = 30 * time.Second
	// runGap parts two runs of tries at one move. A leader leaves less, until they have failed for 16 s.
	runGap = 2 * time.Second
	// slowAnswer is a little short of the silence, or three write bounds if that is more, after which a leader ends a node's lease.
	slowAnswer = 250 * time.Millisecond
)

// lateness is what a node knows of changes of group that take effect after they seem to, or after they seemed not to.
type lateness struct {
	// announced is a group that the device shows, and whose settings may not be in force until announcedUntil.
	announced      plan.Group
	announcedUntil node.Time
	// abandoned has, for each group, the last run of its selections that were given up.
	abandoned map[plan.Group]run
	// overran lasts for the node's life, as a failed watchdog does. overrun is the most that it can have been by.
	overran bool
	overrun time.Duration
	// undo is the group that a late selection took the device off, until it is put right.
	undo plan.Group
	// slow counts the writes in a row that were accepted too slowly.
	slow failures
}

// run is the tries at one selection that may yet land. shown is set if the device showed their group after the last.
type run struct {
	failures
	shown bool
}

// premature takes in an answer whose group may be ahead of the settings, and reports whether it was one.
// Such an answer is no reading, and the node stays unsettled until a write bound has passed.
func (s *state) premature(now node.Time, a device.Answer) bool {
	r := a.Reading
	if r == nil {
		return false
	}
	if !r.Early || r.Local || r.Group == s.Group || r.Group == s.announced && s.sent >= s.announcedUntil {
		s.announced = plan.Inactive
		return false
	}
	s.pending = false
	if s.command.Op != device.Read {
		s.written(now, a)
	}
	if r.Group != s.announced {
		s.announced, s.announcedUntil = r.Group, now+node.AtMost(s.spec.WriteBound)
		if s.selecting() && s.write.Group == r.Group {
			s.announcedUntil = s.quietUntil
		}
	}
	s.quietUntil = max(s.quietUntil, s.announcedUntil)
	s.asked = min(s.asked, s.quietUntil-1)
	return true
}

func (s *state) abandon(now node.Time, w *write, shown bool) {
	if w.Op != device.Select || s.Local {
		return
	}
	tries := s.abandoned[w.Group]
	if now-tries.last > runGap {
		tries.count = 0
	}
	tries.add(now)
	s.abandoned[w.Group] = run{tries.failures, shown}
}

// retries reports whether a selection follows one of the same group that has just been given up.
// A retry that showed ends the run, or one lost write would put every later selection of that group in doubt.
func (s *state) retries(w *write) bool {
	tries, tried := s.abandoned[w.Group]
	return tried && !tries.shown && tries.last <= w.sent && w.sent-tries.last <= runGap
}

// watchLateness takes a move that nothing else explains for a selection that was given up, if it fits one.
// It returns the move's cause.
func (s *state) watchLateness(now node.Time, before device.Reading, cause node.Cause) node.Cause {
	if s.local() {
		clear(s.abandoned)
	}
	givenUp, fits := s.abandoned[s.Group]
	if cause != node.CauseOutside || !fits || now-givenUp.last > longestWrite {
		if cause != "" || s.Local {
			s.undo = plan.Inactive
		}
		return cause
	}
	s.overran, s.pulsed, s.restarted = true, longAgo, max(s.restarted, now)
	s.overrun = max(s.overrun, now-givenUp.first)
	if s.undo == plan.Inactive {
		s.undo = before.Group
	}
	if s.Group == s.undo || s.Group == s.base {
		s.undo = plan.Inactive
	}
	if s.undo != plan.Inactive {
		s.quietUntil = min(s.quietUntil, s.restarted) // patience with another write must not hold the undoing up
	}
	return node.CauseGrant
}

// undoing gives the time and the act with which to undo a late selection: at once, unless the last try failed.
func (s *state) undoing(retry node.Time) (node.Time, func(node.Time)) {
	if s.PickedUp {
		return retry, s.read
	}
	if tries := s.failures[device.Select]; tries.count > 0 && tries.last >= s.since {
		return tries.last + personInterval, s.takeBack
	}
	return max(s.sent, s.selectable), s.takeBack
}

// takeBack undoes a late selection. Backups may rely on the group before it, for as long as its lease lasts.
func (s *state) takeBack(now node.Time) {
	if s.spec.leases(s.undo) && s.mayLease(now, s.deadline) && s.spec.Dwell == 0 {
		s.choose(now, s.undo, s.deadline, node.CauseFallback)
		return
	}
	s.choose(now, s.spec.fallback(s.base), 0, node.CauseFallback)
}

// patience is how much longer than the write bound a selection is waited for. A device that has overrun
// still changes mode, and would otherwise have each move undone as late. A write that is only lost holds its zone up for as long.
func (s *state) patience(w *write) time.Duration {
	if w.cause == node.CauseGrant && !s.spec.leases(w.from) {
		return min(s.overrun+s.overrun/4, longestWrite)
	}
	return 0
}

// timeAnswer takes in how long a write that was accepted has kept the node from answering its leader.
func (s *state) timeAnswer(now node.Time) {
	if now-s.sent <= max(slowAnswer, 3*s.spec.WriteBound) {
		s.slow = failures{}
		return
	}
	s.slow.add(now)
}

// sluggish reports whether each lease would end in silence, and so only wear the device. Once may have been a frozen node.
func (s *state) sluggish() bool { return s.slow.count > 1 && s.spec.Leased() }

// retime is when to see whether a sluggish device has mended. Each try is a silence, so they grow rare.
// The first comes soon, since the node may have been frozen twice.
func (s *state) retime() node.Time {
	longest := longestWrite
	if s.slow.count == 2 {
		longest = time.Second
	}
	return s.slow.last + min(s.slow.last-s.slow.first, longest)
}
