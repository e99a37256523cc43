package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// everyEnd runs a test for each way in which a person can end a fast trip. The feeder is in it when the test begins.
func everyEnd(t *testing.T, test func(t *testing.T, w *world, end func())) {
	waiver := wire.Note{Hold: allSeason.Hold, Terms: wire.Terms{Edition: 9, Mode: plan.Normal, Zones: wire.SetOf(0), Turn: 1}}
	for name, orders := range map[string][2]wire.Ask{
		"cancelling": {{Standing: &allSeason}, {Standing: new(allSeason.Cancelling(wire.Author{}))}},
		"normal":     {{Mode: new(1)}, {Mode: new(0)}},
		"waiver":     {{Standing: &allSeason}, {Standing: &waiver}},
	} {
		t.Run(name, func(t *testing.T) {
			w := fireDay()
			w.give(t, orders[0])
			w.run(time.Second)
			require.Equal(t, fastGroups, w.groups())
			test(t, w, func() { require.Equal(t, wire.Taken, w.give(t, orders[1]).Outcome) })
		})
	}
}

// override is a supervisor's, who knows the log as it is now.
func (w *world) override(t *testing.T) wire.Ask {
	view := w.give(t, wire.Ask{})
	return wire.Ask{Despite: view.Began + view.Count}
}

func (w *world) staysInFastTrip(t *testing.T, span time.Duration) {
	for range span / (20 * time.Millisecond) {
		w.run(20 * time.Millisecond)
		require.Equal(t, fastGroups, w.groups())
	}
}

func TestNoEndRestoresReclosingUntilTheLastHoldIsReleased(t *testing.T) {
	everyEnd(t, func(t *testing.T, w *world, end func()) {
		w.give(t, wire.Ask{Place: []wire.Hold{tailHold, zoneHold}})
		end()
		w.staysInFastTrip(t, time.Second)
		w.members[w.leader].start()
		w.staysInFastTrip(t, 3*time.Second)
		for _, id := range w.agents() {
			w.members[id].start()
		}
		w.staysInFastTrip(t, 8*time.Second)
		w.give(t, wire.Ask{Release: []wire.Hold{zoneHold}})
		w.staysInFastTrip(t, time.Second)
		w.give(t, wire.Ask{Release: []wire.Hold{tailHold}})
		w.run(time.Second)
		require.Equal(t, 0, w.give(t, wire.Ask{}).Modes.In)
	})
}

func TestAHoldTurnsAFeederRoundOnItsWayBack(t *testing.T) {
	everyEnd(t, func(t *testing.T, w *world, end func()) {
		require.Equal(t, fastGroups, w.holdOnTheWayBack(t, func() {
			end()
			w.members[w.leader].start()
			w.run(3 * time.Second)
			require.Equal(t, node.Leaving, w.give(t, wire.Ask{}).Modes.Phase)
		}))
	})
}

func TestAHoldBringsBackNoFastTripThatTheFeederHasLeft(t *testing.T) {
	everyEnd(t, func(t *testing.T, w *world, end func()) {
		end()
		w.run(time.Second)
		require.Zero(t, w.give(t, wire.Ask{Place: []wire.Hold{zoneHold}}).Modes.Ordered)
	})
}

func TestAnOverrideOutlastsItsLeader(t *testing.T) {
	everyEnd(t, func(t *testing.T, w *world, end func()) {
		w.give(t, wire.Ask{Place: []wire.Hold{zoneHold}})
		end()
		tail := w.members[node.Relay(0, 2)]
		tail.cut = true
		require.Equal(t, wire.Taken, w.give(t, w.override(t)).Outcome)
		w.members[w.leader].start()
		w.run(3 * time.Second)
		tail.cut = false
		w.run(8 * time.Second)
		require.Zero(t, w.give(t, wire.Ask{}).Modes.In)
	})
}

func TestAnOverrideIsAboutNoLaterHold(t *testing.T) {
	everyEnd(t, func(t *testing.T, w *world, end func()) {
		w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
		end()
		override := w.override(t)
		require.Equal(t, fastGroups, w.holdOnTheWayBack(t, func() { require.Equal(t, wire.Taken, w.give(t, override).Outcome) }))
		require.Equal(t, wire.Outdated, w.give(t, override).Outcome)
		w.staysInFastTrip(t, time.Second)
	})
}

func TestAnOverrideIsAboutNoLaterFastTrip(t *testing.T) {
	w := fireDay()
	w.give(t, wire.Ask{Place: []wire.Hold{zoneHold}})
	for range 2 {
		w.give(t, wire.Ask{Mode: new(1)})
		w.run(time.Second)
		w.give(t, wire.Ask{Mode: new(0)})
		w.staysInFastTrip(t, time.Second)
		w.give(t, w.override(t))
		w.run(time.Second)
		require.NotEqual(t, fastGroups, w.groups())
	}
}

func TestANewLogGoesToAStatedNormalOnlyWithNoCrewsHold(t *testing.T) {
	for _, held := range []bool{false, true} {
		w := fireDay()
		w.give(t, wire.Ask{Mode: new(1)})
		if held {
			w.give(t, wire.Ask{Place: []wire.Hold{tailHold}, ID: "crew"})
		}
		w.run(time.Second)
		w.wipe(w.agents()[:2]...)
		w.run(3 * time.Second)
		o := w.desk(0)
		o.Start(o.Begin(operator.Beginning{Agents: w.agents(), Origin: epoch0, Mode: new(0)}, func(_ operator.Begun, err error) { require.NoError(t, err) }))
		w.run(8 * time.Second)
		require.Equal(t, held, w.groups()[0] == fastGroups[0])
	}
}
