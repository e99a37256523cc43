package check_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// tell sends an order about a crew's hold on the feeder.
func (s *story) tell(kind history.Kind, id int, by string) *story {
	return s.add(history.Record{Kind: kind, ID: id, Text: by})
}

func (s *story) answer(id int) *story { return s.add(history.Record{Kind: history.Answered, ID: id}) }

func (s *story) logHeld(held bool, groups ...plan.Group) *story {
	e := s.next(groups...)
	e.ZoneHeld = held
	return s.certify(e).wait(ms)
}

// `Unheld`: the log lacks a hold that was answered. `Repeated`: it places or lifts one with no open order left to do so.
func TestAnOrderAboutAHoldActsOnce(t *testing.T) {
	held := func(s *story) *story { return s.tell(history.Hold, 1, "ann").logHeld(true, 2, 2).answer(1) }
	crossed := func(s *story) *story {
		return held(s).tell(history.Lift, 2, "ann").logHeld(false, 2, 2).tell(history.Hold, 3, "ann").logHeld(true, 2, 2).answer(3)
	}
	tell(t, []tale{
		{name: "a release is answered late", play: func(s *story) { crossed(s).answer(2) }},
		{name: "its repeat lifts the next hold", breaks: "Invariants", says: "Repeated: a hold on the feeder was lifted", play: func(s *story) {
			crossed(s).logHeld(false, 2, 2)
		}},
		{name: "a hold comes back", breaks: "Invariants", says: "Repeated: a hold on the feeder was placed", play: func(s *story) {
			held(s).tell(history.Lift, 2, "ann").logHeld(false, 2, 2).answer(2).logHeld(true, 2, 2)
		}},
		{name: "another crew's release lifts it", breaks: "Invariants", says: "Unheld", play: func(s *story) {
			held(s).tell(history.Lift, 2, "bob").logHeld(false, 2, 2)
		}},
		{name: "it is answered and never logged", breaks: "Invariants", says: "Unheld", play: func(s *story) { s.tell(history.Hold, 1, "ann").answer(1) }},
		{name: "it goes with its log", edit: heartbeats, play: func(s *story) { held(s).loseEveryDisk().do(history.Begun).logHeld(false, 2, 2) }},
		{name: "it ends the leases", play: func(s *story) { held(s).grant(head, 2).grant(tail, 2).wait(12 * second) }},
		{name: "it does not", breaks: "Invariants", says: "head [r0.0] was still leased", play: func(s *story) { held(s).wait(7 * second) }},
	})
}

// `Held`: between a hold's answer and its release, a switch that needs a mode closes on a permit, or a lease outlasts 5 s in a
// healthy zone.
func TestNoSwitchClosesUnderAHold(t *testing.T) {
	ready := func(s *story) *story {
		s.askIsland().fallBack(head).fallBack(tail).stand(plan.Open, false).commit(2, 3).grant(tail, 3)
		return s.tell(history.Hold, 1, "ann").logHeld(true, 2, 3)
	}
	attended := func(s *story) *story { s.header.Attended = []node.ID{boundary}; return s }
	givenAsClosed := func(s *story) *story {
		return s.add(history.Record{Kind: history.Answered, ID: 1, Position: plan.Away})
	}
	tales := []tale{
		{name: "before its answer", play: func(s *story) { ready(s).stand(plan.Away, false).answer(1) }},
		{name: "after it", breaks: "Invariants", says: "Held: boundary [s1] closed", play: func(s *story) { ready(s).answer(1).stand(plan.Away, false) }},
		{name: "once it is being lifted", play: func(s *story) { ready(s).answer(1).tell(history.Lift, 2, "ann").stand(plan.Away, false) }},
		{name: "an island forms by itself", play: func(s *story) { ready(s).answer(1).stand(plan.Away, true) }},
		{name: "the answer gave it as closed, and its operator closes it", play: func(s *story) {
			givenAsClosed(ready(attended(s))).stand(plan.Away, false)
		}},
		{name: "it has no operator", breaks: "Invariants", says: "Held", play: func(s *story) { givenAsClosed(ready(s)).stand(plan.Away, false) }},
		{name: "it had closed, and closes again", breaks: "Invariants", says: "Held", play: func(s *story) {
			givenAsClosed(ready(s).stand(plan.Away, false)).stand(plan.Open, false).stand(plan.Away, false)
		}},
		{name: "its operator closes it again, after telling its node of opening it", breaks: "Invariants", says: "closed 4ms after", play: func(s *story) {
			s.header.Attended = []node.ID{boundary}
			ready(s).add(history.Record{Kind: history.Answered, ID: 1, Position: plan.Away})
			s.stand(plan.Away, false).stand(plan.Open, false).stand(plan.Away, false).stand(plan.Open, false)
			s.emit(boundary, node.Reported{Boot: 1, Seq: 1}).stand(plan.Away, false)
		}},
	}
	tellWithModes(t, tales)
}

func tellWithModes(t *testing.T, tales []tale) {
	for i := range tales {
		tales[i].edit = withModes
	}
	tell(t, tales)
}

