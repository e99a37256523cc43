package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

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
