// Package switchgear decides when a transfer or an island opens and closes, for the site node that it is part of.
//
// A Switch makes no promise that can run out: it opens at any time, closes only on its zones' permits, and so never frees itself.
// Its state has five parts: the reading of the switchgear, the write that is under way, an operator's order, the holds and fast
// trips that stop one, and the course that follows from all those.
package switchgear

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/requests"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Site is the node that reports for a switch. A place is that of a zone in its list.
type Site interface {
	// Seq is the number of its last status, or 0. Saved is the last that a zone has saved.
	Seq() uint64
	Saved(place int) uint64
	// WishNumber says which wish a permit or a refusal is for. NextWish makes those so far count no more.
	WishNumber() uint64
	NextWish()
	// Set gives it a new status.
	Set(now node.Time, status plan.Status)
	// RoundTrip is that to a zone's leader.
	RoundTrip(place int) time.Duration
	// SpokenTo reports whether a leader has spoken to this life.
	SpokenTo() bool
}

// Switch is a transfer or an island in zones that have modes.
type Switch struct {
	site     Site
	plan     *plan.Site
	cfg      *node.Config
	requests *requests.Judge
	permits  *Permits
	// equipment is nil at a remote switch, whose operator makes the moves that it is told that it may.
	equipment device.Switch

	reading reading
	write   write
	order   order
	stops   stops
	course  course
	origin  origin
}

// New returns a remote switch, which has yet to be told its position. It shares its site's requests and permits.
func New(now node.Time, cfg *node.Config, planned *plan.Site, judge *requests.Judge, permits *Permits) *Switch {
	s := &Switch{site: permits.site, plan: planned, cfg: cfg, requests: judge, permits: permits}
	s.write.sent, s.origin.blank, permits.mover = now-watchInterval, cfg.Memory.Blank(), s
	return s
}

// Drive has a new switch work switchgear with this write bound. It adopts the position that it finds, and holds no permit.
func (s *Switch) Drive(now node.Time, bound time.Duration, equipment device.Switch) {
	s.equipment, s.write.bound, s.write.quietUntil = equipment, bound, now+node.AtMost(bound)
	s.permits.awaitLogs(s.cfg.Memory.Get(lastAlone) == 0)
}

// Driven reports whether it works switchgear.
func (s *Switch) Driven() bool { return s.equipment != nil }

// Position is as last read or told.
func (s *Switch) Position() plan.Position { return s.reading.Position }

// Changed takes in that the switchgear has reported a change.
func (s *Switch) Changed() { s.reading.stale = true }

// Answered takes in the answer to the last command.
func (s *Switch) Answered(now node.Time, a device.SwitchAnswer) {
	r, w := &s.reading, &s.write
	if mayLand := w.answered(now, a); mayLand && w.command.Move {
		if w.command.To == plan.Open {
			r.opensBy = w.written + node.AtMost(w.bound)
		} else if r.Position != plan.Home {
			w.closings++
		}
	}
	r.sight(now, w.command, a)
	if a.Reading == nil {
		r.known, r.Local = false, r.Local || a.Local // which the next reading takes for a lockout
		return
	}
	is := *a.Reading
	s.origin.stirred = s.origin.stirred || is.Asks || is.Position != plan.Home
	// A visit goes as if a reading had shown it just before it ended. A new life allows for one anyway.
	first, visited := s.site.Seq() == 0, r.takeVisit(is.Position)
	during := is
	during.Local = is.Local || (visited && !first)
	w.see(during)
	r.renew(now, w.sent, a)
	r.known = w.sent >= w.quietUntil
	if first {
		s.inheritWrites(is, a.Unfenced)
	}
	if during != is {
		s.stand(now, during)
	}
	s.stand(now, is)
	if r.known {
		w.moving = device.SwitchCommand{}
	}
	w.held.see(during, r.at-node.AtMost(w.bound))
}

// age gives up a reading that should have been replaced by now, as after a pause.
func (s *Switch) age(now node.Time) {
	if s.Driven() && now > s.reading.overdueAt() {
		s.reading.known = false
	}
}

