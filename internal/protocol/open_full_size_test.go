package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

// timeALostCentre cuts off the leader and every relay's first node, and returns how long it is until the relays are in fast trip.
// The order comes 3 s after the cut, and the new leader's write of it takes longer by slowWrite.
func timeALostCentre(t *testing.T, slowWrite time.Duration) time.Duration {
	w := withStandbys(t, 50*tick)
	began := w.now
	w.members[w.leader].cut = true
	w.play(t, "cut r0.0 r0.1 r0.2; run 3s")
	next := w.members[w.leader]
	next.sync = slowWrite
	w.play(t, "order fast-trip; run 100ms")
	next.sync = 0
	w.untilOn(t, 30*time.Second, inFastTrip)
	return w.now - began
}

// The write ends before the takeover is due, but the leader resigns over it and is elected again.
func TestASlowWriteDoesNotStartATakeoversWaitAgain(t *testing.T) {
	const symptom = "the takeover's wait began again"
	bugtest.Open(t, symptom)
	const slowWrite = 1200 * time.Millisecond
	require.LessOrEqual(t, timeALostCentre(t, slowWrite), timeALostCentre(t, 0)+slowWrite, symptom)
}
