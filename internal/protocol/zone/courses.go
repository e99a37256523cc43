package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// The log has each switch's position and state. A new leader starts from those, and so does a switch's node.

// meetSwitches takes up the log's switches, and returns its modes with the one that is served found by its name.
func (l *Leader) meetSwitches(m node.Modes) node.Modes {
	for i := range l.sites {
		s := &l.sites[i]
		if s.plan.Control != plan.Switched {
			continue
		}
		s.status = s.saved // one that was overheard comes without its state
		logged, listed := l.saved.Switch(s.plan.Name)
		if !listed && m.Serves == s.ID && !l.listsServed() {
			logged = unlisted(m, s)
		}
		if logged.Served {
			m.Serves = s.ID
		}
		s.cut, s.standing.Cut, s.attended = logged.Cut, logged.Cut, logged.Attended
		s.course, s.standing.Course, s.standing.Position = logged.Course, logged.Course, logged.Position
		s.standing.Asking = logged.Served && (logged.State.Ordered() || logged.State == node.InForce)
		s.inherit(logged)
	}
	return m
}

func (l *Leader) listsServed() bool {
	for _, s := range l.saved.Switches {
		if s.Served {
			return true
		}
	}
	return false
}

// unlisted is the switch that an older release's log serves. That has its request, but not its position.
func unlisted(m node.Modes, s *siteState) ledger.Switch {
	logged := ledger.Switch{Served: true, Position: plan.Open}
	switch {
	case !s.saved.Status.Connected:
		logged.State, logged.Cut = node.Returning, node.Opened
	case m.Phase == node.Leaving:
		logged.Course = node.Course{State: node.Void, Reason: node.NoOrder}
	case m.Away:
		logged.State = node.Closing
	default:
		logged.State = node.Requested
	}
	return logged
}

// noteCourses takes the switches' reports into the next epoch. A node that has just started knows less than the log.
func (l *Leader) noteCourses() {
	for i := range l.sites {
		s := &l.sites[i]
		if s.standing.State == node.Unrecalled {
			s.standing.Asking = l.modes.Serves == s.ID && s.course.State.Ordered() && s.status.Status.Connected
			continue
		}
		s.course = s.standing.Course
		s.inherited = s.inherited && s.leavesOpen()
		if !s.inherited {
			s.cut = s.standing.Cut
		}
	}
}

// switches lists those that the next epoch logs.
func (l *Leader) switches() (list []ledger.Switch) {
	for i := range l.sites {
		s := &l.sites[i]
		logged := ledger.Switch{Position: s.standing.Position, Course: s.course, Cut: s.cut, Served: l.modes.Serves == s.ID, Attended: s.attended}
		if logged != (ledger.Switch{}) {
			logged.Name = s.plan.Name
			list = append(list, logged)
		}
	}
	return list
}

// recalled is what a node that has just started is told. It needs a usable stamp, or a deposed leader could revive an order.
func (s *siteState) recalled() (node.Course, node.Cut) {
	switch {
	case !s.Usable.Set || s.standing.State != node.Unrecalled:
		return node.Course{State: node.Unrecalled}, node.Uncut
	case s.standing.Position == plan.Open && (s.course.State.Ordered() || s.course.State.Homing()):
		return node.Course{State: node.Void, Reason: node.Unwatched}, s.cut
	}
	return s.course, s.cut
}
