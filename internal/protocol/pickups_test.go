package protocol_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestPickupsCostNoLease(t *testing.T) {
	for _, longest := range []int{5, 30, 70, 400} {
		w, random := newWorld(3), rand.New(rand.NewPCG(1, 2))
		for end := w.now + time.Minute; w.now < end; {
			w.members[node.Relay(0, random.IntN(3))].device.SetPickup(random.IntN(2) == 0)
			w.run(time.Duration(1+random.IntN(longest)) * tick)
			require.Equal(t, []plan.Group{1, 1, 1}, w.groups(), "%d ms, at %v", longest, w.now)
		}
	}
}

// A pickup that holds up a move can outlast the old group's lease, even on a healthy network. The relay then falls back at
// dropout. If it must slow down, and no lease fits the move, it goes by way of its default.
func TestARelayIsNotSilentThroughAPickupThatMeetsItsMove(t *testing.T) {
	for after := range time.Duration(12) {
		w := newWorld(3)
		w.setOutput(900)
		w.run(after * tick)
		w.play(t, "pickup r0.0")
		for range 10 {
			w.run(100 * tick)
			require.False(t, w.view(t).Relays[0].Silent, after)
		}
	}
}
