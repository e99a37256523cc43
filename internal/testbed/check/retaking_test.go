package check_test

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

func TestAVisitIsNoChoiceOnceANewNodeFindsARelayThatWasTakenBack(t *testing.T) {
	left := func(s *story) *story {
		return s.fallBack(head).do(history.Local, tail).active(tail, 3, node.CauseOutside).wait(second).do(history.Remote, tail).wait(second)
	}
	released := func(s *story) *story { return left(s).do(history.Released, tail) }
	told := func(s *story) *story { return released(s).commit(2, 3).grant(tail, 3) }
	takenBack := func(s *story) *story {
		s.header.Beliefs = true
		return told(s).do(history.TakenBack, tail).wait(ms)
	}
	visit := func(s *story) *story {
		return s.do(history.Local, tail).wait(2*second).do(history.Remote, tail).wait(second)
	}
	// A new node may take its first visit for the end of the last one, so only a second voids a release.
	restart := func(s *story) *story {
		return visit(s.do(history.Down, tail).wait(ms).do(history.Start, tail).wait(2 * second))
	}
	move := func(s *story) { s.commit(2, 2).grant(tail, 2) }
	tales := []tale{
		{name: "it is left as it was found", play: func(s *story) { move(visit(restart(takenBack(s)))) }},
		{name: "the release had yet to take effect", breaks: "Invariants", says: "Undone", play: func(s *story) { move(visit(restart(released(s)))) }},
		{name: "a notice named its group while the release waited", breaks: "Invariants", says: "Undone", play: func(s *story) {
			s.header.Beliefs = true
			move(visit(restart(told(s).wait(ms))))
		}},
		{name: "only a search tells that from a grant", play: func(s *story) { move(visit(restart(told(s).wait(ms)))) }},
		{name: "there was no release", breaks: "Invariants", says: "Undone", play: func(s *story) {
			move(visit(restart(left(s).commit(2, 3).grant(tail, 3).do(history.TakenBack, tail))))
		}},
		{name: "its node has not restarted", breaks: "Invariants", says: "Undone", play: func(s *story) { move(visit(takenBack(s))) }},
		{name: "a visit came before the restart", breaks: "Invariants", says: "Undone", play: func(s *story) {
			move(visit(restart(visit(takenBack(s)))))
		}},
		{name: "the group is chosen anew", breaks: "Invariants", says: "Undone", play: func(s *story) {
			restart(takenBack(s)).do(history.Local, tail).active(tail, 1, node.CauseOutside).wait(ms).active(tail, 3, node.CauseOutside)
			move(s.wait(2*second).do(history.Remote, tail))
		}},
	}
	for i := range tales {
		tales[i].edit = withModes
	}
	tell(t, tales)
}
