package plan_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func timed(seconds float64, openS ...float64) protection.Settings {
	return protection.Settings{
		Phase: protection.Element{Curve: "ieee-vi", PickupA: 200, TMS: 1, BackstopS: seconds}, Reclosing: &protection.Reclosing{OpenS: openS},
	}
}

// stored is a zone of two reclosers as an earlier release wrote it. Its fast trip moves one to each of the groups.
func stored(groups ...protection.Settings) *plan.Zone {
	z := &plan.Zone{Modes: []plan.Mode{{Name: plan.FastTrip, Kind: plan.Ordered, GivesUp: []string{"reclosing"}}}}
	for _, name := range []string{"CB", "REC"} {
		z.Relays = append(z.Relays, plan.Relay{Name: name, Ladder: []protection.Settings{timed(5, 2, 10)}, WriteBound: time.Millisecond})
	}
	for r, group := range groups {
		z.Relays[r].Others = []protection.Settings{group}
		z.Modes[0].Moves = append(z.Modes[0].Moves, plan.Move{Relay: r, To: 2})
	}
	return z
}

func TestAStoredFastTripIsJudgedByItsSettings(t *testing.T) {
	for name, want := range map[string]struct {
		zone      *plan.Zone
		guard     plan.Guard
		takes     int
		reclosers []int
		cause     string
	}{
		"fast":                 {stored(timed(0.34), timed(0.03)), plan.TripsFast, 1, nil, ""},
		"waits for a fuse":     {stored(timed(4.9), timed(4.5)), plan.StopsReclosing, 1, nil, "not shown to be fast"},
		"leaves a slow relay":  {stored(timed(0.34)), plan.StopsReclosing, 1, []int{1}, "not shown to be fast"},
		"slow, and recloses":   {stored(timed(4.9, 2), timed(4.5, 2)), plan.Unguarded, 0, []int{0, 1}, "not shown to be fast"},
		"moves nothing at all": {stored(), plan.Unguarded, 0, []int{0, 1}, "moves no relay"},
	} {
		z := want.zone
		require.True(t, z.FireRisk(), name)
		require.Equal(t, want.guard, z.Guard(1), name)
		require.Equal(t, plan.Unguarded, z.Guard(0), name)
		require.Equal(t, want.takes, z.ForFastTrip(), name)
		require.Equal(t, want.reclosers, z.Reclosers(1), name)
		_, proven := z.Longest(1)
		require.False(t, proven, name)
		if want.cause == "" {
			require.Nil(t, z.NoFastTrip(), name)
		} else {
			require.Contains(t, z.NoFastTrip().Cause, want.cause, name)
		}
	}
}

func TestAStoredZoneWithNoFastTripHasARemedy(t *testing.T) {
	z := stored()
	z.Relays[1].SwitchTime = time.Second
	require.Contains(t, z.NoFastTrip().Remedy, "give REC accept_blind")

	z.Modes, z.Lacks = nil, []string{"fast-trip: CB would need 3 groups, and has 2"}
	require.Equal(t, &plan.Shortfall{Cause: "CB would need 3 groups, and has 2", Remedy: "make the plan again with this release"}, z.NoFastTrip())

	z.Lacks = nil
	require.False(t, z.FireRisk())
	require.Nil(t, z.NoFastTrip())
}

// REC has no backstop, so its time at pickup says nothing of how long normal takes.
func TestAStoredFastTripThatLeavesItsSlowestRelayAsItWasIsNone(t *testing.T) {
	z := stored(timed(0.98), timed(0.03))
	z.Relays[0].Ladder[0], z.Relays[1].Ladder[0] = timed(0.98), timed(0, 2, 10)
	require.Equal(t, plan.StopsReclosing, z.Guard(1))
	require.Contains(t, z.NoFastTrip().Cause, "not shown to be fast")

	z.Relays[0].Ladder[0] = timed(2)
	require.Equal(t, plan.TripsFast, z.Guard(1))
}

func TestAModeThatTiesWithNormalIsFastOnlyIfBothTripAtOnce(t *testing.T) {
	const keener = true
	require.True(t, plan.IsFast(plan.AtOnceS, plan.AtOnceS, keener))
	require.False(t, plan.IsFast(plan.AtOnceS, plan.AtOnceS, !keener))
	require.False(t, plan.IsFast(0.33, 0.33, keener), "it could have been faster on the stated faults")
	require.False(t, plan.IsFast(plan.AtOnceS, 0.02, keener), "normal is faster on those")
}

func TestAFastTripIsKeptOnlyIfTheOtherModeStopsNoMoreReclosing(t *testing.T) {
	zone := stored(timed(0.34, 5), timed(0.03))
	zone.Relays[0].Others = append(zone.Relays[0].Others, timed(0.03))
	zone.Modes = append(zone.Modes, plan.Mode{Name: plan.HeadAlone, Kind: plan.Ordered, Moves: []plan.Move{{Relay: 1, To: 2}, {To: 3}}})
	require.Equal(t, plan.TripsFast, zone.Guard(1))
	require.False(t, zone.Detours(1, 2))
	require.True(t, zone.Detours(2, 1))
}
