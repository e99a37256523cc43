package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// The agents are stopped until the evening. They then need a moment to hear each other's clocks.
func TestAFeederInNormalEntersNoFastTripWhoseEndHasPassed(t *testing.T) {
	waiver := wire.Note{Hold: allSeason.Hold, Terms: wire.Terms{Edition: 9, Mode: plan.Normal, Zones: wire.SetOf(0), Turn: 1}}
	for _, waived := range []bool{true, false} {
		w := fireDay()
		w.enter(t, allDay)
		if waived {
			require.True(t, w.clocksSay(morning, morning))
			w.enter(t, waiver)
		}
		w.give(t, wire.Ask{Place: []wire.Hold{zoneHold}})
		w.run(3 * time.Second)

		w.day, w.turn = node.TimeOfDay{Latest: evening}, 1
		for _, id := range w.agents() {
			w.members[id].start()
		}
		w.electAnother(t)
		for elected := w.now; w.now < elected+5*time.Second; w.run(tick) {
			if w.now > elected+300*time.Millisecond {
				w.day.Sure = evening
			}
			require.Less(t, w.groups()[2], fastGroups[2], "waived: %v", waived)
		}
		require.Zero(t, w.give(t, wire.Ask{}).Modes.Ordered)
	}
}
