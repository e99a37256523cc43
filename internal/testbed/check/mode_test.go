package check_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

var boundary = node.Site(1)

// withModes adds fast trip, in which the tail stops tripping and then the head speeds up, and an island
// in which only the tail does so.
func withModes(p *plan.Plan) {
	heartbeats(p)
	z := p.Zones[0]
	p.Sites = append(p.Sites, plan.Site{Index: 1, Name: "boundary", Transfer: true, Island: true, Control: plan.Switched, Bands: []uint16{1000}, Zones: []int{0}})
	z.Sites = p.Sites
	z.Relays[0].Others, z.Relays[1].Others = []protection.Settings{definite(100, 0.05)}, []protection.Settings{{}}
	z.Modes = []plan.Mode{
		{Name: plan.FastTrip, Kind: plan.Ordered, Moves: []plan.Move{{Relay: 1, To: 3}, {Relay: 0, To: 3, After: []int{0}}}},
		{Name: "boundary", Kind: plan.Island, Switch: 1, Isolated: true, Moves: []plan.Move{{Relay: 1, To: 3}}},
	}
}

// order asks for fast trip, and ends the leases.
func (s *story) order() *story {
	return s.add(history.Record{Kind: history.Ordered, Text: plan.FastTrip}).fallBack(head).fallBack(tail).wait(ms)
}

// reorder asks for normal, so that the next move is not also one that nobody asked for.
func (s *story) reorder() *story {
	return s.add(history.Record{Kind: history.Ordered, Text: plan.Normal})
}

func (s *story) fastTrip() *story {
	return s.order().commit(3, 3).grant(tail, 3).wait(ms).grant(head, 3).wait(ms)
}

func (s *story) stand(position plan.Position, byHand bool) *story {
	return s.add(history.Record{Kind: history.Moved, Node: boundary, Position: position, ByHand: byHand}).wait(ms)
}

func (s *story) askIsland() *story {
	return s.add(history.Record{Kind: history.Change, Node: boundary, Status: plan.Status{Connected: true, Output: 1000}})
}

// A zone's relays must always be at a point that one mode's order of moves can reach, and none may have moved beside a lease.
// No switch may be closed where they do not cover it. A relay without power counts at the default on which it will come back.
func TestAZoneStandsOnlyWhereThePlanHasProven(t *testing.T) {
	isolated := func(s *story) *story {
		return s.askIsland().fallBack(head).fallBack(tail).stand(plan.Open, false).commit(2, 3)
	}
	byHand := func(s *story) *story {
		return s.fallBack(head).do(history.Local, tail).active(tail, 3, node.CauseOutside).wait(second).do(history.Remote, tail).wait(second)
	}
	tales := []tale{
		{name: "in order", play: func(s *story) { s.fastTrip() }},
		{name: "out of order", breaks: "P1", says: "Unproven: head [r0.0] had made its move", play: func(s *story) {
			s.order().commit(3, 3).grant(head, 3).wait(ms).grant(tail, 3)
		}},
		{name: "back out of order", breaks: "P1", says: "tail [r0.1] had gone back from group 3, and head [r0.0] not from 3", play: func(s *story) {
			s.fastTrip().add(history.Record{Kind: history.Ordered, Text: plan.Normal}).commit(2, 2).grant(tail, 2)
		}},
		{name: "beside a lease", breaks: "P1", says: "head [r0.0] was still leased", play: func(s *story) {
			s.add(history.Record{Kind: history.Ordered, Text: plan.FastTrip}).commit(3, 3).grant(tail, 3)
		}},
		{name: "a relay without power keeps its place", breaks: "P1", says: "Unproven", play: func(s *story) {
			s.fastTrip().do(history.PowerOff, head).commit(2, 2).grant(tail, 2)
		}},
		{name: "back with no certificate", breaks: "P3", says: "names group 3", play: func(s *story) { s.fastTrip().grant(head, 2) }},
		{name: "a mode needs no coordinator", play: func(s *story) { s.fastTrip().cut(agents...).wait(20 * second) }},
		{name: "an order is dropped", breaks: "Convergence", says: "right one (now 3)", play: func(s *story) { s.cut(agents[2]).wait(ms).heal().order().wait(12 * second) }},
		{name: "the head clears for a tail that does not trip", play: func(s *story) { s.fastTrip().fault(head, 50*ms) }},

		{name: "a person's default is written over", breaks: "Invariants", says: "Undone", play: func(s *story) { byHand(s).grant(tail, 2) }},
		{name: "they chose what the zone was about to grant", breaks: "Invariants", says: "Undone", play: func(s *story) {
			s.order().commit(3, 3).add(history.Record{Kind: history.Adopted, Node: tail, Epoch: s.epoch})
			s.do(history.Local, tail).active(tail, 3, node.CauseOutside).wait(second).do(history.Remote, tail).wait(second)
			s.reorder().commit(2, 2).grant(tail, 2)
		}},
		{name: "an operator has released it", play: func(s *story) { byHand(s).do(history.Released, tail).grant(tail, 2) }},
		{name: "the next person has been since", breaks: "Invariants", says: "Undone", play: func(s *story) {
			byHand(s).do(history.Released, tail).wait(second).do(history.Local, tail).wait(second).do(history.Remote, tail).grant(tail, 2)
		}},

		{name: "a black start", play: func(s *story) { isolated(s).grant(tail, 3).stand(plan.Away, false) }},
		{name: "it comes early", breaks: "P1", says: "closed away before tail", play: func(s *story) {
			isolated(s).stand(plan.Away, false).grant(tail, 3)
		}},
		{name: "an island forms by itself", play: func(s *story) { s.askIsland().stand(plan.Away, true).wait(100 * ms) }},
		{name: "but once it is covered it must stay so", breaks: "P1", says: "Uncovered", play: func(s *story) {
			s.askIsland().stand(plan.Away, true).fallBack(head).commit(2, 3).grant(tail, 3).wait(2*second).reorder().commit(2, 2).grant(tail, 2)
		}},
	}
	for i := range tales {
		tales[i].edit = withModes
	}
	tell(t, tales)
}

