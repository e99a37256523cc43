package switching_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
)

func TestRelaysThatPeopleHaveTakenBelowAModesBaseGoUpItInTurn(t *testing.T) {
	relay := plan.Relay{Ladder: make([]protection.Settings, 1), Others: make([]protection.Settings, 2)}
	zone := &plan.Zone{Relays: []plan.Relay{relay, relay}, Modes: []plan.Mode{
		{Name: plan.FastTrip, Moves: []plan.Move{{Relay: awaited, To: onFast}, {Relay: waiter, To: onFast, After: []int{0}}}},
		{From: plan.FastTrip, Moves: []plan.Move{{Relay: waiter, To: 3}}},
	}}
	theirs := switching.Stand{May: []plan.Group{onNormal}, Theirs: true}
	s := switching.Standing{
		Zone: zone, Mode: &zone.Modes[1], Others: []*plan.Mode{&zone.Modes[0]}, Open: true, Direction: switching.Back, Relays: []switching.Stand{theirs, theirs},
	}
	require.Equal(t, switching.Turn{WaitsFor: awaited}, s.Turn(waiter))
	require.Equal(t, onFast, s.Turn(awaited).Group)
}
