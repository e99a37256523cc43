package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// aside is the group of the head's side step.
const aside plan.Group = 5

// withASideStep is the chain with only its fast trip.
func withASideStep() *plan.Plan {
	p := chain(3)
	zone, modal := p.Zones[0], chainWithModes(3).Zones[0]
	zone.Relays, zone.Modes = modal.Relays, modal.Modes[:1]
	zone.Modes[0].SideSteps = []plan.SideStep{{To: aside}}
	return p
}

// slowWorld is that chain on its defaults, with a write bound.
func slowWorld(t *testing.T, bound time.Duration) *world {
	p := withASideStep()
	for r := range p.Zones[0].Relays {
		p.Zones[0].Relays[r].WriteBound = bound
	}
	w := worldOf(p)
	w.play(t, "order hold")
	w.run(bound + time.Second)
	return w
}

func TestASlowRelaysSilenceIsNoticedAsSoonAsAnother(t *testing.T) {
	w := slowWorld(t, 30*time.Second)
	w.play(t, "cut r0.1; run 3600ms")
	require.True(t, w.view(t).Relays[1].Silent)
}

// A node whose relay keeps it from answering says so, and is not taken for silent until three times W have passed.
func TestANodeThatWaitsForItsDeviceIsNotSilentUntilItsLinkIs(t *testing.T) {
	w := slowWorld(t, 5*time.Second)
	w.play(t, "writes-lost r0.2; order fast-trip; run 100ms")
	for range 200 {
		w.run(100 * time.Millisecond)
		require.False(t, w.view(t).Relays[2].Silent)
	}
	w.play(t, "cut r0.2; run 3s")
	require.True(t, w.view(t).Relays[2].Silent)
}

func TestReclosingStopsInTimeBesideASlowRelay(t *testing.T) {
	for _, failure := range []string{"cut", "writes-lost"} {
		w := slowWorld(t, 5*time.Second)
		w.play(t, failure+" r0.2; order fast-trip; run 3s")
		require.Equal(t, aside, w.groups()[0], failure)
	}
}
