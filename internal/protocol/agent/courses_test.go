package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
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
	s.usable.set = false
	require.Equal(t, node.Unrecalled, l.permits(long, s).Logged.State)
}
