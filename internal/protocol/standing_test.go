package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

var (
	morning, evening = time.Unix(6*3600, 0), time.Unix(20*3600, 0)
	allSeason        = wire.Note{Hold: wire.Hold{Subject: wire.StandingOrder}, Terms: wire.Terms{Edition: 1, Mode: plan.FastTrip, Zones: wire.SetOf(0)}}
	allDay           = wire.Note{Hold: allSeason.Hold, Terms: wire.Terms{Edition: 2, Mode: plan.FastTrip, Zones: wire.SetOf(0), From: morning.UnixMilli(), Until: evening.UnixMilli()}}
	fastGroups       = []plan.Group{4, 4, 4}
)

func fireDay() *world {
	w := worldOf(chainWithModes(3))
	w.run(6 * time.Second)
	return w
}

func (w *world) enter(t *testing.T, order wire.Note) wire.Outcome {
	return w.give(t, wire.Ask{Standing: &order}).Outcome
}

// clocksSay sets the clocks, and reports whether the feeder is in fast trip soon afterwards.
func (w *world) clocksSay(sure, latest time.Time) bool {
	w.day = node.TimeOfDay{Sure: sure, Latest: latest}
	w.run(2 * time.Second)
	return w.groups()[0] == fastGroups[0]
}

func TestAStandingOrderRefusesOneWithNoID(t *testing.T) {
	w := fireDay()
	w.enter(t, allSeason)
	require.Equal(t, wire.Opposed, w.give(t, wire.Ask{Mode: new(0)}).Outcome)
	require.Equal(t, fastGroups, w.groups())
}

func TestTheEndOfOneOrderEndsNoOther(t *testing.T) {
	w := fireDay()
	w.give(t, wire.Ask{Mode: new(1)})
	w.enter(t, allSeason)
	w.members[w.leader].start()
	w.run(3 * time.Second)
	w.enter(t, allSeason.Cancelling(wire.Author{}))
	require.Equal(t, fastGroups, w.groups())
}

func TestAStandingOrderWaitsForAnIsland(t *testing.T) {
	w := fireDay()
	w.members[node.Site(1)].request("ask")
	w.run(3 * time.Second)
	islanded := w.groups()
	require.Equal(t, plan.Away, w.members[node.Site(1)].gear.Position)
	w.enter(t, allSeason)
	w.run(3 * time.Second)
	require.Equal(t, []any{plan.Away, islanded}, []any{w.members[node.Site(1)].gear.Position, w.groups()})
	w.members[node.Site(1)].request("withdraw")
	w.run(6 * time.Second)
	require.Equal(t, []any{plan.Home, fastGroups}, []any{w.members[node.Site(1)].gear.Position, w.groups()})
}

func TestDoubtStartsAFastTripAndNeverEndsOne(t *testing.T) {
	w, unsure, night := fireDay(), time.Time{}, morning.Add(-time.Hour)
	w.enter(t, allDay)
	require.False(t, w.clocksSay(night, night))
	require.True(t, w.clocksSay(unsure, morning))
	require.True(t, w.clocksSay(night, night))
	require.True(t, w.clocksSay(unsure, evening))
	require.False(t, w.clocksSay(evening, evening))
	require.False(t, w.clocksSay(morning, morning))
}

func TestAHoldPutsOffATimedEnd(t *testing.T) {
	w := fireDay()
	w.enter(t, allDay)
	w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
	require.True(t, w.clocksSay(morning, morning))
	require.True(t, w.clocksSay(evening, evening))
	w.give(t, wire.Ask{Release: []wire.Hold{tailHold}})
	require.False(t, w.clocksSay(evening, evening))
}

