package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestARoundOfRenewalsCostsAChangeNoWave(t *testing.T) {
	w := newWorld(3)
	var times []time.Duration
	for phase := range 100 {
		w.setOutput(400)
		began := w.now
		for !slices.Equal(w.groups(), []plan.Group{2, 2, 2}) && w.now < began+time.Second {
			w.run(tick)
		}
		times = append(times, w.now-began)
		w.setOutput(0)
		w.run(time.Second + time.Duration(phase)*tick)
	}
	const wave = 2*tick + deviceTime
	require.Less(t, slices.Max(times), slices.Min(times)+wave)
}

func TestARelayDoesNotStopAtAGroupThatTheNextEpochLeaves(t *testing.T) {
	w := newWorld(3)
	w.setOutput(plan.FullOutput)
	w.run(time.Second)
	for _, id := range w.agents() {
		w.members[id].sync = 30 * tick
	}
	last := w.members[node.Relay(0, 2)]
	last.selections = 0
	w.setOutput(400)
	w.run(10 * tick)
	w.setOutput(0)
	w.run(200 * tick)
	require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
	require.Equal(t, 1, last.selections)
}
