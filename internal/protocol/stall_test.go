package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// stall orders fast trip, which waits for a tail that is spoiled. It returns the bytes to and from that relay in the second minute.
func stall(t *testing.T, spoil func(tail *member)) (w *world, tail *member, bytes int) {
	w = worldOf(chainWithModes(3))
	w.setOutput(900)
	w.run(5 * time.Second)
	tail = w.members[node.Relay(0, 2)]
	spoil(tail)
	w.order(t, plan.FastTrip)
	w.run(time.Minute)
	w.tape = nil
	w.run(time.Minute)
	for _, d := range w.tape {
		if d.to == tail.id || d.from == tail.id {
			bytes += len(d.bytes)
		}
	}
	require.Equal(t, []plan.Group{3, 3, 3}, w.groups())
	return w, tail, bytes
}

func TestAStalledChangeCostsAboutWhatASilentRelayDoes(t *testing.T) {
	_, _, silent := stall(t, func(tail *member) { tail.cut = true })
	for _, writes := range []model.Writes{model.WritesIgnored, model.WritesLost, model.WritesRefused} {
		w, tail, bytes := stall(t, func(tail *member) { tail.device.Fail(model.Failures{Writes: writes}) })
		require.Less(t, bytes, silent, "writes are %s", writes)
		tail.device.Fail(model.Failures{})
		w.run(5 * time.Second)
		require.Equal(t, []plan.Group{4, 4, 4}, w.groups(), "it has been healthy for 5 s since writes were %s", writes)
	}
}
