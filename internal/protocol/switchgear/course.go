package switchgear

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A request bit is no order. An order is a change of that bit which this life of the node has seen, or an operator's word.
// Each change of position or state is a new status, so one that is saved is in the log.

// course is where the switch is bound, as its zones are told.
type course struct {
	node.Course
	// since is the first status of that course, and refusedBy the zone that a refusal came from.
	since     uint64
	refusedBy int
	cut       node.Cut
	// obeyedAt is when it last set out on an order, and unstuckAt when nothing last kept it from its next step home.
	obeyedAt, unstuckAt node.Time
	// unaided is set while it is on its way home from away.
	unaided bool
	// unpermitted is set from when it is found Away until every zone permits that.
	unpermitted bool

	// basis is a remote switch's. needsNoLeave is set while its operator's last word is that it is closed already.
	basis        basis
	needsNoLeave bool
}

// outward reports whether it is to go away, or to stay there.
func (c *course) outward() bool { return c.State.Ordered() || c.State == node.InForce }

// stand takes in how the switch stands.
func (s *Switch) stand(now node.Time, is device.SwitchReading) {
	r, w, c := &s.reading, &s.write, &s.course
	was, first := r.SwitchReading, s.site.Seq() == 0
	moved, changed := is.Position != was.Position, is.Position != was.Position || is.Asks != was.Asks
	// unbidden is a move that this node did not command.
	unbidden := !first && moved && !w.explainsMove(is.Position)
	stray := !first && s.strayRequest(was, is)
	if w.explainsRequest(is) && is.Asks == s.order.asks {
		s.order.show() // or the operator's next repeat would be a second order
	} else if s.Driven() && !first && !stray && is.Asks != was.Asks {
		s.requests.HearController(now, is.Asks)
	}
	next, overtaken := s.after(was, is, first, unbidden)
	if stray && (next.State == node.Requested || next.State == node.Returning) {
		next = halted(is, node.MayBeHeld)
	}
	r.follow(now, is, first, unbidden && s.Driven())
	if first && s.Driven() {
		c.cut = node.LockedOut // if it is open, neither a log nor a disk can rule that out
		if next.State == node.Returning {
			next.State = node.Unrecalled // a request that is found off is no order
		}
	}
	if overtaken {
		next, r.freeAt = halted(is, next.Reason), r.at
		c.cut = max(c.cut, s.cutBy(was, first))
	}
	if closed := moved && is.Position != plan.Open; closed && w.spoilt && !unbidden && !overtaken {
		next.Reason = node.ClosedLate
	}
	if overtaken || changed {
		w.closings = 0
	}
	foundOpen := first && is.Position == plan.Open
	w.spoilt = !s.settled() && (w.spoilt || overtaken || foundOpen)
	s.dropOrder(stopped(next.State, is.Position), unbidden)
	found := c.unpermitted || first || unbidden
	c.unpermitted = is.Position == plan.Away && found && !s.permits.away()
	c.unaided = next.State == node.Returning && (c.unaided || was.Position == plan.Away || is.Position == plan.Away)
	if first || next != c.Course || changed {
		s.enter(now, next)
	}
	c.settleCut(is.Position)
}

// dropOrder follows a new reading. An operator's order does not wait for a person to leave, nor outlast their move.
func (s *Switch) dropOrder(halts, unbidden bool) {
	r, o := &s.reading, &s.order
	needed := r.Asks != o.asks || halts
	meetsPerson := (r.Local && r.at >= o.at) || (unbidden && halts)
	if o.untaken() && needed && meetsPerson {
		o.end(dropped)
	}
}

// after is the course that follows from a new reading, unless another hand has overtaken its order.
func (s *Switch) after(was, is device.SwitchReading, first, unbidden bool) (next node.Course, overtaken bool) {
	asked, withdrawn := is.Asks && !was.Asks, was.Asks && !is.Asks
	state, local := s.course.State, is.Local || was.Local
	watch, unchanged := s.reading.watch, is.Position == was.Position && is.Asks == was.Asks
	staysOpen := is.Position == plan.Open && !unbidden && !first
	// A change of the request is then not known to have been made since the switch was stopped.
	undated := s.write.spoilt || (watch.gap() && is.Position == plan.Open && stopped(state, plan.Open))
	switch {
	case is.Position == plan.Home && !is.Asks:
		state = node.Idle
	case s.settled() && s.write.closings >= mostClosings && unchanged:
		return node.Course{Reason: node.NeverClosed}, true
	case is.Position == plan.Away && !is.Asks:
		if local {
			return next, true
		} else if !state.Homing() && (!stopped(state, plan.Away) || was.Position != plan.Away) {
			state = node.Returning
		}
	case is.Position == plan.Away:
		if state != node.Void || was.Position != plan.Away {
			state = node.InForce
		}
	case !s.Driven(): // its operator has opened it, and their word is an order
		if !is.Asks && !state.Homing() {
			state = node.Returning
		} else if asked || state == node.InForce {
			state = node.Requested
		}
	case local: // whatever its request does until that is seen to be over
		return next, true
	case watch.lapsed() && staysOpen && !stopped(state, plan.Open):
		return node.Course{Reason: node.Unwatched}, true
	case first:
		state = node.Unrecalled
	case (asked || withdrawn) && undated:
		return next, true
	case unbidden && !s.openedForItsOrder(was, is):
		return next, true
	case asked:
		state = node.Requested
	case withdrawn, state == node.Idle: // or withdrawn as it was being opened
		state = node.Returning
	case state == node.InForce:
		return next, true
	}
	if state == s.course.State {
		return s.course.Course, false
	}
	return node.Course{State: state}, false
}

