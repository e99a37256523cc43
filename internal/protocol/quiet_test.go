package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

const quietWatch = 50 * time.Second

// quietWorld has only quiet relays, whose polls have become rare.
func quietWorld(p *plan.Plan) *world {
	zone := p.Zones[0]
	for r := range zone.Relays {
		zone.Relays[r].Timeout = 0
	}
	w := worldOf(p)
	for r := range zone.Relays {
		m, spec := w.members[node.Relay(0, r)], relay.SpecOf(zone, r)
		spec.Watch = quietWatch
		m.machine, m.due = relay.Start(w.now, m.config(), spec, relay.NoPass, m), 0
	}
	w.rest()
	return w
}

// rest ends some seconds after a poll of the head.
func (w *world) rest() {
	w.run(70 * time.Second)
	head := w.members[headRelay]
	for before, end := head.commands, w.now+time.Minute; head.commands == before && w.now < end; {
		w.run(100 * tick)
	}
	w.run(6 * time.Second)
}

// commandsIn plays a story, and counts each relay's commands meanwhile.
func (w *world) commandsIn(t *testing.T, story string) (each []int) {
	for r := range 3 {
		w.members[node.Relay(0, r)].commands = 0
	}
	w.play(t, story)
	for r := range 3 {
		each = append(each, w.members[node.Relay(0, r)].commands)
	}
	return each
}

// A quiet relay costs no more in a change that has stalled, in local control or while it cannot be read. In those last two, and while
// it is picked up, the gap between its readings doubles until that is its `integrity_s`.
func TestAQuietRelayIsReadOnlyAtItsPolls(t *testing.T) {
	for _, story := range []string{"order fast-trip", "cut r0.2; order fast-trip", "order fast-trip; run 3s; panel-3 r0.0"} {
		w := quietWorld(withASideStep())
		w.play(t, story)
		w.rest()
		require.Equal(t, []int{2, 2, 2}, w.commandsIn(t, "run 40s; output 900; run 60s"), story)
	}
	w := quietWorld(withASideStep())
	w.members[headRelay].device.Fail(model.Failures{Doubt: device.BadPoint})
	w.rest()
	require.Equal(t, 2, w.commandsIn(t, "run 100s")[0])
}

func TestAQuietRelaysAgeIsTrueAndItsSilenceIsNoticedInAMinute(t *testing.T) {
	w := quietWorld(withASideStep())
	w.members[headRelay].device.PowerOff()
	w.run(34 * time.Second)
	heard := w.view(t).Relays[0]
	require.True(t, heard.Metered && !heard.Silent)
	require.InDelta(t, 40_400, heard.AgeMS, 500)
	w.run(11 * time.Second)
	require.True(t, w.view(t).Relays[0].Silent)
}

func TestTheDeathOfAQuietRelaysNodeIsNoticedAsSoonAsAnothers(t *testing.T) {
	w := quietWorld(withASideStep())
	w.play(t, "cut r0.1; run 3600ms")
	require.True(t, w.view(t).Relays[1].Silent)
}

func TestAnOrderOrAHoldWakesEveryQuietRelayAtOnce(t *testing.T) {
	for _, order := range []string{"fast-trip", "hold"} {
		w := quietWorld(withASideStep())
		for r := range 3 {
			w.members[node.Relay(0, r)].device.Fail(model.Failures{Distance: time.Second})
		}
		require.Equal(t, []int{1, 1, 1}, w.commandsIn(t, "order "+order+"; run 20ms"), order)
	}
}

// A crew repeats a hold whose first answer was lost, and goes by the second.
func TestARepeatedHoldConfirmsNoOldReading(t *testing.T) {
	w := quietWorld(withASideStep())
	hold := wire.Ask{Place: []wire.Hold{zoneHold}, ID: "job-41"}
	w.give(t, hold)
	w.run(5 * time.Second)
	head := w.members[headRelay].device
	head.Fail(model.Failures{LosesReports: true, Distance: 100 * time.Millisecond})
	head.TakeControl(3)

	var answer *wire.View
	o := w.desk(0)
	o.Start(o.Order(w.agents(), hold, func(view *wire.View) { answer = view }))
	w.run(time.Second)
	require.False(t, answer.Relays[0].Settled)
	require.True(t, w.view(t).Relays[0].Local)
}

func TestALostGrantLeavesNoQuietRelayUnread(t *testing.T) {
	w := quietWorld(withASideStep())
	head := w.members[headRelay]
	head.device.Fail(model.Failures{LosesReports: true})
	head.device.TakeControl(3)
	head.deaf = true
	w.play(t, "order hold; run 100ms")
	head.deaf = false
	w.run(time.Second)
	require.True(t, w.view(t).Relays[0].Local)
}

