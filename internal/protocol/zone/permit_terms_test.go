package zone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestATieFromFastTripNeedsTheRelaysOfThatTooToBeHeard(t *testing.T) {
	movesOnlyForFastTrip := func(z *plan.Zone) {
		z.Relays = append(z.Relays, z.Relays[0])
		z.Modes[fastTrip-1].Moves = []plan.Move{{To: 3}, {Relay: 1, To: 3}}
	}
	l := electedOn(node.Modes{Ordered: fastTrip, In: onwardTie, Serves: boundary, Away: true}, asking, suppliesOnAFireDay, movesOnlyForFastTrip)
	s := &l.switches.all[0]
	for _, heard := range []bool{false, true} {
		l.leases.relays[1].Answered = heard
		require.Equal(t, heard, l.switches.permits(long, s).Away)
		require.Equal(t, heard, l.switches.ways.wayIsClear(long, s), "or its load would be cut off for nothing")
	}
}

func TestAClosedSwitchGetsNoPermitWithoutARelayThatItsModeNeeds(t *testing.T) {
	logged := permitted
	logged.Out = node.Relay(0, 0)
	for spared, spares := range map[bool][]int{true: {0}, false: nil} {
		l := electedOn(logged, closed, func(z *plan.Zone) { z.Modes[island-1].Spares = spares })
		require.Equal(t, spared, l.switches.permits(long, &l.switches.all[0]).Away)
	}
}