// `Unasked`: a zone at rest leaves its mode, as after a lost log, though no order, switch or person has asked it to.
func TestAZoneChangesModeWhenItMustAndOnlyThen(t *testing.T) {
	// A failure a moment before keeps P4's 500 ms out of it.
	formed := func(s *story) *story { return s.cut(agents[2]).wait(ms).heal().askIsland().stand(plan.Away, true) }
	rested := func(s *story) *story { return s.fastTrip().wait(3 * second).do(history.Load) }
	tellWithModes(t, []tale{
		{name: "an island is followed", play: func(s *story) { formed(s).fallBack(head).commit(2, 3).grant(tail, 3).wait(4 * second) }},
		{name: "it is not", breaks: "Invariants", says: "Unfollowed", play: func(s *story) { formed(s).wait(4 * second) }},
		{name: "a follower's disk is slow", breaks: "Invariants", says: "Unfollowed", play: func(s *story) { formed(s).fail("slow_disk", agents[1]).wait(4 * second) }},
		{name: "the leader's is", play: func(s *story) { formed(s).fail("slow_disk", agents[0]).wait(4 * second) }},
		{name: "most are", play: func(s *story) { formed(s).fail("slow_disk", agents[1], agents[2]).wait(4 * second) }},
		{name: "a relay is out of reach", play: func(s *story) { formed(s).fallBack(head).fallBack(tail).cut(tail).wait(4 * second) }},
		{name: "a new log leaves fast trip", breaks: "Invariants", says: "Unasked: head [r0.0] was moved to group 2, out of fast-trip", play: func(s *story) {
			rested(s).loseEveryDisk().do(history.Begun).commit(2, 2).grant(head, 2)
		}},
		{name: "an operator has asked it to", play: func(s *story) {
			rested(s).add(history.Record{Kind: history.Ordered, Text: plan.Normal}).commit(2, 2).grant(head, 2).grant(tail, 2)
		}},
	})
}

// `Misplaced`: a relay that is taken back is put where no mode's order has a place for it. Or a healthy zone moves any relay
// from a proven state, people's choices included, to one that is not.
func TestReleasedRelaysTakeTheirTurns(t *testing.T) {
	released := func(s *story) *story {
		s.fastTrip().do(history.Local, head, tail).active(head, 2, node.CauseOutside).active(tail, 2, node.CauseOutside)
		return s.wait(second).do(history.Remote, head, tail).wait(second).do(history.Released, head, tail)
	}
	tellWithModes(t, []tale{
		{name: "in order", play: func(s *story) { released(s).grant(tail, 3).wait(ms).grant(head, 3) }},
		{name: "the backup first", breaks: "Invariants", says: "Misplaced: head [r0.0] was moved to group 3 before its turn", play: func(s *story) {
			released(s).grant(head, 3).wait(ms).grant(tail, 3)
		}},
		{name: "the backup first, since the primary is out of reach", breaks: "Invariants", says: "before its turn", play: func(s *story) {
			released(s).cut(tail).wait(ms).grant(head, 3)
		}},
	})
}

func TestAnIslandWaitsOnlyForATieThatAnOperatorWorks(t *testing.T) {
	other := node.Site(2)
	unfollowed := func(leave bool, attended ...node.ID) error {
		s := begin(t, withModes, func(p *plan.Plan) {
			p.Sites = append(p.Sites, plan.Site{Index: 2, Name: "tie", Transfer: true, Control: plan.Switched, Bands: []uint16{1000}, Zones: []int{0}})
			p.Zones[0].Sites = p.Sites
		})
		s.header.Attended = attended
		s.cut(agents[2]).wait(ms).heal().add(history.Record{Kind: history.Change, Node: other, Status: high})
		e := s.next(2, 2)
		e.Modes = node.Modes{Serves: other, Away: leave}
		s.certify(e)
		return s.askIsland().stand(plan.Away, true).wait(4 * second).end().Broken()
	}
	require.NoError(t, unfollowed(true, other))
	require.ErrorContains(t, unfollowed(true), "Unfollowed")
	require.ErrorContains(t, unfollowed(false, other), "Unfollowed", "it has only asked")
}

func TestAHoldOnARelayKeepsUpOnlyThatAndItsBackups(t *testing.T) {
	stuck := func(held node.ID, tailTo plan.Group) string {
		s := begin(t, heartbeats).rise(ms).add(history.Record{Kind: history.Hold, ID: 1, Node: held}).change(low)
		e := s.next(2, tailTo)
		e.Held = []node.ID{held}
		s.certify(e).saved().emit(farm, node.Limited{Level: 1}).grant(tail, tailTo).grant(head, 2)
		return fmt.Sprint(s.wait(12 * second).end().Convergence.Examples)
	}
	require.NotContains(t, stuck(tail, 2), "the right one")
	require.NotContains(t, stuck(head, 1), "the right one")
	require.Contains(t, stuck(head, 2), "tail [r0.1] is on group 2")
}
