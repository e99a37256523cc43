package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A node that is frozen just after a reading reports it as it wakes. A link may hold a report as long.
func TestAReportFromBeforeASilenceShowsNoGroupAsCurrent(t *testing.T) {
	w := newWorld(3)
	w.run(time.Second)
	var held []datagram
	for len(held) == 0 {
		w.runWithout(tick, func(d datagram) bool {
			if d.from == headRelay && d.to == w.leader {
				held = append(held, d)
			}
			return d.from == headRelay
		})
	}
	w.play(t, "cut r0.0; run 6s")
	w.flying = append(w.flying, held...)
	w.play(t, "heal r0.0")
	w.frozen(w.members[headRelay], func() {
		w.run(10 * tick)
		shown := w.view(t).Relays[0]
		require.NotEqual(t, w.groups()[0], shown.Group, "its lease has ended")
		require.True(t, shown.Silent)
	})
	w.run(time.Second)
	require.False(t, w.view(t).Relays[0].Silent)
}

func TestALateReportOfALeaseThatHasEndedInventsNoPersonAndKeepsItsTag(t *testing.T) {
	for name, tagged := range map[string]bool{"untagged": false, "tagged": true} {
		t.Run(name, func(t *testing.T) {
			w := worldOf(chainWithModes(3))
			w.run(3 * time.Second)
			w.members[headRelay].device.SetTag(tagged)
			var held []datagram
			w.runWithout(200*time.Millisecond, func(d datagram) bool {
				if d.from == headRelay && d.to == w.leader {
					held = append(held, d)
				}
				return d.from == headRelay
			})
			require.NotEmpty(t, held)
			require.Less(t, w.groups()[0], w.plan.Zones[0].Relays[0].Default())
			w.play(t, "cut r0.0")
			w.order(t, plan.FastTrip)
			w.run(7 * time.Second)
			require.Empty(t, w.view(t).Holds)
			w.flying = append(w.flying, held...)
			w.play(t, "heal r0.0")
			w.frozen(w.members[headRelay], func() {
				w.run(20 * tick)
				view := w.view(t)
				require.False(t, view.Relays[0].Astray || view.Relays[0].Local)
				require.Equal(t, tagged, slices.Contains(view.Holds, wire.Hold{Subject: wire.Tag}))
			})
			w.run(2 * time.Second)
			require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
		})
	}
}
