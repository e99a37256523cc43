package agent

import (
	"testing"
	"time"
)

// A lease counts from the reading, so one that lies after the confirmation would outlast what a
// successor waits for.
func TestAStampWoundBackIsNoLaterThanTheConfirmation(t *testing.T) {
	const confirmed, sent = 10 * time.Second, 12 * time.Second
	for _, leaderRate := range []float64{0.99, 1, 1.01} {
		for _, relayRate := range []float64{0.99, 1, 1.01} {
			leader := func(at time.Duration) time.Duration { return time.Duration(float64(at) * leaderRate) }
			relay := func(at time.Duration) time.Duration { return time.Hour + time.Duration(float64(at)*relayRate) }
			early := stamp{true, relay(sent), leader(sent), leader(sent)}.asOf(leader(confirmed))
			read := time.Duration(float64(early.value-time.Hour) / relayRate)
			if read > confirmed || read < confirmed-100*time.Millisecond || early.sentAfter > leader(read) || early.arrived < leader(read) {
				t.Errorf("at rates %v and %v, %+v was read at %v", leaderRate, relayRate, early, read)
			}
		}
	}
}
