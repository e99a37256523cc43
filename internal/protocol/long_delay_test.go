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

// If the agents are a round trip of 1 s or more apart, the epoch that opens a change names the side steps too.
func TestReclosingStopsInFiveSecondsOrFourHops(t *testing.T) {
	for hop, within := range map[time.Duration]time.Duration{150 * tick: 5 * time.Second, 490 * tick: 5 * time.Second, 1200 * tick: 5 * time.Second, 2 * time.Second: 8100 * tick} {
		for _, failure := range [][2]string{{"cut r0.2", "run 0s"}, {"run 0s", "cut r0.2"}, {"panel-3 r0.2", "run 0s"}} {
			w := worldOf(withASideStep())
			w.play(t, "order normal; run 1s; "+failure[0]) // an API is in touch with its zones before an order
			orderAt, ordered := w.now+40*time.Second, false
			w.runSlow(40*time.Second+within, func(node.ID) bool { return true }, func() time.Duration {
				if !ordered && w.now >= orderAt {
					ordered = true
					w.play(t, failure[1]+"; order fast-trip")
				}
				return hop
			})
			require.Equal(t, aside, w.groups()[0], "the head recloses, with hops of %v and %v", hop, failure)
		}
	}
}

func TestAnOrderBehindAnotherEpochStopsReclosingInFourHops(t *testing.T) {
	bugtest.Open(t, "the head still recloses")
	p := withASideStep()
	p.Zones[0].Agents = 5
	w := onDefaults(t, nil, p)
	w.slowly(t, 2*time.Second, time.Hour, func(elapsed time.Duration) bool {
		switch elapsed {
		case settling:
			w.play(t, "output 950")
		case settling + 500*tick:
			w.play(t, "order fast-trip")
		}
		return elapsed == settling+500*tick+8200*tick
	})
	require.NotEqual(t, inNormal[0], w.groups()[0], "the head still recloses")
}

// The links' own time comes off the wait for a side step.
func TestASlowRecloserStopsInFiveSecondsOnLinksOfUnderHalfASecond(t *testing.T) {
	for _, hop := range []time.Duration{300 * tick, 450 * tick, 490 * tick} {
		w := worldOf(withASideStep())
		for r := range 3 {
			w.members[node.Relay(0, r)].device.Fail(model.Failures{Distance: 450 * tick})
		}
		w.play(t, "output 900; order normal; run 2s")
		orderAt, ordered := w.now+40*time.Second, false
		w.runSlow(45*time.Second, everyNode, func() time.Duration {
			if !ordered && w.now >= orderAt {
				ordered = true
				w.play(t, "order fast-trip")
			}
			return hop
		})
		require.GreaterOrEqual(t, w.groups()[0], plan.Group(4), "the head recloses, with hops of %v", hop)
	}
}
