package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// distances are how long the relays take to answer, from a good cellular link to a poor one.
var distances = []time.Duration{40 * tick, 120 * tick, 400 * tick, time.Second}

// distantWorld is a zone whose relays have long taken some time to answer.
func distantWorld(p *plan.Plan, distance time.Duration) *world {
	w := worldOf(p)
	for r := range 3 {
		w.members[node.Relay(0, r)].device.Fail(model.Failures{Distance: distance})
	}
	w.run(10 * time.Second)
	return w
}

func TestASlowRelayIsReadNoMoreOftenThanAQuickOne(t *testing.T) {
	const watched = 20 * time.Second
	commands := func(distance time.Duration) int {
		w := distantWorld(withASideStep(), distance)
		w.play(t, "order fast-trip; run 12s")
		require.Equal(t, []plan.Group{4, 4, 4}, w.groups(), "with answers in %v", distance)
		head := w.members[headRelay]
		head.commands = 0
		w.run(watched)
		return head.commands
	}
	quick := commands(0)
	for _, distance := range distances {
		slow := commands(distance)
		require.LessOrEqual(t, slow, quick+1, "with answers in %v", distance)
		require.Less(t, time.Duration(slow)*distance, watched*2/3, "it has no rest, with answers in %v", distance)
	}
}

func TestASlowRelayThatIsReleasedSoonReturnsToFastTrip(t *testing.T) {
	for _, distance := range distances {
		w := distantWorld(withASideStep(), distance)
		w.play(t, "order fast-trip; run 12s; panel-3 r0.0; run 3s; hand-back r0.0; run 4s; order r0.0")
		w.run(100*tick + 4*distance)
		require.Equal(t, []plan.Group{4, 4, 4}, w.groups(), "with answers in %v", distance)
	}
}

func TestASlowRelayIsSilentOnlyOnceItsNodeIsCutOff(t *testing.T) {
	w := distantWorld(withASideStep(), time.Second)
	w.play(t, "order fast-trip")
	for range 120 {
		w.run(100 * tick)
		require.False(t, w.view(t).Relays[1].Silent)
	}
	w.play(t, "cut r0.1; run 3600ms")
	require.True(t, w.view(t).Relays[1].Silent)
}

// A relay keeps its lease while three readings or two writes fit in its timer T, and in what the lease has left after T and W. A slower one
// stays on its default, and is leased again once it is quick.
func TestASlowRelayKeepsItsLeaseOrStaysOnItsDefault(t *testing.T) {
	for distance, group := range map[time.Duration]plan.Group{40 * tick: 1, 120 * tick: 1, 200 * tick: 3, time.Second: 3} {
		w := distantWorld(chain(3), distance)
		head := w.members[headRelay]
		head.selections = 0
		w.run(20 * time.Second)
		require.Equal(t, group, w.groups()[0], "with answers in %v", distance)
		require.Zero(t, head.selections, "with answers in %v", distance)
		w.play(t, "writes- r0.0 r0.1 r0.2; run 8s")
		require.Equal(t, []plan.Group{1, 1, 1}, w.groups(), "after answers in %v", distance)
	}
}

// A reading that waits for `alive` to step takes anything up to one step.
func TestASlowRelayWhoseAnswersAreUnevenIsNeverSilent(t *testing.T) {
	for _, step := range []time.Duration{330 * tick, 750 * tick, time.Second} {
		w := worldOf(withASideStep())
		for r := range 3 {
			w.members[node.Relay(0, r)].device.Fail(model.Failures{Distance: step, Uneven: true})
		}
		w.play(t, "order fast-trip")
		for range 600 {
			w.run(50 * tick)
			for _, relay := range w.view(t).Relays {
				require.False(t, relay.Silent, "at %v, with steps of %v", w.now, step)
			}
		}
		require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
	}
}

// Selecting, operating and reading take a round trip each.
func TestASlowRelayWhoseWritesTakeThreeTripsIsNotWornOut(t *testing.T) {
	for trip := 40 * tick; trip <= 130*tick; trip += 30 * tick {
		w := newWorld(3)
		w.members[headRelay].device.Fail(model.Failures{Distance: trip, MoreTrips: 2})
		w.run(10 * time.Second)
		w.events = nil
		w.run(30 * time.Second)
		require.Zero(t, w.headMoves(), "with trips of %v", trip)
		twoWritesFit := trip == 40*tick
		require.Equal(t, twoWritesFit, w.groups()[0] == 1, "whether it is leased, with trips of %v", trip)
		if !twoWritesFit {
			require.Equal(t, device.Sluggish, w.view(t).Relays[0].Doubt, "with trips of %v", trip)
		}
		w.play(t, "writes- r0.0; run 8s")
		require.EqualValues(t, 1, w.groups()[0], "after trips of %v", trip)
	}
}

// Its gateway may have been given a long timeout.
func TestASlowRelayThatStopsAnsweringIsSoonSilent(t *testing.T) {
	w := slowWorld(t, 5*time.Second)
	w.play(t, "order fast-trip; run 10s")
	w.members[headRelay].device.Fail(model.Failures{Distance: 10 * time.Second})
	w.run(3100 * tick)
	require.True(t, w.view(t).Relays[0].Silent)
}

// Its leader asks again and again, since it hears neither the answers nor the word that they are coming.
func TestASlowRelayIsNotReadWithoutPauseWhileItsAnswersAreLost(t *testing.T) {
	const watched = 20 * time.Second
	w := distantWorld(withASideStep(), time.Second)
	w.play(t, "order fast-trip; run 12s")
	head := w.members[headRelay]
	head.mute = true
	w.run(4 * time.Second)
	head.commands = 0
	w.run(watched)
	require.Positive(t, head.commands)
	require.Less(t, time.Duration(head.commands)*time.Second, watched*2/3)
}