func TestAnIslandThatReturnsByItselfIsExposedOnlyUntilItsRelaysAreBack(t *testing.T) {
	away := func(s *story) *story {
		return s.askIsland().fallBack(head).fallBack(tail).stand(plan.Open, false).commit(2, 3).grant(tail, 3).stand(plan.Away, false)
	}
	tales := []tale{
		{name: "its node closes it", breaks: "P1", says: "closed at home", play: func(s *story) { away(s).stand(plan.Home, false) }},
		{name: "it returns by itself", play: func(s *story) { away(s).stand(plan.Home, true) }},
		{name: "its relays move again", breaks: "P1", says: "closed at home", play: func(s *story) {
			away(s).add(history.Record{Kind: history.Change, Node: boundary}).stand(plan.Home, true).commit(2, 2).grant(tail, 2).cut(agents[2]).wait(ms).heal().wait(2*second).reorder().commit(2, 3).grant(tail, 3).wait(ms)
		}},
	}
	for i := range tales {
		tales[i].edit = func(p *plan.Plan) {
			withModes(p)
			p.Zones[0].Modes = p.Zones[0].Modes[1:] // fast trip begins with the same move
		}
	}
	tell(t, tales)
}

func TestChangesAndFaultsAreSummedUpByMode(t *testing.T) {
	r := begin(t, withModes).fault(tail, 100*ms).fastTrip().wait(second).
		strike(150, 150).do(history.Pickup, head).wait(50*ms).do(history.Trip, head).clear().end()
	require.NoError(t, r.Broken())
	require.Equal(t, report.Switches{Count: 1, RelaysP50: 2, RelaysMax: 2, WavesMax: 2, LeaseWaves: 2}, r.Switches.ByCause["order"])

	normal, fast := r.ByMode[plan.Normal], r.ByMode[plan.FastTrip]
	require.InDelta(t, 0.16, normal.ClearingS.System, 1e-9)
	require.InDelta(t, 0.66, normal.ClearingS.NormalOnly, 1e-9)
	require.InDelta(t, 0.11, fast.LongestS, 1e-9)
	require.Equal(t, report.Compared[int]{Fixed: 1, Selective: 1, NormalOnly: 1}, fast.Missed)
}

func TestAnUnprovenStateIsTriedOnTheRunsFaults(t *testing.T) {
	r := begin(t, withModes).fault(tail, 100*ms).order().commit(3, 3).grant(head, 3).wait(ms).end()
	require.InDelta(t, 0.05-0.6, r.Faults.Undercuts[0].MarginS, 1e-9)
}

