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

// provenRoute has the states from normal to fast trip.
var provenRoute = [][]plan.Group{{3, 3, 3}, {3, 3, 5}, {3, 4, 5}, {4, 4, 5}, {4, 4, 4}}

// unfence puts a converter before a relay.
func (m *member) unfence() { m.setFence(false) }

func (m *member) setFence(fenced bool) {
	spec := m.device.Spec()
	spec.Unfenced, spec.Start = !fenced, m.device.Read().Group
	m.device.Load(spec)
}

// holdingHead is a feeder in normal whose head has no fence and no pass, and whose converter holds each write for a time.
func holdingHead(t *testing.T, delay time.Duration) *world {
	w := worldOf(chainWithModes(3))
	w.play(t, "output 900; run 2s; kill r0.0")
	head := w.members[headRelay]
	head.memory, head.post = nil, 1
	head.unfence()
	w.play(t, "start r0.0; run 32s")
	head.device.Fail(model.Failures{Writes: model.WritesStranded, Delay: delay})
	return w
}

func TestAHeldMoveBetweenModesLandsInOrder(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Second, 8 * time.Second, 29 * time.Second} {
		for _, story := range []string{"run 1ms", "kill leader; start leader", "cut r0.0; run 1s; heal r0.0"} {
			w := holdingHead(t, delay)
			w.play(t, "order fast-trip; run 200ms; writes- r0.0; run 500ms; order normal; "+story)
			require.Subset(t, provenRoute, w.states(35*time.Second), "%v: %s", delay, story)
			w.play(t, "order r0.0; run 2s")
			require.Equal(t, provenRoute[0], w.groups(), "%v: %s", delay, story)
		}
	}
}

func TestANodeThatRestartsWaitsForTheMoveThatItRemembers(t *testing.T) {
	for _, restarts := range []int{1, 2} {
		for _, lost := range []bool{false, true} {
			w := holdingHead(t, 20*time.Second)
			w.play(t, "order fast-trip; run 200ms; writes- r0.0; order normal")
			if lost {
				w.members[headRelay].memory = node.NewMemory(nil, true, func(map[node.Fact]uint64) {})
			}
			for range restarts {
				w.play(t, "kill r0.0; run 100ms; start r0.0; run 1s")
			}
			require.Subset(t, provenRoute, w.states(35*time.Second), "%d restarts, lost %t", restarts, lost)
			w.play(t, "order r0.0; run 2s")
			require.Equal(t, provenRoute[0], w.groups())
		}
	}
}

func TestALostWriteCostsTheWaitOnlyWithNoFence(t *testing.T) {
	for _, fenced := range []bool{false, true} {
		w := holdingHead(t, time.Hour)
		w.members[headRelay].setFence(fenced)
		w.members[headRelay].device.Fail(model.Failures{Writes: model.WritesLost})
		w.play(t, "order fast-trip; run 200ms")
		w.members[headRelay].device.Fail(model.Failures{})
		w.run(3 * time.Second)
		require.Equal(t, fenced, w.groups()[0] == 4)
		w.run(device.LongestHold)
		require.Equal(t, provenRoute[4], w.groups())
	}
}

func TestAVisitDoesNotEndTheWaitForAHeldMove(t *testing.T) {
	w := holdingHead(t, 20*time.Second)
	w.play(t, "order fast-trip; run 200ms; writes- r0.0; order normal; panel-3 r0.0; run 2s")
	require.True(t, w.view(t).Relays[0].Local, "the zone hears of the person at once")
	w.play(t, "hand-back r0.0; run 2s; order r0.0; run 2s")
	require.Subset(t, provenRoute, w.states(30*time.Second))
}

func TestALeasedRelayRefusesAHeldWrite(t *testing.T) {
	w := newWorld(3)
	w.play(t, "output 900; run 1s")
	w.members[headRelay].device.Fail(model.Failures{Writes: model.WritesStranded, Delay: 8 * time.Second})
	w.play(t, "output 0; run 1s; output 900")
	w.requireOrderFor(t, 10*time.Second)
}

func TestARelayThatLosesItsFenceLosesItsPass(t *testing.T) {
	w := newWorld(3)
	w.members[headRelay].unfence()
	w.run(6 * time.Second)
	require.False(t, w.headIsLeased())
	require.Equal(t, []any{true, device.Fenceless}, []any{w.view(t).Relays[0].Revoked, w.view(t).Relays[0].Doubt})
}
