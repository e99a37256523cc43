package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// holdOnTheWayBack holds the feeder while a silent relay stalls what end begins, and returns the groups once that relay is back.
func (w *world) holdOnTheWayBack(t *testing.T, end func()) []plan.Group {
	tail := w.members[node.Relay(0, 2)]
	tail.cut = true
	end()
	w.give(t, wire.Ask{Place: []wire.Hold{zoneHold}})
	tail.cut = false
	w.run(8 * time.Second)
	return w.groups()
}

func TestAHoldCallsBackTheOrderThatWonThoughAnotherEndedLast(t *testing.T) {
	w, loser := fireDay(), allDay
	loser.Edition, loser.Mode = 3, plan.HeadAlone
	w.enter(t, allDay)
	w.enter(t, loser)
	require.True(t, w.clocksSay(morning, morning))
	require.Equal(t, fastGroups, w.holdOnTheWayBack(t, func() { w.clocksSay(evening, evening) }))
}

func TestACancellingAndWhatReplacesItAreTakenTogether(t *testing.T) {
	w, next := fireDay(), allSeason
	next.Edition = 3
	w.enter(t, allSeason)
	require.NotZero(t, w.give(t, wire.Ask{Standing: new(allSeason.Cancelling(wire.Author{})), Owed: []wire.Note{next}}).Modes.Ordered)
}

func TestAZoneThatHadNoMajorityEndsNoOrderUntilItIsBriefed(t *testing.T) {
	w := fireDay()
	w.enter(t, allDay)
	require.True(t, w.clocksSay(morning, morning))
	for _, cut := range []bool{true, false} {
		for _, id := range w.agents() {
			w.members[id].cut = cut
		}
		w.run(5 * time.Second)
	}
	w.members[w.leader].start()
	w.run(8 * time.Second)
	require.True(t, w.clocksSay(evening, evening))
	w.give(t, wire.Ask{Briefs: w.give(t, wire.Ask{}).Certificate.Epoch})
	require.False(t, w.clocksSay(evening, evening))
}

func TestUnderLostLogOnlyAPersonCancels(t *testing.T) {
	w, cancelling := fireDay(), allSeason.Cancelling(wire.Author{})
	w.enter(t, allSeason)
	lostLog := wire.Ask{Place: []wire.Hold{zoneHold}, ID: "lost-log"}
	w.give(t, lostLog)
	w.give(t, wire.Ask{Release: lostLog.Place, ID: lostLog.ID})
	w.give(t, lostLog)
	w.give(t, wire.Ask{Owed: []wire.Note{cancelling}})
	w.give(t, w.override(t))
	require.Equal(t, fastGroups, w.groups())
	w.enter(t, cancelling)
	require.Equal(t, fastGroups, w.groups(), "a crew's hold may have been lost")
	w.give(t, w.override(t))
	require.NotEqual(t, fastGroups, w.groups())
}

func TestUnderLostLogOnlyAPersonWaivesAFastTrip(t *testing.T) {
	waiver := allSeason
	waiver.Edition, waiver.ID, waiver.Mode, waiver.Turn = 3, "waiver", plan.Normal, 1
	for _, word := range []wire.Ask{{Standing: &waiver}, {Release: []wire.Hold{zoneHold}, ID: "lost-log"}} {
		w := fireDay()
		w.enter(t, allSeason)
		for _, cut := range []bool{true, false} { // so that the relays stay in fast trip, as if the waiver had ended since
			for r := range fastGroups {
				w.members[node.Relay(0, r)].cut = cut
			}
			if cut {
				w.enter(t, waiver)
				w.wipe(w.agents()[:2]...)
				w.run(3 * time.Second)
			}
		}
		_, err := w.beginAt(epoch0)
		require.NoError(t, err)
		w.run(8 * time.Second)
		w.give(t, w.override(t))
		require.Equal(t, fastGroups, w.groups())
		w.give(t, word)
		w.give(t, w.override(t))
		w.run(3 * time.Second)
		require.NotEqual(t, fastGroups, w.groups())
	}
}
