package check_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// heartbeats gives both relays a timeout, and makes the story one of devices apart from their nodes.
func heartbeats(p *plan.Plan) {
	for i, timeout := range []time.Duration{second, 4 * second} {
		r := &p.Zones[0].Relays[i]
		r.Timeout, r.WriteBound, r.Stagger, r.Boot = timeout, 50*ms, second, 5*second
	}
}

func (s *story) active(relay node.ID, group plan.Group, cause node.Cause) *story {
	return s.add(history.Record{Kind: s.switched(), Node: relay, Group: group, Cause: cause})
}

func (s *story) fail(kind string, nodes ...node.ID) *story {
	return s.add(history.Record{Kind: history.Inject, ID: 2, Failure: &history.Failure{Kind: kind, Nodes: nodes}})
}

// byHand has a person put the tail on its default, under a fast head.
func (s *story) byHand() *story { return s.do(history.Local, tail).active(tail, 2, node.CauseOutside) }

func (s *story) loseEveryDisk() *story {
	s.fail("wipe", agents...).add(history.Record{Kind: history.Heal, ID: 2})
	s.term++
	return s
}

// A relay's group is its device's, whatever has become of its node. A relay is **working** unless it has no power or is
// booting.
func TestADeviceIsApartFromItsNode(t *testing.T) {
	forced := func(trips history.Kind, after time.Duration) func(*story) {
		return func(s *story) {
			s.do(history.PowerOff, tail).strike(900, 900).do(history.Pickup, head).wait(420*ms).do(trips, head).wait(after - 420*ms).fallBack(head).clear()
		}
	}
	anew := func(s *story) {
		e := s.next(1, 1)
		e.Changes, e.Whole = nil, true
		s.certify(e)
	}
	tales := []tale{
		{name: "it outlives its node", breaks: "P1", says: "not coordinated", play: func(s *story) { s.do(history.Down, head).fallBack(tail) }},
		{name: "it falls back without it", play: func(s *story) { s.do(history.Down, head).wait(5 * second).fallBack(head) }},
		{name: "it does not", breaks: "P4", says: "after 5.001s", play: func(s *story) { s.do(history.Pause, head).wait(5001 * ms).fallBack(head) }},
		{name: "its node cannot reach it", breaks: "P4", says: "head", play: func(s *story) { s.fail("drop_connection", head).wait(6 * second) }},
		{name: "it has no power", play: func(s *story) { s.do(history.PowerOff, head).fallBack(tail).wait(20 * second) }},
		{name: "its backup covers for it", play: func(s *story) { s.do(history.PowerOff, tail).fault(head, 420*ms) }},
		{name: "it boots under a fast backup", breaks: "P1", says: "not coordinated", play: func(s *story) {
			s.do(history.PowerOff, tail).wait(second).active(tail, 2, node.CauseStart)
		}},
		{name: "a write outlives its node", play: func(s *story) {
			s.fallBack(head).do(history.Start, head).wait(50*ms).active(head, 1, node.CauseGrant)
		}},
		{name: "but not by more than W", breaks: "P3", says: "no certificate", play: func(s *story) {
			s.fallBack(head).do(history.Start, head).wait(51*ms).active(head, 1, node.CauseGrant)
		}},
		{name: "it has operated and is still picked up", play: forced(history.Trip, second)},
		{name: "it is sooner than its stagger", breaks: "P5", says: "while picked up", play: forced(history.Trip, 900*ms)},
		{name: "it has not operated", breaks: "P5", says: "while picked up", play: forced(history.Pickup, second)},

		{name: "a dead watchdog is leased", breaks: "Invariants", says: "known to be dead", play: func(s *story) { s.fail("dead_watchdog", head) }},
		{name: "it dies in service, and is leased again", breaks: "Invariants", says: "known to be dead", play: func(s *story) {
			s.wait(2*second).fail("dead_watchdog", head).cut(head).wait(3*second).grant(head, 2).heal().grant(head, 1)
		}},

		{name: "a person slows a primary", play: func(s *story) { s.byHand().wait(second) }},
		{name: "the zone keeps its leases", breaks: "Invariants", says: "head [r0.0] was still leased", play: func(s *story) { s.byHand().wait(12 * second) }},
		{name: "their choice is undone", breaks: "Invariants", says: "in local control", play: func(s *story) { s.byHand().grant(tail, 1) }},
		{name: "they hand it back, and its backup's lease ends", play: func(s *story) {
			s.byHand().do(history.Remote, tail).wait(2 * second).fallBack(head)
		}},
		{name: "that lease does not end", breaks: "P1", says: "not coordinated", play: func(s *story) {
			s.byHand().do(history.Remote, tail).wait(6 * second).do(history.Load).wait(ms)
		}},
		{name: "a slow pulse from before them lengthens it by W", play: func(s *story) {
			s.fail("bad_writes", tail).byHand().do(history.Remote, tail).wait(5150 * ms).do(history.Load).wait(ms).fallBack(head)
		}},
		{name: "and by no more", breaks: "P1", says: "not coordinated", play: func(s *story) {
			s.fail("bad_writes", tail).byHand().do(history.Remote, tail).wait(5160 * ms).do(history.Load).wait(ms).fallBack(head)
		}},
		{name: "a sound one does not", breaks: "P1", says: "not coordinated", play: func(s *story) {
			s.byHand().do(history.Remote, tail).wait(5150 * ms).do(history.Load).wait(ms).fallBack(head)
		}},
		{name: "once it suits its backup, it counts again", breaks: "P1", says: "not coordinated", play: func(s *story) {
			s.byHand().do(history.Remote, tail).fallBack(head).wait(second).grant(head, 1)
		}},

		{name: "an empty zone starts by itself", breaks: "P2", says: "nobody had begun", play: func(s *story) { anew(s.loseEveryDisk()) }},
		{name: "it is begun", play: func(s *story) { anew(s.loseEveryDisk().do(history.Begun)) }},
		{name: "it uses an epoch again", breaks: "P3", says: "two contents", play: func(s *story) {
			s.loseEveryDisk().do(history.Begun).epoch = 0
			anew(s)
		}},
	}
	for i := range tales {
		tales[i].edit = heartbeats
	}
	tell(t, tales)
}