// `Overstayed` (search): a timer runs past the newest leader's latest deadline. `Unforeseen`: a relay is leased a group that
// this leader has ruled out.
func TestALeadersBoundsMustHoldTheTruth(t *testing.T) {
	believe := func(low, high plan.Group, earliest, latest int) func(*story) {
		return func(s *story) {
			at := s.now
			s.add(history.Record{Kind: history.Leased, Node: tail, Until: at + 4*second})
			for range 2 {
				s.add(history.Record{Kind: history.Lower, Node: tail, Term: 1, Group: low, Until: at + 4*second + ms*time.Duration(earliest)})
				s.add(history.Record{Kind: history.Upper, Node: tail, Term: 1, Group: high, Until: at + 4*second + ms*time.Duration(latest)}).wait(51 * ms)
			}
		}
	}
	tell(t, []tale{
		{name: "they do", edit: heartbeats, play: believe(1, 1, 0, 0)},
		{name: "the earliest is late", edit: heartbeats, breaks: "Invariants", says: "Early", play: believe(1, 1, 1, 1)},
		{name: "the latest is early", edit: heartbeats, breaks: "Invariants", says: "Overstayed", play: believe(1, 1, -1, -1)},
		{name: "a site is underrated", edit: heartbeats, breaks: "Invariants", says: "at level 0 while it could give level 1", play: func(s *story) {
			s.add(history.Record{Kind: history.Counted, Node: farm, Term: 1})
		}},
		{name: "the term of a save is not stored", edit: heartbeats, breaks: "Invariants", says: "left term 0 on its disk", play: func(s *story) {
			s.add(history.Record{Kind: history.Witnessed, Node: farm, Epoch: 1})
		}},
		{name: "an answer is older than its grant", edit: heartbeats, breaks: "Invariants", says: "Stale", play: func(s *story) {
			s.wait(ms).add(history.Record{Kind: history.Believed, Node: tail, Term: 1, Group: 2, Until: s.now})
		}},
		{name: "the group is ruled out", edit: heartbeats, breaks: "Invariants", says: "Unforeseen", play: believe(2, 2, 0, 0)},
	})
}

// An inverter is judged while its node is dead too. The 15 s start again when its owner hands it back, or when the node starts
// with the inverter off or with none. If its link comes back during an outage of the agents, they count from the start of that,
// or from its node's death or cut if that came first.
func TestAnInverterOutlivesItsNode(t *testing.T) {
	tell(t, []tale{
		{name: "it lifts its limit under fast relays", edit: heartbeats, breaks: "P1", says: "not valid", play: func(s *story) {
			s.do(history.Down, farm).emit(farm, node.Limited{Level: 2})
		}},
		{name: "its owner does", edit: heartbeats, play: func(s *story) { s.do(history.Local, farm).emit(farm, node.Limited{Level: 2}) }},
		{name: "it stays held", edit: heartbeats, breaks: "P6", says: "still held", play: func(s *story) {
			s.do(history.Down, farm).add(history.Record{Kind: history.Change, Node: farm, Status: high}).wait(16 * second)
		}},
		{name: "its link returns after the agents have gone", edit: heartbeats, play: func(s *story) { relinked(s).wait(14 * second) }},
		{name: "and it stays held", edit: heartbeats, breaks: "P6", says: "still held", play: func(s *story) { relinked(s).wait(16 * second) }},
		{name: "its node had died before", edit: heartbeats, breaks: "P6", says: "still held", play: func(s *story) {
			relinked(s.do(history.Down, farm)).wait(14 * second)
		}},
		{name: "or been cut off", edit: heartbeats, breaks: "P6", says: "still held", play: func(s *story) { relinked(s.oneWay(3, "", farm)).wait(14 * second) }},
		{name: "bad writes are no excuse", edit: heartbeats, breaks: "P6", says: "still held", play: func(s *story) {
			s.fail("bad_writes", farm).do(history.Down, farm).add(history.Record{Kind: history.Change, Node: farm, Status: high}).wait(16 * second)
		}},
	})
}

// sharedSwitch gives the island's switch a second zone, as a tie has.
func sharedSwitch(p *plan.Plan) {
	withModes(p)
	p.Sites[1].Zones = []int{0, 1}
	p.Zones = append(p.Zones, &plan.Zone{Index: 1, Name: "south", Agents: 3, Sites: p.Sites[1:], Relays: []plan.Relay{
		{Name: "far", Ladder: p.Zones[0].Relays[1].Ladder[1:], Valid: []plan.Conditions{nil}},
	}})
}

func TestAZoneMayWaitForAnotherOnlyOverASwitchThatIsAskedFor(t *testing.T) {
	stuck := func(ask func(*story) *story) string {
		s := ask(begin(t, sharedSwitch).cut(node.Relay(1, 0))).fallBack(head)
		return fmt.Sprint(s.wait(12 * second).end().Convergence.Examples)
	}
	require.NotContains(t, stuck((*story).askIsland), "the right one")
	require.Contains(t, stuck(func(s *story) *story { return s }), "the right one")
}

