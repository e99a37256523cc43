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
	l := withSwitches(node.Modes{In: supplying, Serves: tie, Away: true}, switches{tieAt: closed})
	require.True(t, l.permits(long, &l.sites[tieAt]).Away)
	l.holds = zoneHold
	require.False(t, l.permits(long, &l.sites[tieAt]).Away)
}

func TestALeaderFindsTheLogsSwitchesByName(t *testing.T) {
	l := withSwitches(node.Modes{}, nil)
	for i, name := range []string{"a", "b", "c", "d", "e"} {
		l.sites[i].plan.Name = name
	}
	l.saved.Modes = node.Modes{Serves: tie, Away: true}
	l.saved.Switches = []ledger.Switch{{Name: "c", Position: plan.Away, Course: node.Course{State: node.InForce}, Served: true}}
	l.meetModes(0)
	require.Equal(t, node.Site(coveredAt), l.modes.Serves)
	require.Equal(t, l.saved.Switches, l.switches())
}

func TestAnOlderLogsSwitchIsServedUntilItAnswers(t *testing.T) {
	for connected, want := range map[bool]bool{true: true, false: false} {
		l := withSwitches(permitted, nil)
		l.sites[islandAt].saved.Status.Connected = connected
		l.meetModes(0)
		require.Equal(t, want, l.serving())
		require.Equal(t, permitted, l.next(long))
	}
}

func TestOnlyAConfirmedLeaderTellsANodeWhatTheLogHas(t *testing.T) {
	l := withSwitches(entering, switches{islandAt: {Course: node.Course{State: node.Unrecalled}}})
	s := &l.sites[islandAt]
	s.course.State = node.Requested
	require.Equal(t, node.Requested, l.permits(long, s).Logged.State)
	s.Usable.Set = false
	require.Equal(t, node.Unrecalled, l.permits(long, s).Logged.State)
}

func TestARollWaitsForANodeThatHasYetToRecallItsState(t *testing.T) {
	for state, want := range map[node.SwitchState]uint64{node.Idle: 7, node.Unrecalled: 0} {
		answered := wire.SwitchReport{Answered: 1}
		l := withSwitches(node.Modes{}, switches{
			tieAt: {Call: 7}, islandAt: {Answered: 1, Course: node.Course{State: state}}, coveredAt: answered, coveredIslandAt: answered, unprovenAt: answered,
		})
		l.callRolls(long)
		require.Zero(t, l.cleared(0, &l.sites[tieAt]), "they have not been asked")
		for i := range l.sites {
			l.sites[i].number(l.permits(long, &l.sites[i]))
		}
		require.Equal(t, want, l.cleared(0, &l.sites[tieAt]))
	}
}

func TestARollWaitsForAMajority(t *testing.T) {
	l := electedOn(node.Modes{}, wire.SwitchReport{})
	s := &l.sites[0]
	s.call, s.calledAt = 7, long
	require.Zero(t, l.cleared(0, s))
	s.Usable.Arrived = long
	require.EqualValues(t, 7, l.cleared(0, s))
}

func TestOnlyASwitchWhoseSectionIsInTheZoneLeadsAnother(t *testing.T) {
	for supplied, want := range map[bool]wire.Lead{false: wire.StillOpen, true: 0} {
		l := withSwitches(node.Modes{}, switches{coveredAt: {Position: plan.Open, Supplied: supplied}, islandAt: withdrawn, tieAt: withdrawn})
		for i := range l.sites {
			l.sites[i].left = 1 // all at one instant
		}
		require.Equal(t, want, l.lead(long, &l.sites[islandAt]))
		require.Zero(t, l.lead(long, &l.sites[tieAt]), "the zone only supplies it")
	}
}

func TestANewLogDoesNotTakeASilentRelayToBeInNormal(t *testing.T) {
	for _, answered := range []bool{true, false} {
		l := withSwitches(node.Modes{Unknown: true}, nil)
		for r := range l.relays {
			l.relays[r].Answered = answered || r > 0
		}
		require.Equal(t, !answered, l.bars(&l.sites[coveredAt]))
	}
}
