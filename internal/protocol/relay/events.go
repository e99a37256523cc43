package relay

import (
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
// group that no grant or fallback explains. If a move was open and the relay is not on its group, the person has chosen the one that it is on.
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
func (s *state) watchVisit(now node.Time, before device.Reading, cause node.Cause) {
	s.Local = true
	s.watchPerson(now, before, cause)
	during := s.Reading
	s.Local = false
	s.watchPerson(now, during, "")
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
