package site

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A request bit is no order. An order is a change of that bit which the node has seen, an operator's word, or one that
// every zone's log has unused. Each change of position or state is a new status, so one that is saved is in the log.

// latchTime is how long a controller that has gone away by itself has to set its request.
const latchTime = time.Second

// The node remembers its last state, plus one, and its position. They can only void what a log has, which may be older.
const lastState, lastPosition node.Fact = "switch.state", "switch.position"

// stand takes in how the switch stands.
func (s *Site) stand(now node.Time, is device.SwitchReading) {
	g, first := s.gear, s.seq == 0
	was := g.SwitchReading
	// unbidden is a move that this node did not command.
	unbidden := !first && is.Position != was.Position && (!g.moving.Move || g.moving.To != is.Position)
	if is.Asks || is.Position != plan.Away {
		g.latching = 0
	} else if unbidden && g.equipment != nil {
		g.latching = now + latchTime
	}
	if g.moving.Ask && g.moving.Shown(is) && is.Asks == g.wanted {
		g.ordered = false // or the operator's next repeat would be a second order
	}
	course := g.after(was, is, first, unbidden)
	g.SwitchReading = is
	// An operator's order does not wait for a person to leave, nor outlast their move.
	needed := is.Asks != g.wanted || stopped(course.State, is.Position)
	if g.ordered && needed && (is.Local && g.readAt >= g.orderedAt || unbidden && stopped(course.State, is.Position)) {
		g.dropped, g.order = true, device.SwitchCommand{}
	}
	g.unaided = course.State == node.Returning && (g.unaided || was.Position == plan.Away || is.Position == plan.Away)
	if first || course != g.Course || is.Position != was.Position || is.Asks != was.Asks {
		s.enter(now, course)
	}
}

// after is the course that follows from a new reading.
func (g *gear) after(was, is device.SwitchReading, first, unbidden bool) node.Course {
	asked, withdrawn := is.Asks && !was.Asks, was.Asks && !is.Asks
	state := g.State
	switch {
	case is.Position == plan.Home && !is.Asks:
		state = node.Idle
	case is.Position == plan.Away && !is.Asks:
		state = node.Returning
	case is.Position == plan.Away:
		if state != node.Void || was.Position != plan.Away {
			state = node.InForce
		}
	case g.equipment == nil: // its operator has opened it, and their word is an order
		if !is.Asks && !state.Homing() {
			state = node.Returning
		} else if asked || state == node.InForce {
			state = node.Requested
		}
	case is.Local && is.Position == plan.Open: // whatever its request does meanwhile, so the end of that closes nothing
		return halted(is)
	case first:
		state = node.Unrecalled
	// A section that opens under an order, or along with one, has only made that order's first move, unless a person can have come and gone.
	case unbidden && (g.gap || was.Position != plan.Home || !is.Asks || !asked && !state.Ordered() && state != node.Unrecalled):
		return halted(is)
	case asked:
		state = node.Requested
	case withdrawn, state == node.Idle: // or withdrawn as it was being opened
		state = node.Returning
	case state == node.InForce:
		return halted(is)
	}
	if state == g.State {
		return g.Course
	}
	return node.Course{State: state}
}

// stopped reports whether a switch needs a new order to close.
func stopped(state node.SwitchState, at plan.Position) bool {
	return state == node.Void && at != plan.Away || state == node.Halted || state == node.Unrecalled
}

func halted(is device.SwitchReading) node.Course {
	if is.Asks {
		return node.Course{State: node.Void, Reason: node.Overtaken}
	}
	if is.Local {
		return node.Course{State: node.Halted, Reason: node.Overtaken}
	}
	return node.Course{State: node.Halted}
}

// enter makes a course, and the last reading, the site's status.
func (s *Site) enter(now node.Time, course node.Course) { s.enterFor(now, course, s.site.Zones[0]) }

// enterFor is enter, with the zone that a refusal comes from.
func (s *Site) enterFor(now node.Time, course node.Course, zone int) {
	g, status := s.gear, plan.Status{}
	if g.Asks {
		status = plan.Status{Connected: true, Output: plan.FullOutput}
	}
	if (g.State == node.Void || g.State == node.Unrecalled) && course.State != node.Void {
		s.wishNumber++ // so that no refusal of the last order counts against this one
	}
	refused := course.State == node.Void && g.State != node.Void
	if course != g.Course || s.seq == 0 {
		g.Course, g.since = course, s.seq+1
	}
	if g.equipment != nil && course.State != node.Unrecalled {
		s.cfg.Memory.Set(lastState, uint64(course.State)+1)
		s.cfg.Memory.Set(lastPosition, uint64(g.Position))
	}
	if s.Set(now, status); refused {
		g.refusedBy = zone
		s.cfg.Outside.Emit(node.Declined{Zone: zone, Reason: course.Reason})
	}
}

