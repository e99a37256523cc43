package zone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestAHoldTakesThePermitOfATieThatHasClosed(t *testing.T) {
	l := withSwitches(node.Modes{In: supplying, Serves: tie, Away: true}, standings{tieAt: closed})
	require.True(t, l.switches.permits(long, &l.switches.all[tieAt]).Away)
	l.desk.holds = zoneHold
	require.False(t, l.switches.permits(long, &l.switches.all[tieAt]).Away)
}

func TestALeaderFindsTheLogsSwitchesByName(t *testing.T) {
	l := withSwitches(node.Modes{}, nil)
	for i, name := range []string{"a", "b", "c", "d", "e"} {
		l.switches.all[i].plan.Name = name
	}
	l.log.saved.Modes = node.Modes{Serves: tie, Away: true}
	l.log.saved.Switches = []ledger.Switch{{Name: "c", Position: plan.Away, Course: node.Course{State: node.InForce}, Served: true}}
	l.modes.meet(0)
	require.Equal(t, node.Site(coveredAt), l.switches.serves)
	require.Equal(t, l.log.saved.Switches, l.switches.logged())
}

func TestAnOlderLogsSwitchIsServedUntilItAnswers(t *testing.T) {
	for connected, want := range map[bool]bool{true: true, false: false} {
		l := withSwitches(permitted, nil)
		l.switches.all[islandAt].saved.Status.Connected, l.switches.all[islandAt].status.Status.Connected = connected, connected
		l.modes.meet(0)
		require.Equal(t, want, l.switches.serving())
		require.Equal(t, permitted, l.next(long))
	}
}

func TestOnlyAConfirmedLeaderTellsANodeWhatTheLogHas(t *testing.T) {
	l := withSwitches(entering, standings{islandAt: {Course: node.Course{State: node.Unrecalled}}})
	s := &l.switches.all[islandAt]
	s.course.State = node.Requested
	require.Equal(t, node.Requested, l.switches.permits(long, s).Logged.State)
	s.Usable.Set = false
	require.Equal(t, node.Unrecalled, l.switches.permits(long, s).Logged.State)
}

func TestARollWaitsForANodeThatHasYetToRecallItsState(t *testing.T) {
	for state, want := range map[node.SwitchState]uint64{node.Idle: 7, node.Unrecalled: 0} {
		answered := wire.SwitchReport{Answered: 1}
		l := withSwitches(node.Modes{}, standings{
			tieAt: {Call: 7}, islandAt: {Answered: 1, Course: node.Course{State: state}}, coveredAt: answered, coveredIslandAt: answered, unprovenAt: answered,
		})
		l.switches.callRolls(long)
		require.Zero(t, l.switches.cleared(0, &l.switches.all[tieAt]), "they have not been asked")
		for i := range l.switches.all {
			l.switches.number(long, &l.switches.all[i], l.switches.permits(long, &l.switches.all[i]))
		}
		require.Equal(t, want, l.switches.cleared(0, &l.switches.all[tieAt]))
	}
}

func TestARollWaitsForAMajority(t *testing.T) {
	l := electedOn(node.Modes{}, wire.SwitchReport{})
	s := &l.switches.all[0]
	s.call, s.calledAt = 7, long
	require.Zero(t, l.switches.cleared(0, s))
	s.Usable.Arrived = long
	require.EqualValues(t, 7, l.switches.cleared(0, s))
}

func TestOnlyASwitchWhoseSectionIsInTheZoneLeadsAnother(t *testing.T) {
	for supplied, want := range map[bool]wire.Lead{false: wire.StillOpen, true: 0} {
		l := withSwitches(node.Modes{}, standings{coveredAt: {Position: plan.Open, Supplied: supplied}, islandAt: withdrawn, tieAt: withdrawn})
		for i := range l.switches.all {
			l.switches.all[i].left = 1 // all at one instant
		}
		require.Equal(t, want, l.switches.lead(long, &l.switches.all[islandAt]))
		require.Zero(t, l.switches.lead(long, &l.switches.all[tieAt]), "the zone only supplies it")
	}
}

func TestANewLogDoesNotTakeASilentRelayToBeInNormal(t *testing.T) {
	for _, answered := range []bool{true, false} {
		l := withSwitches(node.Modes{Unknown: true}, nil)
		for r := range l.leases.relays {
			l.leases.relays[r].Answered = answered || r > 0
		}
		require.Equal(t, !answered, l.switches.bars(&l.switches.all[coveredAt]))
	}
}
