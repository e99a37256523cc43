package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

func TestReclosingStopsInTimeBesideLeasedRelaysThatAnswerSlowly(t *testing.T) {
	const symptom = "the head reclosed for over 5 s"
	bugtest.Open(t, symptom)
	w := worldOf(withASideStep())
	w.run(3 * time.Second)
	require.Equal(t, []plan.Group{1, 1, 1}, w.groups(), "every relay has a lease")
	for r := range 3 {
		w.members[node.Relay(0, r)].device.Fail(model.Failures{Distance: time.Second})
	}
	ordered := w.now
	w.play(t, "order fast-trip")
	for w.groups()[0] != 4 && w.groups()[0] != aside {
		require.Less(t, w.now-ordered, 15*time.Second, "the head goes on reclosing")
		w.run(10 * tick)
	}
	require.LessOrEqual(t, w.now-ordered, 5*time.Second, symptom)
}
