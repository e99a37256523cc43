package relay

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A relay's events can show what no reading does: a person who came and went between two, or a tag while the relay is in doubt.

// hearEvents keeps an answer's events until a reading is believed. A tag counts at once.
func (s *state) hearEvents(a device.Answer) {
	s.events.Add(a.Events)
	s.Tagged = s.Tagged || a.Events.Tagged
}

// gap is the time from the last reading of a state to the next, which it has yet to take in.
type gap struct {
	state *state
	next  *device.Reading
}

// strayed reports whether the events show a group that neither the readings around them, the node's write nor a fallback explains.
func (g gap) strayed() bool {
	s, next := g.state, g.next
	explained := device.GroupsOf(s.Group, next.Group)
	leased := s.spec.leases(s.Group)
	if s.selecting() {
		w := s.write.Group
		if !s.spec.leases(w) && w != s.Group && w != next.Group && s.events.Left(w) {
			return true // the move was made, and then undone
		}
		explained, leased = explained|device.GroupsOf(w), leased || s.spec.leases(w)
	}
	if leased {
		explained |= device.GroupsOf(s.spec.Default)
	}
	return s.events.Groups&^explained != 0
}

// visited reports whether the events show a person that a reading does not. A starting node has no reading to compare with.
//
// At a relay that sends events or reports, an event of local control is a person's visit, even if no reading shows them. So is a
// group that no grant or fallback explains. If they changed its group while a move was open, the group that they left is their choice. A node that starts or takes
// over goes by that too.
//
//reference:devices Readings
func (g gap) visited() bool {
	s, next := g.state, g.next
	came := s.events.Visited && (s.Local || !next.Local)
	return s.started && (came || g.strayed())
}

// unwatched reports whether the relay may have had another group, or a person.
func (g gap) unwatched() bool { return g.state.events.Incomplete || g.visited() }

// watchVisit is watchPerson for one who has come and gone. It goes as if a reading had shown them just before they left.
// But if no event names a group they have chosen none, so a move that has not shown was only lost.
func (s *state) watchVisit(now node.Time, before device.Reading, cause node.Cause, events device.Events) {
	borrowed := s.borrowed
	s.Local = true
	s.watchPerson(now, before, cause)
	if events.Groups == 0 && cause == "" {
		s.borrowed = borrowed
	}
	if mayBeOlderThanTheMove := cause == node.CauseGrant && s.spec.Lag > 0 && !before.Local; mayBeOlderThanTheMove {
		s.borrowed = false
	}
	during := s.Reading
	s.Local = false
	s.watchPerson(now, during, "")
}

// foundChoice is what a starting node makes of events from before its time. One move of its forerunner's explains only one group.
type foundChoice struct {
	// group is where they show that a person has left the relay. unsettled says that the zone would take that for its own move.
	group     plan.Group
	unsettled bool
}

func (f *foundChoice) hear(events device.Events) {
	if events.Visited && events.Groups != device.GroupsOf(events.Last) {
		f.group = events.Last
	}
}

// keepFoundChoice leaves a relay to the person whom those events have shown.
func (n *Node) keepFoundChoice() {
	s := &n.state
	if s.foundChoice.unsettled && s.found && s.readable && s.foundChoice.group == s.Group && !s.spec.leases(s.Group) {
		s.foreign, s.borrowed, s.foundChoice = true, true, foundChoice{}
		s.choices++
	}
}

// tellOfTag does not wait for the device to settle. It answers no grant, so the zone still allows for any move.
// It returns when to say so again, in case that is lost.
func (n *Node) tellOfTag(now node.Time) node.Time {
	if !n.state.Tagged || n.reported.Tagged || n.newest == 0 {
		return node.Never
	}
	if now >= n.tagDueAt {
		n.tagDueAt = now + personInterval
		n.link.Send(now, n.leader.Leader, &wire.RelayReport{Term: n.leader.Term, Unsure: true, Tagged: true})
	}
	return n.tagDueAt
}
