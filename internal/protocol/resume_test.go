package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Followers expect a word from the leader at once when they hear of work: an order, a site that wants to rise, or one that has
// waited for two round trips and 10 ms. A site's alert carries its status, so a new leader's first epoch includes it. An
// operator whose order is open is asked to repeat it at once.
func TestAnOrderThatMeetsADeathGoesOnAtTheElection(t *testing.T) {
	inFastTrip := func(w *world) func() bool {
		return func() bool { return slices.Equal(w.groups(), []plan.Group{4, 4, 4}) }
	}
	onDefaults := func() *world {
		w := worldOf(chainWithModes(3))
		w.order(t, "hold")
		w.run(7 * time.Second)
		return w
	}
	w := onDefaults()
	given := w.now
	w.order(t, plan.FastTrip)
	w.runUntil(t, inFastTrip(w))
	healthy := w.now - given

	for lag := time.Duration(0); lag < healthy; lag += 3 * tick {
		w := onDefaults()
		dead := w.leader
		w.order(t, plan.FastTrip)
		w.run(lag)
		w.members[dead].machine = nil
		died := w.now
		w.runUntil(t, func() bool { return w.leader != dead })
		require.LessOrEqual(t, w.now-died, 30*tick, "killed after %v", lag)
		elected := w.now
		w.runUntil(t, inFastTrip(w))
		require.LessOrEqual(t, w.now-elected, healthy+6*tick, "killed after %v", lag)
	}
}
