package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// The log has each switch's position and state. A new leader starts from those, and so does a switch's node.

// meet takes up the log's switches, and returns its modes with the one that is served found by its name.
func (sw *switches) meet(m node.Modes) node.Modes {
	sw.all = make([]switchState, len(sw.zone.Sites))
	for i := range sw.all {
		s := &sw.all[i]
		s.siteState = &sw.sites.all[i]
		logged, listed := sw.log.saved.Switch(s.plan.Name)
		s.remarked = logged.Remarked
		if s.plan.Control != plan.Switched {
			continue
		}
		if !listed && m.Serves == s.ID && !sw.listsServed() {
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

func (sw *switches) listsServed() bool {
	for _, s := range sw.log.saved.Switches {
		if s.Served {
			return true
		}
	}
	return false
}

// unlisted is the switch that an older release's log serves. That has its request, but not its position.
func unlisted(m node.Modes, s *switchState) ledger.Switch {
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
func (sw *switches) noteCourses() {
	for i := range sw.all {
		s := &sw.all[i]
		sw.bearOut(s)
		if s.standing.State == node.Unrecalled {
			s.standing.Asking = sw.serves == s.ID && s.course.State.Ordered() && s.status.Status.Connected
			continue
		}
		s.course = s.standing.Course
		s.inherited = s.inherited && s.leavesOpen()
		if !s.inherited {
			s.cut = s.standing.Cut
		}
	}
}

// logged lists those that the next epoch logs.
func (sw *switches) logged() (list []ledger.Switch) {
	for i := range sw.all {
		s := &sw.all[i]
		logged := ledger.Switch{Position: s.standing.Position, Course: s.course, Cut: s.cut, Served: sw.serves == s.ID, Attended: s.attended, Remarked: s.remarked}
		if logged != (ledger.Switch{}) {
			logged.Name = s.plan.Name
			list = append(list, logged)
		}
	}
	return list
}

// recalled is what a node that has just started is told. It needs a usable stamp, or a deposed leader could revive an order.
func (s *switchState) recalled() node.Course {
	switch {
	case !s.Usable.Set || s.standing.State != node.Unrecalled:
		return node.Course{State: node.Unrecalled}
	case s.standing.Position == plan.Open && (s.course.State.Ordered() || s.course.State.Homing()):
		return node.Course{State: node.Void, Reason: node.Unwatched}
	}
	return s.course
}

// adopt takes its part of the modes that a term begins with.
func (sw *switches) adopt(m node.Modes) {
	sw.serves, sw.away, sw.locked = m.Serves, m.Away, m.Locked
}

// serveFoundAway has a new log serve the switch that is Away, if any. One that has not been heard may have been open in a lost log.
func (sw *switches) serveFoundAway(g switching.Reading) {
	_, lost := sw.desk.book.Find(ledger.IsRelearned)
	for i := range sw.all {
		if s := &sw.all[i]; lost && s.plan.Control == plan.Switched && !s.Answered && sw.cutsOff(s) {
			s.course, s.cut = node.Course{State: node.Halted, Reason: node.PositionLost}, node.Opened
			s.standing.Position, s.standing.Course, s.standing.Cut = plan.Open, s.course, s.cut
		}
	}
	if away := slices.Index(g.Positions, plan.Away); away >= 0 {
		sw.serves = sw.all[away].ID
	}
}

// foundInNormal allows for the lost log, which can have permitted only a switch that needs no move.
func (sw *switches) foundInNormal() { sw.away = sw.serves != 0 && !sw.movesFor(sw.serves) }

// foundInMode serves a mode's switch, which is not closed against it, and has answered a grant that had no permit.
func (sw *switches) foundInMode(planned *plan.Mode) {
	sw.serves, sw.locked = node.Site(planned.Switch), planned.Isolated
}

// foundAtGoal follows that if every relay has made the mode's moves.
func (sw *switches) foundAtGoal(g switching.Reading) {
	sw.away = slices.Contains(g.Positions, plan.Away) // the lost log may have had its permit
}

// restarted forgets what held only of the last life of a switch's node.
func (sw *switches) restarted(i int) {
	s := &sw.all[i]
	s.attended, s.excused = false, 0 // it may have been given switchgear, until it says otherwise
	s.inherited = s.cut == node.LockedOut
	s.standing.Answered, s.standing.Call = 0, 0
}

// hearAttended takes in any report with a switch's part. One of no term is the excuse of a node that has been told nothing.
func (sw *switches) hearAttended(i int, m *link.Message, report *wire.SiteReport) {
	s := &sw.all[i]
	s.attended = report.Switch.Attended && s.plan.Control == plan.Switched
	if s.attended && report.Term == 0 {
		s.excused = max(s.excused, m.SentAfter)
	}
}