// No relay may be leased without a pass, or on a watchdog that is known to be dead.
func TestALeaseNeedsAPass(t *testing.T) {
	s := begin(t, heartbeats)
	s.records = s.records[1:]
	require.ErrorContains(t, s.end().Broken(), "head [r0.0] was leased with no pass")
}

// From the moment that a person takes a relay, P1, P3, P4 and P6 leave out it and its pairs.
func TestLocalControlIsExposureOnlyForItsOwnPairs(t *testing.T) {
	faults := begin(t, heartbeats).byHand().wait(second).fault(head, 420*ms).end().Faults
	require.Equal(t, map[report.Cause]int{report.LocalControl: 1}, faults.ExposureByCause)
	require.Nil(t, faults.MinMarginS)

	elsewhere := begin(t, heartbeats, tightHead, neighbour).do(history.Local, node.Relay(1, 0)).fault(tail, 100*ms).end()
	require.ErrorContains(t, elsewhere.Broken(), "trails by 0.290 s")
}

func TestABypassIsNoExposure(t *testing.T) {
	inMidFault := begin(t, heartbeats, tightHead).strike(900, 900).wait(ms).do(history.Bypassed, head).wait(ms).clear().end()
	require.ErrorContains(t, inMidFault.Broken(), "trails by 0.290 s")
	require.Zero(t, inMidFault.Faults.Exposure)

	uncleared := begin(t, heartbeats).do(history.Bypassed, tail).strike(250, 250).wait(3 * second).clear().end()
	require.ErrorContains(t, uncleared.Broken(), "its primary head [r0.0] (group 1, no pickup) misses the limit")
}

func TestALateWriteIsExposureUntilItIsPutRight(t *testing.T) {
	late := func() *story {
		return begin(t, heartbeats).do(history.Overran, tail).active(tail, 2, node.CauseGrant).wait(second)
	}
	exposed := late().fault(head, 420*ms).end()
	require.NoError(t, exposed.Broken())
	require.Equal(t, map[report.Cause]int{report.LateWrite: 1}, exposed.Faults.ExposureByCause)
	require.Nil(t, exposed.Faults.MinMarginS)

	require.ErrorContains(t, late().wait(5*second).do(history.Load).wait(ms).end().Broken(), "not coordinated")
	require.ErrorContains(t, late().fallBack(head).wait(2*second).grant(head, 1).wait(ms).end().Broken(), "not coordinated")
}

func TestAWriteThatItsNodeWaitsForIsNoExposure(t *testing.T) {
	s := begin(t, withModes).fastTrip().wait(second)
	s.add(history.Record{Kind: history.Overran, Node: tail, Until: time.Hour})
	require.ErrorContains(t, s.active(tail, 2, node.CauseGrant).wait(ms).end().Broken(), "was moved to group 2, out of fast-trip")
}

// Its node has selected the default, and finds the relay there after the boot.
func TestALossOfPowerInAHiddenPickupMayCostAPassOnceTheTimerIsOverdue(t *testing.T) {
	excused := func(kind string, left time.Duration) bool {
		s := begin(t, heartbeats).cut(head).fail(kind, head).strike(900, 900).do(history.Pickup, head)
		s.add(history.Record{Kind: history.Leased, Node: head, Until: s.now + left}).wait(100 * ms)
		s.do(history.Dropout, head).do(history.PowerOff, head).clear().wait(second).active(head, 2, node.CauseStart)
		s.add(history.Record{Kind: history.Heal, ID: 2}).heal().wait(11 * second)
		return !strings.Contains(fmt.Sprint(s.end().Broken()), "head [r0.0] is on group 2")
	}
	require.True(t, excused("stuck_pickup", 50*ms))
	require.False(t, excused("stuck_pickup", 150*ms), "its timer had not run out")
	require.False(t, excused("clock", 50*ms), "its node saw the pickup")
}

// Its node takes the fallback for its own work, and so doubts the relay's logic.
func TestAPickupThatBeganHiddenMayCostAPassAfterItsFailureHasEnded(t *testing.T) {
	for kind, excused := range map[string]bool{"stuck_pickup": true, "clock": false} {
		s := begin(t, heartbeats).cut(head).fallBack(head).wait(second).fail(kind, head).strike(900, 900).do(history.Pickup, head).wait(10 * ms)
		s.add(history.Record{Kind: history.Heal, ID: 2}).wait(200*ms).do(history.Idle, head).do(history.Dropout, head).clear().heal().wait(11 * second)
		require.Equal(t, excused, !strings.Contains(fmt.Sprint(s.end().Broken()), "head [r0.0] is on group 2"), kind)
	}
}
