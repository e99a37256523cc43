package switching_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
)

const sideStep, islanded = 3, 4

// onAnIslandsOrder is a zone in fast trip, whose relays people have left on some groups. The last relay's fast group
// is only a one-shot copy of normal's, and the island has it too. The middle one has a side step.
func onAnIslandsOrder(groups ...plan.Group) switching.Standing {
	zone := series()
	last := &zone.Relays[2]
	last.Others[0].Phase = protection.Element{PickupA: 100}
	last.Ladder[0] = protection.Settings{Phase: last.Others[0].Phase, Reclosing: &protection.Reclosing{OpenS: []float64{1}}}
	zone.Modes[0] = plan.Mode{
		Name: plan.FastTrip, SideSteps: []plan.SideStep{{Relay: 1, To: sideStep}},
		Moves: []plan.Move{{Relay: 2, To: 2}, {Relay: 1, To: 2, After: []int{0}}, {To: 2, After: []int{1}}},
	}
	zone.Modes[1].Moves = append(zone.Modes[1].Moves, plan.Move{Relay: 2, To: 2})
	return leftOn(zone, groups...)
}

// If the zone is bound for fast trip, each relay then takes the one-shot copy of its default, where the plan has one.
func TestARelayPassesThroughNormalToFastTripWithoutReclosing(t *testing.T) {
	s := onAnIslandsOrder(islanded, islanded, 1)
	require.Equal(t, goes(sideStep), s.Turn(1))

	s.Relays[1] = switching.Stand{May: []plan.Group{sideStep}}
	require.Equal(t, switching.Turn{WaitsFor: 0, Draws: true}, s.Turn(1), "it stays there, though it is the zone's again")
	require.Equal(t, goes(1), s.Turn(0), "it has no such copy")

	s = onAnIslandsOrder(islanded, islanded, 1)
	s.Open, s.Direction = true, switching.Back
	require.Equal(t, goes(1), s.Turn(1), "the zone is leaving fast trip")
}

func TestARelayOnAOneShotCopyThatModesShareIsNotDrawnOffIt(t *testing.T) {
	s := onAnIslandsOrder(islanded, 1, 2)
	require.Equal(t, goes(2), s.Turn(2))
	require.Equal(t, switching.Turn{WaitsFor: 0, Draws: true}, s.Turn(1))

	s.Others[0].Moves[2].After = []int{0}
	require.Equal(t, goes(1), s.Turn(2), "the head could not go back before it")
}
