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

// strayed reports whether the events show a group that neither the readings around them, the node's write nor a fallback explains.
func (s *state) strayed(next *device.Reading) bool {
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

// visitedUnseen reports whether the events show a person that a reading does not. A starting node has no reading to compare with.
//
// At a relay that sends events or reports, an event of local control is a person's visit, even if no reading shows them. So is a
// group that no grant or fallback explains. If a move was open and the relay is not on its group, the person has chosen the one that it is on.
//
//reference:devices Readings
func (s *state) visitedUnseen(next *device.Reading) bool {
	came := s.events.Visited && (s.Local || !next.Local)
	return s.started && (came || s.strayed(next))
}

// mayHaveMissed reports whether the relay may have had another group, or a person, between the last reading and the next.
func (s *state) mayHaveMissed(next *device.Reading) bool {
	return s.events.Incomplete || s.visitedUnseen(next)
}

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
