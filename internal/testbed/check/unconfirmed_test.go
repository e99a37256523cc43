package check_test

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// `Unconfirmed`: all of a zone's agents have been down, and one of a relay's two nodes has been out of reach ever since.
// Yet the zone lacks the hold `unconfirmed-log`, or ends it.
func TestAZoneIsHeldUntilBothNodesCanHaveConfirmedItsDisks(t *testing.T) {
	standby := tail.Twin()
	blackout := func(s *story) *story {
		s.do(history.Start, standby).add(history.Record{Kind: history.Serves, Node: tail, Seq: 1, Epoch: 1, Term: 1}).wait(ms)
		s.do(history.Down, standby).do(history.Down, agents...).wait(100*ms).do(history.Start, agents...).wait(100 * ms)
		s.term++
		return s.do(history.Recovered, agents...).emit(agents[0], node.Elected{Term: s.term}).wait(ms)
	}
	logs := func(s *story, held bool) *story {
		e := s.next(1, 1)
		e.Unconfirmed = held
		return s.certify(e).wait(ms)
	}
	tell(t, []tale{
		{name: "it is held until the standby returns", edit: heartbeats, play: func(s *story) {
			logs(logs(blackout(s), true).do(history.Start, standby).wait(ms), false)
		}},
		{name: "the standby returns in time", edit: heartbeats, play: func(s *story) { logs(blackout(s).do(history.Start, standby).wait(ms), false) }},
		{name: "it is not held", edit: heartbeats, breaks: "Invariants", says: "with no hold", play: func(s *story) { logs(blackout(s), false) }},
		{name: "the hold ends too soon", edit: heartbeats, breaks: "Invariants", says: "disks ended", play: func(s *story) {
			logs(logs(blackout(s), true), false)
		}},
	})
}
