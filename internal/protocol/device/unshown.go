package device

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// unshown is a move that an unvouched relay may have made. Its group is then the only point that must change: an
// answer that shows the move is newer than the write, and any other may be a stored one. So it is never taken to have stayed.
//
// A relay with no `alive`, `direct` or pass is not believed after a move until it shows that move, local control or another stamp.
// That holds even if it has refused the move, or its node has restarted. The node repeats the move for 5 s, and then
// every 30 s while refusals or good flags show that the relay is in reach. Meanwhile the change stalls, with an alarm, until you give
// either key. With `fresh_within_s`, local control on the old group counts only once the move has had that time to show. The relay
// is believed again once that time and 30 s have passed since the last try, or the restart, and only a move for fire is repeated that late.
//
//reference:devices Readings
type unshown struct {
	from, group plan.Group
	stamp       plan.Stamp
	// events are those since the move was first sent.
	events Events
	// Until due, the relay may simply be switching.
	due node.Time
	// A sample from after shownBy has the move, unless that was held on its way. One from after lostBy has it even then.
	shownBy, lostBy node.Time
}

// Verdict is what a sample says of such a move.
type Verdict uint8

// The verdicts. Only Believed lets the sample count as a reading.
const (
	Believed Verdict = iota
	// Switching: the move is not yet due.
	Switching
	// Unmoved: the relay is idle on the group that it had, and nobody has been at it.
	Unmoved
	// Unshown: it is picked up, or on a third group, or somebody has been at it.
	Unshown
)

func (u *unshown) open() bool { return u.group != plan.Inactive }

// sent takes in a selection that may have left.
func (u *unshown) sent(now node.Time, group plan.Group, p *Profile) {
	if group != u.group {
		u.events = Events{}
	}
	u.group, u.due = group, now+max(p.SwitchTime, p.Timeout)
	u.mayLeaveAt(now, p)
}

func (u *unshown) mayLeaveAt(now node.Time, p *Profile) {
	u.shownBy, u.lostBy = now, node.Never
	if p.Lag > 0 {
		u.shownBy = now + node.AtMost(max(p.SwitchTime, p.Timeout)+p.Lag)
		u.lostBy = now + node.AtMost(LongestHold+p.SwitchTime+p.Lag)
	}
}

// check believes no sample until one is known to be newer than the move.
func (u *unshown) check(now node.Time, s *Sample, lag time.Duration) Verdict {
	switch {
	case !u.open() || u.isOver(s, lag):
		*u = unshown{from: s.Group, stamp: s.Stamp}
		return Believed
	case now < u.due:
		return Switching
	case s.Group == u.from && !s.PickedUp && !s.Local && !u.events.Visited:
		return Unmoved
	}
	return Unshown
}

// isOver reports whether a sample shows what became of the move. No write is sent in local control, so a person is news too.
// But a front end may only now be showing a visit that was over before the write.
func (u *unshown) isOver(s *Sample, lag time.Duration) bool {
	shown := s.Group == u.group || (u.events.Left(u.group) && u.events.Last == s.Group)
	person := s.Local || u.events.Visited || s.Stamp != u.stamp
	newerThanWrite := lag == 0 || s.Group != u.from || s.AsOf > u.shownBy
	return shown || (person && newerThanWrite) || s.AsOf > u.lostBy
}