// recall takes up the course that the zones' logs have. They may lag each other, so an order needs them all.
func (s *Site) recall(now node.Time) {
	g := s.gear
	refused := slices.IndexFunc(s.zones, func(p promise) bool { return p.permits.Logged.State == node.Void })
	every := func(holds func(node.SwitchState) bool) bool {
		own := s.cfg.Memory.Get(lastState)
		return (own == 0 || holds(node.SwitchState(own-1))) && s.all(func(p permits) bool { return holds(p.Logged.State) })
	}
	// If it was neither open nor on its way home, another hand has opened it.
	wasOpen := s.cfg.Memory.Get(lastPosition) == uint64(plan.Open)
	homing := node.SwitchState(s.cfg.Memory.Get(lastState)-1).Homing() || every(node.SwitchState.Homing)
	switch {
	case !g.Asks && (wasOpen || homing) && every(func(was node.SwitchState) bool { return was != node.Idle && was != node.Halted }):
		s.enter(now, node.Course{State: node.Returning}) // it was withdrawn, then or since
	case !g.Asks:
		s.enter(now, halted(device.SwitchReading{Local: !s.all(func(p permits) bool { return p.Logged.Reason != node.Overtaken })}))
	case g.Position == plan.Open && !wasOpen && s.cfg.Memory.Get(lastState) != 0 && refused < 0:
		s.enter(now, node.Course{State: node.Void, Reason: node.NoOrder})
	case every(func(was node.SwitchState) bool {
		return was == node.Requested || was == node.Closing && g.Position == plan.Home
	}):
		s.enter(now, node.Course{State: node.Requested})
	case refused >= 0:
		s.enterFor(now, s.zones[refused].permits.Logged, s.site.Zones[refused])
	default:
		s.enter(now, node.Course{State: node.Void, Reason: node.NoOrder})
	}
}

// advance makes the changes of state that follow from the zones' permits.
func (s *Site) advance(now node.Time) {
	g := s.gear
	if g.State == node.Unrecalled && s.all(func(p permits) bool { return p.Logged.State != node.Unrecalled }) {
		s.recall(now)
	}
	declining := slices.IndexFunc(s.zones, func(p promise) bool { return p.permits.Declined != 0 && p.permits.wishNumber == s.wishNumber })
	switch {
	case declining >= 0 && (g.State.Ordered() || g.State == node.InForce):
		s.enterFor(now, node.Course{State: node.Void, Reason: s.zones[declining].permits.Declined}, s.site.Zones[declining])
	case g.State == node.Requested && s.permitted():
		s.enter(now, node.Course{State: node.Closing})
	case g.State == node.Returning && g.Position == plan.Open && s.barred():
		g.unaided = false
		s.enter(now, node.Course{State: node.Barred})
	case g.State == node.Barred && !s.barred():
		s.enter(now, node.Course{State: node.Returning})
	}
}

// permitted reports whether every zone allows it Away.
func (s *Site) permitted() bool { return s.all(func(p permits) bool { return p.Away }) }

// isolated reports whether any zone's mode for the switch is not proven with it Home. That zone has its section.
func (s *Site) isolated() bool { return !s.all(func(p permits) bool { return !p.isolates }) }

// live reports whether it is an island whose groups suit the grid too, which need not pass through Open.
func (s *Site) live() bool { return s.site.Island && !s.isolated() }

// barred reports whether a zone that may have its section needs that open for another switch.
func (s *Site) barred() bool {
	return !s.all(func(p permits) bool { return !p.Barred || !p.isolates && s.isolated() })
}

// logged reports whether a zone has saved the present course. The grant that said so had the permits that count.
func (s *Site) logged(p promise) bool { return p.saved >= s.gear.since }

// mayReturn reports whether it may close at home. One that was in force, and isolates nothing, needs no agent for that.
func (s *Site) mayReturn() bool {
	return !s.barred() && !slices.ContainsFunc(s.zones, func(p promise) bool {
		if p.permits.isolates {
			return !p.permits.Home || !s.logged(p)
		}
		return !s.isolated() && !s.gear.unaided && !s.logged(p)
	})
}

// destination is where the switch should move to next, or else where it is.
func (s *Site) destination(now node.Time) plan.Position {
	g := s.gear
	ordered := g.State.Ordered() && s.site.Refused == ""
	switch {
	case now < g.latching:
	case g.State == node.Returning && (g.Position == plan.Open || s.live()):
		if s.mayReturn() {
			return plan.Home
		}
	case g.State == node.Returning:
		return plan.Open
	// A zone cannot follow an island until its tie is open. A remote one is open only on its operator's word.
	case g.Position == plan.Away && g.equipment != nil && !s.all(func(p permits) bool { return p.Declined != node.Islanded }):
		return plan.Open
	case ordered && g.State == node.Closing:
		if !s.permitted() || slices.ContainsFunc(s.zones, func(p promise) bool { return !s.logged(p) }) {
			break
		}
		if g.Position == plan.Home && !s.live() {
			return plan.Open
		}
		return plan.Away
	// The load is cut off only once nothing but the isolated zone's own moves is left to wait for, and its relays can make them.
	case ordered && g.Position == plan.Home && s.all(func(p permits) bool { return p.Away || p.isolates && p.Accepted && !p.Obstructed }):
		return plan.Open
	}
	return g.Position
}

// refusal is the one that an operator may be told: it is in a log, so no restart undoes it.
func (s *Site) refusal() node.Declined {
	if g := s.gear; g.State == node.Void && slices.ContainsFunc(s.zones, s.logged) {
		return node.Declined{Zone: g.refusedBy, Reason: g.Reason}
	}
	return node.Declined{}
}
