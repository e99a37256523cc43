package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// busyDay returns a zone with modes whose relays are all on their defaults.
func busyDay(load float64) *world {
	w := fireDay()
	w.setOutput(900)
	w.load = load
	w.run(4 * time.Second)
	return w
}

// requireNoWaitForATick compares a calm loop with a busy one, at times throughout a tick.
func requireNoWaitForATick(t *testing.T, takes func(w *world) time.Duration) {
	for phase := time.Duration(0); phase < 160*tick; phase += 50 * tick {
		var took []time.Duration
		for _, load := range []float64{0, 1} {
			w := busyDay(load)
			w.run(phase)
			took = append(took, takes(w))
		}
		require.InDelta(t, took[0], took[1], float64(10*tick), phase)
	}
}

func TestAnOrdersTimeEndsALull(t *testing.T) {
	requireNoWaitForATick(t, func(w *world) time.Duration {
		w.day = node.TimeOfDay{Sure: morning.Add(-4 * time.Second), Latest: morning.Add(-4 * time.Second)}
		w.enter(t, allDay)
		return w.timeTo(t, 5*time.Second, func() bool {
			w.day.Sure, w.day.Latest = w.day.Sure.Add(tick), w.day.Latest.Add(tick)
			return slices.Equal(w.groups(), fastGroups)
		})
	})
}

// The second epoch waits for a majority to confirm the site's stamp, which is no news.
func TestWhatNewsCallsForWaitsForNoTick(t *testing.T) {
	requireNoWaitForATick(t, func(w *world) time.Duration {
		before := w.latest.Epoch
		w.play(t, "start s0")
		return w.timeTo(t, time.Second, func() bool { return w.latest.Epoch == before+2 })
	})
}

// longestUnasked is the longest time between two grants to the head, with the site at an output.
func longestUnasked(load float64, output int) (longest time.Duration) {
	w := busyDay(load)
	w.setOutput(output)
	w.run(4 * time.Second)
	last := w.now
	w.runWithout(4*time.Second, func(d datagram) bool {
		if d.from == w.leader && d.to == headRelay {
			longest, last = max(longest, w.now-last), w.now
		}
		return false
	})
	return max(longest, w.now-last)
}

func TestAPollIsPutOffButNotPastItsTick(t *testing.T) {
	calm, busy := longestUnasked(0, 900), longestUnasked(1, 900)
	require.Greater(t, busy, calm)
	require.LessOrEqual(t, busy, calm+160*tick)
}

func TestARenewalWaitsForNoTick(t *testing.T) {
	require.Equal(t, longestUnasked(0, 0), longestUnasked(1, 0))
}