// Permit takes in a zone's newest permits.
func (s *Switch) Permit(now node.Time, place int, grant *wire.SiteGrant) {
	p, next := &s.permits.zones[place], grant.Switch
	if !p.precedes(grant) {
		return
	}
	if newRoll := next.Roll != p.Roll || grant.Term != p.term; next.Roll != 0 && newRoll {
		s.reading.callFor(now)
	}
	s.hearOrders(now, place, next)
	if next.Accepted {
		s.hearServed(p.Number == 0)
	}
	if next.Relearned && s.origin.blank {
		s.hearServed(true)
	}
	s.permits.Take(now, place, grant)
}

// Operate makes the next move, or gives the switchgear its next command, if one is due. It returns when to look again.
func (s *Switch) Operate(now node.Time) node.Time {
	s.age(now)
	s.advance(now)
	if !s.Driven() {
		s.recallOpening(now)
		s.moveByHand(now)
		s.rememberOpening()
		return node.Never
	}
	defer s.remember()
	s.callEarly(now)
	if s.write.state != noCommand {
		return node.Never
	}
	return s.drive(now)
}

// drive is Operate for switchgear that has answered its last command.
func (s *Switch) drive(now node.Time) node.Time {
	r, w := &s.reading, &s.write
	wanted := s.order.write
	if to := s.next(now); !wanted.Ask && to != r.Position && s.addressed() {
		wanted = moveTo(to)
	}
	due, command := s.schedule(now, wanted)
	w.next = device.SwitchCommand{}
	if now < due {
		return due
	}
	if command.Writes() || !r.known {
		s.order.write = device.SwitchCommand{}
	}
	if command.Writes() {
		r.known = false
		w.sendWrite(now, command, r.freshUntil())
	} else {
		r.stale = false
		w.sendRead(now, wanted)
	}
	s.equipment.Do(w.command)
	return node.Never
}

// schedule says which command comes next, and when, given the write that is wanted, if any.
// Each write follows a read that began once it was called for. Nothing comes between, so events cannot starve it.
func (s *Switch) schedule(now node.Time, wanted device.SwitchCommand) (due node.Time, command device.SwitchCommand) {
	r, w := &s.reading, &s.write
	due = w.sent + watchInterval
	switch {
	case !r.known && (!w.moving.Writes() || w.sent >= w.quietUntil):
		due = max(w.quietUntil, w.sent+retryInterval/2)
	case r.known && wanted.Writes() && wanted == w.next && now <= r.freshUntil():
		due, command = now, wanted
	case !r.known:
		due = min(max(w.quietUntil, w.sent+time.Millisecond), w.sent+retryInterval/2)
	case r.stale:
		due = now
	case wanted.Writes():
		due = max(now, w.retryAt(wanted))
	case now < r.latching:
		due = min(due, r.latching)
	case s.answerStands(now):
		due = w.sent + rolledInterval
	case r.Position == plan.Open && !s.stopped():
		due = w.sent + freshFor // so that one slow reading does not end its order
	}
	return due, command
}

// addressed reports whether a leader has spoken to this life, or an operator has given it an order.
// Until then it may be on a machine that has been replaced, and the switchgear be its successor's.
func (s *Switch) addressed() bool { return s.site.SpokenTo() || s.requests.Taken().From != 0 }

// Standing is a switch's part of a report to a zone, whose leader is of a term. Zones are asked in ascending order, each once
// those before it have taken the request up, so two switches cannot each get half of what both need.
func (s *Switch) Standing(place int, term uint64) wire.SwitchReport {
	r, c, own := &s.reading, &s.course, s.permits.zones[place]
	report := s.permits.Standing(place, term)
	report.Position, report.Left = r.Position, r.leftAt
	report.Course, report.Cut = c.Course, c.cut
	report.Asking = c.outward()
	report.Attended, report.Presumed = !s.Driven(), c.basis == presumed
	report.Supplied = !s.permits.hasSection(own)
	if r.Local && r.Position == plan.Open {
		report.Cut = node.LockedOut
	}
	for _, earlier := range s.permits.zones[:place] {
		// A zone that has done so is kept, whatever the others' leaders have said lately.
		report.Asking = report.Asking && (earlier.Taken || own.Taken)
	}
	return report
}