func TestAPersonWhoseEventIsLostIsFoundByTheNextPollOrLeader(t *testing.T) {
	for _, wait := range []func(*world){
		func(w *world) { w.run(quietWatch) },
		func(w *world) { w.replaceLeader(t); w.run(time.Second) },
	} {
		w := quietWorld(withASideStep())
		head := w.members[headRelay].device
		head.Fail(model.Failures{LosesReports: true})
		head.TakeControl(3)
		w.run(5 * time.Second)
		require.False(t, w.view(t).Relays[0].Local)
		wait(w)
		require.True(t, w.view(t).Relays[0].Local)
	}
}

func TestAPersonAtAQuietRelayIsSeenAtOnce(t *testing.T) {
	w := quietWorld(withASideStep())
	w.play(t, "panel-3 r0.0; run 20ms")
	require.True(t, w.view(t).Relays[0].Local)
}

func TestAQuietRelayIsReleasedLongAfterItsPersonHasLeft(t *testing.T) {
	w := quietWorld(withASideStep())
	w.play(t, "order fast-trip; run 3s; panel-3 r0.0; run 1s; hand-back r0.0")
	w.rest()
	w.play(t, "order r0.0; run 200ms")
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
}

func TestAReleaseWaitsUntilEveryQuietRelayHasBeenRead(t *testing.T) {
	w := quietWorld(withASideStep())
	w.play(t, "order fast-trip; run 3s; panel-3 r0.0; run 1s; hand-back r0.0")
	w.members[node.Relay(0, 1)].device.Fail(model.Failures{Distance: 3 * time.Second})
	w.rest()
	w.play(t, "order r0.0; run 2800ms")
	require.Equal(t, []plan.Group{3, 4, 4}, w.groups())
	require.False(t, w.view(t).Relays[1].Silent, "its modem may be waking")
	w.run(500 * tick)
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
}

func TestAReleasedRelayStopsReclosingBeforeTheQuietOnesHaveBeenRead(t *testing.T) {
	w := quietWorld(withTwoSideSteps())
	w.play(t, "panel-5 r0.2; run 1s; order fast-trip; run 2s; panel-3 r0.0; run 1s; hand-back r0.0")
	w.members[node.Relay(0, 1)].device.Fail(model.Failures{Distance: 3 * time.Second})
	w.rest()
	require.EqualValues(t, 3, w.groups()[0])
	w.play(t, "order r0.0; run 200ms")
	require.Equal(t, aside, w.groups()[0])
}

// The event comes before the answer to a reading that was made while they were there.
func TestAPersonWhoLeavesDuringAReadingIsSeenToHaveLeft(t *testing.T) {
	w := quietWorld(withASideStep())
	head := w.members[headRelay]
	head.device.Fail(model.Failures{Distance: time.Second})
	w.play(t, "panel-4 r0.0")
	w.rest()
	for before := head.commands; head.commands == before; {
		w.run(100 * tick)
	}
	w.play(t, "run 100ms; hand-back r0.0; run 2s")
	require.False(t, w.view(t).Relays[0].InControl)
}

func TestRepeatsOfAReleaseDoNotPutItOff(t *testing.T) {
	w := quietWorld(withASideStep())
	w.play(t, "order fast-trip; run 3s; panel-3 r0.0; run 1s; hand-back r0.0")
	w.members[node.Relay(0, 1)].device.Fail(model.Failures{Distance: time.Second})
	w.rest()
	for range 4 {
		w.play(t, "order r0.0; run 500ms")
	}
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
}

// A dial that fails takes longer than any leader waits for an answer.
func TestADeadModemThatAnOrderWaitsForIsLeftAlone(t *testing.T) {
	w := quietWorld(withASideStep())
	w.members[headRelay].device.Fail(model.Failures{Distance: device.QuietAnswer + time.Second, Doubt: device.BadPoint})
	w.play(t, "order fast-trip; run 150s")
	require.Equal(t, 2, w.commandsIn(t, "run 100s")[0])
}

// Such news is sent in full, though the node has asked for it to be brief.
func TestNewsAfterALongSilenceLeavesARelayQuietOrMetered(t *testing.T) {
	quiet := quietWorld(withASideStep())
	metered, pole := meteredInFastTrip(t, 3, 1)
	for w, m := range map[*world]*member{quiet: quiet.members[node.Relay(0, 2)], metered: pole} {
		m.deaf = true
		w.run(9 * time.Second)
		m.device.PowerOff()
		m.machine.(*relay.Node).Changed(w.now)
		m.due = 0
		w.run(200 * tick)
		require.True(t, w.view(t).Relays[2].Unreadable)
		require.True(t, w.view(t).Relays[2].Metered)
	}
}