func TestEachRequestOfASwitchIsTimedFromItsOwnStart(t *testing.T) {
	waiting := func(again time.Duration) string {
		s := begin(t, withModes).askIsland().stand(plan.Open, false).wait(7 * second)
		s.add(history.Record{Kind: history.Change, Node: boundary}).wait(second).askIsland()
		return fmt.Sprint(s.wait(again).end().Convergence.Examples)
	}
	require.NotContains(t, waiting(9*second), "has been held")
	require.NotContains(t, waiting(9*second), "the right one")
	require.Contains(t, waiting(11*second), "the right one")
	require.Contains(t, waiting(11*second), "has been held to level 0 since 8.001 s")
}

// A sample is excused from the 500 ms by a pickup in the relay, or in one that the proven order puts before it. It is also
// excused by a fault while a switch that goes before it waits, since the test bed moves none then, and by an open tie
// that blocks a withdrawn island. So is a move that a switch's declined or unfinished request has changed, or that a failed node or
// device has held up.
func TestOnlyAPickupAheadInTheOrderExcusesALateChangeOfMode(t *testing.T) {
	// The tail moves first on the way there, and last on the way back.
	late := func(pickedUp node.ID, mode string, first, second node.ID, to plan.Group) func(*story) {
		return func(s *story) {
			if s.rise(ms); mode == plan.Normal {
				s.fastTrip()
			}
			s.add(history.Record{Kind: history.Ordered, Text: mode}).commit(to, to).strike(900, 900).do(history.Pickup, pickedUp).wait(50 * ms).clear()
			s.wait(500*ms).grant(first, to).grant(second, to)
		}
	}
	faultedRequest := func(s *story) *story {
		s.rise(ms).askIsland().emit(boundary, node.Reported{Boot: 1, Seq: 1, Status: plan.Status{Connected: true, Output: 1000}})
		return s.strike(900, 900).wait(50 * ms).clear().wait(500 * ms)
	}
	tell(t, []tale{
		{name: "ahead", edit: withModes, play: late(tail, plan.FastTrip, tail, head, 3)},
		{name: "behind", edit: withModes, breaks: "P4", says: "1 of 3", play: late(head, plan.FastTrip, tail, head, 3)},
		{name: "ahead on the way back", edit: withModes, play: late(head, plan.Normal, head, tail, 2)},
		{name: "behind on the way back", edit: withModes, breaks: "P4", says: "1 of 5", play: late(tail, plan.Normal, head, tail, 2)},
		{name: "a lease must end first", edit: withModes, play: func(s *story) {
			s.add(history.Record{Kind: history.Ordered, Text: plan.FastTrip}).strike(900, 900).do(history.Pickup, head).wait(50 * ms).clear()
			s.wait(500*ms).fallBack(head).fallBack(tail).commit(3, 3).grant(tail, 3).grant(head, 3)
		}},
		{name: "a fault keeps the switch from opening", edit: withModes, unlearned: true, play: func(s *story) {
			faultedRequest(s).stand(plan.Open, false).commit(2, 3).grant(tail, 3)
		}},
		{name: "the switch was to move last", breaks: "P4", says: "1 of 3", unlearned: true, edit: func(p *plan.Plan) {
			withModes(p)
			p.Zones[0].Modes[1].Isolated = false
		}, play: func(s *story) { faultedRequest(s).commit(2, 3).grant(tail, 3) }},
		{name: "a fault once the switch has closed", edit: withModes, breaks: "P4", says: "1 of 3", unlearned: true, play: func(s *story) {
			s.rise(ms).askIsland().emit(boundary, node.Reported{Boot: 1, Seq: 1, Status: plan.Status{Connected: true, Output: 1000}})
			s.stand(plan.Away, true).commit(2, 3).strike(900, 900).wait(50*ms).clear().wait(500*ms).grant(tail, 3)
		}},
	})
}

// relinked drops the inverter's link, loses the agents 3 s later, and has the link return at once.
func relinked(s *story) *story {
	s.fail("drop_connection", farm).add(history.Record{Kind: history.Change, Node: farm, Status: high}).wait(3 * second)
	return s.cut(agents...).fallBack(head).fallBack(tail).wait(ms).add(history.Record{Kind: history.Heal, ID: 2})
}