// openedForItsOrder reports whether a section that has opened by itself has only made an order's first move.
// That is so under an order, or along with one, unless a person can have come and gone.
func (s *Switch) openedForItsOrder(was, is device.SwitchReading) bool {
	watched := !s.reading.watch.gap() && !s.write.moving.Ask
	ordered := !was.Asks || s.course.State.Ordered() || s.course.State == node.Unrecalled
	return watched && was.Position == plan.Home && is.Asks && ordered
}

// cutBy is the cut that another hand has made since a reading.
func (s *Switch) cutBy(was device.SwitchReading, first bool) node.Cut {
	r := &s.reading
	nobodyThere := !first && !r.watch.gap() && !was.Local && !r.Local
	switch {
	case was.Position == plan.Home && nobodyThere && s.permits.led():
		return node.Follows
	case r.Asks || was.Asks || was.Position == plan.Away:
		return node.LockedOut
	}
	return node.Opened
}

// mayLead reports whether a zone that may have its section gives a lead, or has yet to hear that it has opened.
func (s *Switch) mayLead(p permit) bool {
	return s.permits.hasSection(p) && (p.Lead != 0 || !s.logged(p))
}

// settleCut makes the cut fit the position and the course.
func (c *course) settleCut(at plan.Position) {
	switch {
	case at != plan.Open:
		c.cut = node.Uncut
	case c.State.Homing(), c.cut == node.Uncut, c.cut == node.Follows && !stopped(c.State, at):
		c.cut = node.Opened
	}
}

// stopped reports whether a switch needs a new order to close.
func stopped(state node.SwitchState, at plan.Position) bool {
	return (state == node.Void && at != plan.Away) || state == node.Halted || state == node.Unrecalled
}

func (s *Switch) stopped() bool { return stopped(s.course.State, s.reading.Position) }

func halted(is device.SwitchReading, why node.Reason) node.Course {
	if is.Asks {
		return node.Course{State: node.Void, Reason: cmp.Or(why, node.Overtaken)}
	}
	return node.Course{State: node.Halted, Reason: why}
}

// enter makes a course, and the last reading, the site's status.
func (s *Switch) enter(now node.Time, next node.Course) { s.enterFor(now, next, s.plan.Zones[0]) }

// enterFor is enter, with the zone that a refusal comes from.
func (s *Switch) enterFor(now node.Time, next node.Course, zone int) {
	c, status := &s.course, plan.Status{}
	if s.reading.Asks {
		status = plan.Status{Connected: true, Output: plan.FullOutput}
	}
	if (c.State == node.Void || c.State == node.Unrecalled) && next.State != node.Void {
		s.site.NextWish() // so that no refusal of the last order counts against this one
	}
	setsOut, turnsHome := next.State.Ordered() && !c.State.Ordered(), next.State.Homing() && !c.State.Homing()
	if setsOut || turnsHome {
		c.obeyedAt = now
	}
	refused := next.State == node.Void && c.State != node.Void
	if next != c.Course || s.site.Seq() == 0 {
		c.Course, c.since = next, s.site.Seq()+1
	}
	c.settleCut(s.reading.Position)
	s.site.Set(now, status)
	if refused {
		c.refusedBy = zone
		if next.Reason == node.Held || next.Reason == node.FireOrdered {
			s.stops.overrule(now, zone)
		}
		s.cfg.Outside.Emit(node.Declined{Zone: zone, Reason: next.Reason})
	}
}