func TestAHoldCallsBackATimedEndThatHasStalled(t *testing.T) {
	w := fireDay()
	w.enter(t, allDay)
	require.True(t, w.clocksSay(morning, morning))
	tail := w.members[node.Relay(0, 2)]
	tail.cut = true
	require.True(t, w.clocksSay(evening, evening))
	require.Equal(t, node.Leaving, w.give(t, wire.Ask{}).Modes.Phase)
	w.give(t, wire.Ask{Place: []wire.Hold{zoneHold}})
	tail.cut = false
	w.run(8 * time.Second)
	require.Equal(t, fastGroups, w.groups())
	w.give(t, wire.Ask{Release: []wire.Hold{zoneHold}})
	require.False(t, w.clocksSay(evening, evening))
}

func TestAnOrderThatComesAfterItsCancellingIsSpent(t *testing.T) {
	w := fireDay()
	w.enter(t, allSeason.Cancelling(wire.Author{}))
	require.Equal(t, wire.Spent, w.enter(t, allSeason))
	require.NotEqual(t, fastGroups, w.groups())
}

func TestACancellingEndsNoLaterRepeat(t *testing.T) {
	again, cancelling := allSeason, allSeason.Cancelling(wire.Author{})
	again.Words = wire.Words{{Key: 1}}
	for _, words := range [][]wire.Note{{allSeason, again, cancelling}, {allSeason, cancelling, again}, {cancelling, again, allSeason}} {
		w := fireDay()
		for _, word := range words {
			w.enter(t, word)
		}
		require.Equal(t, fastGroups, w.groups())
		w.enter(t, again.Cancelling(wire.Author{}))
		require.NotEqual(t, fastGroups, w.groups())
	}
}

// afterLosing loses so many disks under a standing order, begins the zone, cancels the order, releases the zone, and returns the groups.
func afterLosing(t *testing.T, disks int) []plan.Group {
	w := fireDay()
	w.enter(t, allSeason)
	w.wipe(w.agents()[:disks]...)
	w.run(3 * time.Second)
	_, err := w.beginAt(epoch0)
	require.NoError(t, err)
	w.run(8 * time.Second)
	require.Equal(t, fastGroups, w.groups())
	w.enter(t, allSeason.Cancelling(wire.Author{}))
	w.give(t, wire.Ask{Release: []wire.Hold{zoneHold}, ID: "lost-log"})
	return w.groups()
}

func TestANewLogKeepsAStandingOrder(t *testing.T) { require.NotEqual(t, fastGroups, afterLosing(t, 2)) }

func TestAModeThatNoOrderExplainsStays(t *testing.T) { require.Equal(t, fastGroups, afterLosing(t, 3)) }

func TestAHoldPutsOffTheEndOfAnyModeThatStopsReclosing(t *testing.T) {
	p := chainWithModes(3)
	zone, hotLine := p.Zones[0], allDay
	zone.Modes[0].Name, hotLine.Mode = "hot-line", "hot-line"
	head := zone.Relays[0].Settings(zone.Relays[0].Default())
	head.Phase.PickupA, head.Reclosing = 400, &protection.Reclosing{OpenS: []float64{2}}
	w := worldOf(p)
	w.run(6 * time.Second)
	w.enter(t, hotLine)
	w.give(t, wire.Ask{Place: []wire.Hold{zoneHold}})
	require.True(t, w.clocksSay(morning, morning))
	require.True(t, w.clocksSay(evening, evening))
}

func TestAnOrderForNormalThatStartsMeanwhileKeepsNoEndFromBeingCalledBack(t *testing.T) {
	w, allClear := fireDay(), allSeason
	allClear.Mode, allClear.From = plan.Normal, evening.UnixMilli()
	w.enter(t, allDay)
	require.True(t, w.clocksSay(morning, morning))
	w.enter(t, allClear)
	tail := w.members[node.Relay(0, 2)]
	tail.cut = true
	w.clocksSay(evening, evening)
	w.give(t, wire.Ask{Place: []wire.Hold{zoneHold}})
	tail.cut = false
	w.run(8 * time.Second)
	require.Equal(t, fastGroups, w.groups())
}