func TestNoSwitchClosesOnAQuietRelaysOldReading(t *testing.T) {
	for _, visited := range []bool{false, true} {
		p := planWithTie()
		w := quietWorld(p)
		if spare := w.members[node.Relay(0, 2)].device; visited {
			spare.Fail(model.Failures{LosesReports: true, Distance: time.Second})
			spare.TakeControl(3)
		}
		w.members[tie].request("asks")
		w.run(4 * time.Second)
		require.Equal(t, !visited, w.position(tie) == plan.Away)
	}
}

func TestAnOperatorIsToldOnlyWhatAQuietRelayHasLatelyShown(t *testing.T) {
	w := quietWorld(withASideStep())
	ask(t, w, &wire.Recover{}, func(known *wire.Recovery) bool {
		require.EqualValues(t, 3, known.Shown.Group)
		return true
	}, headRelay)
}

func TestNoRelayReclosesBeforeAQuietRelaysTagHasBeenRead(t *testing.T) {
	for r := range 3 {
		w := quietWorld(withASideStep())
		normal, tagged := w.groups(), w.members[node.Relay(0, r)].device
		w.play(t, "order fast-trip; run 3s")
		w.rest()
		tagged.Fail(model.Failures{LosesReports: true, Distance: 100 * time.Millisecond})
		tagged.SetTag(true)
		w.play(t, "run 5s; order normal")
		for end := w.now + 3*time.Second; w.now < end; w.run(tick) {
			require.NotContains(t, w.groups(), normal[0], "a relay has left fast trip under a tag")
		}
	}
}

// The tag comes a moment after a reading, and the tagged relay is the slowest to answer the next.
func TestEveryEndOfAFastTripWaitsForAQuietRelaysTag(t *testing.T) {
	waiver := wire.Note{Hold: allSeason.Hold, Terms: wire.Terms{Edition: 9, Mode: plan.Normal, Zones: wire.SetOf(0), Turn: 1}}
	for name, c := range map[string]struct {
		before        []wire.Ask
		end           wire.Ask
		replaceLeader bool
	}{
		"cancelling":   {before: []wire.Ask{{Standing: &allSeason}}, end: wire.Ask{Standing: new(allSeason.Cancelling(wire.Author{}))}},
		"waiver":       {before: []wire.Ask{{Standing: &allSeason}}, end: wire.Ask{Standing: &waiver}},
		"timed end":    {before: []wire.Ask{{Standing: &allDay}}},
		"normal":       {before: []wire.Ask{{Mode: new(1)}}, end: wire.Ask{Mode: new(0)}},
		"new leader":   {before: []wire.Ask{{Mode: new(1)}}, end: wire.Ask{Mode: new(0)}, replaceLeader: true},
		"last release": {before: []wire.Ask{{Mode: new(1), Place: []wire.Hold{zoneHold}}, {Mode: new(0)}}, end: wire.Ask{Release: []wire.Hold{zoneHold}}},
	} {
		t.Run(name, func(t *testing.T) {
			w := quietWorld(withASideStep())
			normal, tagged := w.groups(), w.members[headRelay].device
			w.day = node.TimeOfDay{Sure: morning, Latest: morning}
			for _, order := range c.before {
				w.give(t, order)
			}
			require.Equal(t, fastGroups, w.groups())
			tagged.Fail(model.Failures{LosesReports: true, Distance: time.Second})
			tagged.SetTag(true)

			w.day = node.TimeOfDay{Sure: evening, Latest: evening}
			o := w.desk(0)
			o.Start(o.Order(w.agents(), c.end, func(*wire.View) {}))
			w.staysInFastTrip(t, 100*time.Millisecond)
			if c.replaceLeader {
				w.members[w.leader].start()
			}
			w.staysInFastTrip(t, 6*time.Second)

			tagged.Fail(model.Failures{})
			tagged.SetTag(false)
			w.run(3 * time.Second)
			require.Equal(t, normal, w.groups())
		})
	}
}

func TestTheEndOfAFastTripWaitsForAnUnreadRelayUntilItIsSilent(t *testing.T) {
	w := quietWorld(withASideStep())
	w.play(t, "order fast-trip; run 3s")
	w.members[headRelay].device.Fail(model.Failures{Distance: time.Minute})
	w.play(t, "order normal")
	w.staysInFastTrip(t, time.Second)
	w.run(10 * time.Second)
	require.NotEqual(t, fastGroups[2], w.groups()[2], "it is the first to leave")
}