// advance makes the changes of state that follow from the zones' permits.
func (s *Switch) advance(now node.Time) {
	c, z := &s.course, s.permits
	s.heedHold(now)
	s.heedFire(now)
	s.heedLogs(now)
	c.unpermitted = c.unpermitted && !z.away()
	if !s.stuck() {
		c.unstuckAt = now
	}
	if c.cut == node.Follows && !z.any(s.mayLead) {
		c.cut = node.Opened
	}
	if c.State == node.Unrecalled && z.all(func(p permit) bool { return p.Logged.State != node.Unrecalled }) {
		s.recall(now)
	}
	declining := slices.IndexFunc(z.zones, s.declinedBy)
	supplier := s.reclosingSupplier()
	switch {
	case declining >= 0 && c.outward():
		s.enterFor(now, node.Course{State: node.Void, Reason: z.zones[declining].Declined}, s.plan.Zones[declining])
	case supplier >= 0 && c.State.Ordered() && z.all(s.isForThisWish):
		s.enterFor(now, node.Course{State: node.Void, Reason: node.WouldReclose}, s.plan.Zones[supplier])
	case c.State == node.Requested && (z.away() || s.waitsOpen()):
		s.enter(now, node.Course{State: node.Closing})
	case c.State == node.Returning && s.staysStuck(now):
		c.unaided = false
		s.enter(now, node.Course{State: node.Barred})
	case c.State == node.Barred && !s.stuck():
		s.enter(now, node.Course{State: node.Returning})
	}
}

func (s *Switch) isForThisWish(p permit) bool { return p.wishNumber == s.site.WishNumber() }

// waitsOpen reports whether it is switchgear that stands open under an order to go away. It gets ready to
// close while the relays move. That uses up nothing, since a restart would end its order anyway.
func (s *Switch) waitsOpen() bool {
	return s.Driven() && s.reading.Position == plan.Open && s.course.State.Ordered()
}

// live reports whether it is an island whose groups suit the grid too, which need not pass through Open.
func (s *Switch) live() bool { return s.plan.Island && !s.permits.isolated() }

// stuck reports whether it must not take its next step home. A tie keeps its load supplied while its section may not close,
// but not for a switch that is closed too, which would wait for this one in turn.
func (s *Switch) stuck() bool {
	z := s.permits
	if s.reading.Position == plan.Open || s.live() {
		return z.barred()
	}
	return z.any(func(p permit) bool { return (p.Kept || p.Obstructed) && z.hasSection(p) })
}

// briefSilence is how long closed switchgear waits for a relay before it logs that. On a lossy network some relay is often silent, and each new course takes an epoch.
const briefSilence = 2 * time.Second

// staysStuck is stuck, unless only a relay obstructs closed switchgear, and has not done so for long.
func (s *Switch) staysStuck(now node.Time) bool {
	closed := s.Driven() && s.reading.Position == plan.Away
	brief := closed && !s.permits.barred() && now < s.course.unstuckAt+briefSilence
	return s.stuck() && !brief
}

// islanded reports whether a zone cannot follow an island until this tie is open.
func (s *Switch) islanded() bool {
	return s.reading.Position == plan.Away && s.permits.any(func(p permit) bool { return p.Declined == node.Islanded })
}

// logged reports whether a zone has saved the present course. The grant that said so had the permits that count.
func (s *Switch) logged(p permit) bool { return s.site.Saved(p.place) >= s.course.since }

// mayReturn reports whether it may close at home. One that was in force, and isolates nothing, needs no agent but for its roll.
func (s *Switch) mayReturn() bool {
	z := s.permits
	return !z.barred() && z.all(func(p permit) bool {
		if p.isolates {
			return p.Home && s.logged(p)
		}
		return z.isolated() || s.course.unaided || s.logged(p)
	})
}

// destination is where the switch should move to next, or else where it is.
func (s *Switch) destination(now node.Time) plan.Position {
	at, state, z := s.reading.Position, s.course.State, s.permits
	ordered := state.Ordered() && s.plan.Refused == "" && s.reclosingSupplier() < 0
	switch {
	case now < s.reading.latching:
	case s.islanded() && s.Driven(): // a remote one is open only on its operator's word
		return plan.Open
	case state == node.Returning && (at == plan.Open || s.live()):
		if s.mayReturn() {
			return plan.Home
		}
	case state == node.Returning:
		if !s.stuck() && z.all(func(p permit) bool { return !p.isolates || s.logged(p) }) {
			return plan.Open
		}
	case ordered && state == node.Closing:
		if !z.away() || !z.all(s.logged) {
			break
		}
		if at == plan.Home && !s.live() {
			return plan.Open
		}
		return plan.Away
	// The load is cut off only once nothing but the isolated zone's own moves is left to wait for, and its relays can make them.
	case ordered && at == plan.Home && z.all(func(p permit) bool { return p.Away || (p.isolates && p.Accepted && !p.Obstructed) }):
		return plan.Open
	}
	return at
}

// refusal is the one that an operator may be told: it is in a log, so no restart undoes it.
func (s *Switch) refusal() node.Declined {
	if c := &s.course; c.State == node.Void && s.permits.any(s.logged) {
		return node.Declined{Zone: c.refusedBy, Reason: c.Reason}
	}
	return node.Declined{}
}

// Urgent reports whether a move may wait for a switch's reports: its own, or that of another which has just called the roll.
func (s *Switch) Urgent(now node.Time) bool {
	rolled := s.reading.rolledAt != 0 && now < s.reading.rolledAt+answerLasts
	return s.course.State.Ordered() || s.course.State.Homing() || rolled
}
