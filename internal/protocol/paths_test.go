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

// These tests have relays whose readings are late or in parts, or whose events say more than their readings.

// profile is what all the relays of such a world are like.
type profile struct {
	model.Path
	quiet, tags bool
	// headAlone leaves the other relays with no point for a tag.
	headAlone bool
	// board is that of a process which their nodes share.
	board *node.Board
}

const lag = 10 * time.Second

var (
	frontEnd     = profile{Path: model.Path{Lag: lag, Events: true}}
	quietRelays  = profile{Path: model.Path{Events: true}, quiet: true}
	normalGroups = []plan.Group{3, 3, 3}
)

func (p profile) withTags() profile {
	p.tags = true
	return p
}

// pathWorld is at rest in normal, and leases nothing.
func pathWorld(p profile) *world { return pathWorldWith(p, 50*tick) }

func pathWorldWith(p profile, writeBound time.Duration) *world {
	planned := withASideStep()
	zone := planned.Zones[0]
	for r := range zone.Relays {
		zone.Relays[r].Timeout, zone.Relays[r].WriteBound = 0, writeBound
	}
	w := worldOn(p.board, planned)
	for r := range zone.Relays {
		m, spec := w.members[node.Relay(0, r)], relay.SpecOf(zone, r)
		if spec.Lag, spec.ReadsTag = p.Lag, p.tags && (r == 0 || !p.headAlone); p.quiet {
			spec.Watch = quietWatch
		}
		installed := m.device.Spec()
		installed.Path, installed.Unfenced = p.Path, p.Lag > 0 || p.Unvouched
		m.device.Load(installed)
		m.startWithDriver(spec)
	}
	w.run(50 * time.Second)
	return w
}

func (m *member) startWithDriver(spec relay.Spec) {
	config := m.config()
	m.driver = model.NewDriver(m.device.Spec(), spec.Ageing, m.memory, func() node.Time { return m.w.now }, m)
	m.machine, m.due = relay.Start(m.w.now, config, spec, relay.NoPass, m.driver), 0
}

// orderUntilSelected gives an order for a mode, and returns as a relay is sent its move.
func (w *world) orderUntilSelected(t *testing.T, mode int, m *member) {
	o, before := w.desk(0), m.selections
	o.Start(o.Order(w.agents(), wire.Ask{Mode: &mode}, func(*wire.View) {}))
	w.reaches(t, time.Second, func() bool { return m.selections > before })
}

// failingWayBack has the first relay fail its step out of fast trip, each time after a write bound of 2 s.
func failingWayBack(t *testing.T, p profile) *world {
	w := pathWorldWith(p, 2*time.Second)
	w.play(t, "order fast-trip; run 20s")
	w.members[lastRelay].device.Fail(model.Failures{Writes: model.WritesFailed})
	w.orderUntilSelected(t, 0, w.members[lastRelay])
	return w
}

func pathWorldInFastTrip(t *testing.T, p profile) *world {
	w := pathWorld(p)
	w.play(t, "order fast-trip")
	w.run(5*time.Second + 4*p.Lag)
	require.Equal(t, fastGroups, w.groups())
	return w
}

// reaches fails if something has not come about within a time.
func (w *world) reaches(t *testing.T, within time.Duration, done func() bool) {
	for end := w.now + within; !done(); w.run(tick) {
		require.Less(t, w.now, end, "the relays are on %v", w.groups())
	}
}

func TestNoMoveToNormalIsRepeatedOnceTheZoneNoLongerWantsIt(t *testing.T) {
	for _, order := range []string{"hold", "fast-trip"} {
		for _, after := range []time.Duration{1500 * tick, 8 * time.Second} {
			w := pathWorldInFastTrip(t, frontEnd)
			first := w.members[lastRelay]
			first.device.Fail(model.Failures{Writes: model.WritesFailed})
			before := first.selections
			w.play(t, "order normal")
			w.run(after)
			require.Greater(t, first.selections, before+1, "it is repeated until then")
			w.play(t, "order "+order+"; run 100ms")
			first.device.Fail(model.Failures{})
			w.staysInFastTrip(t, 90*time.Second)
		}
	}
}

func TestAMoveForFireIsStillRepeatedBehindAFrontEnd(t *testing.T) {
	w := pathWorld(frontEnd)
	head := w.members[headRelay].device
	head.Fail(model.Failures{Writes: model.WritesFailed})
	w.play(t, "order fast-trip")
	w.reaches(t, time.Minute, func() bool { return w.members[headRelay].selections > 0 })
	w.run(8 * time.Second)
	head.Fail(model.Failures{})
	w.reaches(t, 28*time.Second, func() bool { return w.groups()[0] != 3 })
}

func TestATagCountsWhileItsRelaysGroupIsInDoubt(t *testing.T) {
	w := pathWorldInFastTrip(t, frontEnd.withTags())
	second := w.members[headRelay]
	second.device.Fail(model.Failures{Writes: model.WritesRefused})
	before := second.selections
	w.play(t, "order normal")
	w.reaches(t, time.Minute, func() bool { return second.selections > before })
	require.NotEqual(t, fastGroups, w.groups())
	second.device.SetTag(true)
	w.run(lag + time.Second)
	require.True(t, w.view(t).Modes.Kept)
	w.reaches(t, time.Minute, func() bool { return w.groups()[2] == 4 })
}

func TestAFastTripOutlastsATagThatAFrontEndHasYetToShow(t *testing.T) {
	w := pathWorldInFastTrip(t, frontEnd.withTags())
	head := w.members[headRelay].device
	head.SetTag(true)
	w.play(t, "order normal")
	w.staysInFastTrip(t, 3*lag)
	head.SetTag(false)
	w.run(7 * lag)
	require.Equal(t, normalGroups, w.groups())
}

func TestATagThatCannotBeReadHoldsItsFeeder(t *testing.T) {
	for name, c := range map[string]struct{ story, end string }{
		"dead modem":           {"run 1ms", "read"},
		"dead modem, override": {"run 1ms", "override"},
		"dead node":            {"cut r0.0", "read"},
	} {
		t.Run(name, func(t *testing.T) {
			w := pathWorldInFastTrip(t, quietRelays.withTags())
			head := w.members[headRelay].device
			head.Fail(model.Failures{LosesReports: true, Doubt: device.BadPoint})
			w.play(t, c.story+"; order normal")
			w.staysInFastTrip(t, 15*time.Second)
			w.replaceLeader(t)
			w.staysInFastTrip(t, 15*time.Second)
			view := w.view(t)
			require.True(t, view.Modes.Kept)
			require.Equal(t, []wire.Hold{{Subject: wire.Tag}}, view.Holds)
			if c.end == "override" {
				w.give(t, wire.Ask{Despite: view.Began + view.Count})
				w.run(5 * time.Second)
				require.NotEqual(t, fastGroups, w.groups())
				return
			}
			head.Fail(model.Failures{})
			w.play(t, "heal r0.0; run 60s")
			require.Equal(t, normalGroups, w.groups())
			require.Empty(t, w.view(t).Holds)
		})
	}
}

func TestANewLeaderKnowsThatARelayWhichItCannotHearHasATag(t *testing.T) {
	p := quietRelays.withTags()
	p.headAlone = true
	w := pathWorldInFastTrip(t, p)
	w.play(t, "cut r0.0")
	w.replaceLeader(t)
	w.play(t, "order normal")
	w.staysInFastTrip(t, 20*time.Second)
}

func TestAStalledWayBackReadsTheTagsAgainBeforeItGoesOn(t *testing.T) {
	w := pathWorldInFastTrip(t, quietRelays.withTags())
	first, head := w.members[lastRelay].device, w.members[headRelay]
	first.SetPickup(true)
	w.play(t, "run 1s; order normal; run 5s")
	require.Zero(t, w.commandsIn(t, "run 10s")[0], "it is left alone while nothing can move")
	head.device.Fail(model.Failures{LosesReports: true})
	head.device.SetTag(true)
	first.SetPickup(false)
	w.staysInFastTrip(t, 10*time.Second)
}

func TestAChoiceBetweenThePartsOfAReadingIsKept(t *testing.T) {
	w := pathWorld(profile{Path: model.Path{Parts: 400 * tick}})
	m := w.members[headRelay]
	m.device.TakeControl(3)
	w.play(t, "run 2s; order fast-trip; run 5s")
	before := m.commands
	w.reaches(t, 2*time.Second, func() bool { return m.commands > before })
	w.play(t, "run 100ms; panel-4 r0.0; run 100ms; hand-back r0.0; run 10s")
	require.EqualValues(t, 4, w.groups()[0])
	require.Zero(t, m.selections)
}

func TestAChoiceThatOnlyEventsShowIsKept(t *testing.T) {
	scanned := frontEnd
	scanned.Scans = true
	for name, p := range map[string]profile{"dead modem": quietRelays, "front end": scanned} {
		t.Run(name, func(t *testing.T) {
			w := pathWorldInFastTrip(t, p)
			w.run(lag - w.now%lag + 100*tick)
			first := w.members[lastRelay].device
			w.orderUntilSelected(t, 0, w.members[lastRelay])
			if p.quiet {
				first.Fail(model.Failures{Doubt: device.BadPoint})
			}
			w.play(t, "run 2s; panel-4 r0.2; run 2s; hand-back r0.2; run 2s")
			first.Fail(model.Failures{})
			w.staysInFastTrip(t, 90*time.Second)
			require.True(t, w.view(t).Relays[2].Local)
		})
	}
}

func TestAVisitThatOnlyEventsShowEndsTheStay(t *testing.T) {
	held := profile{Path: model.Path{Events: true, Held: 5 * time.Second}}
	for _, visit := range []bool{false, true} {
		w := pathWorldInFastTrip(t, held)
		m := w.members[headRelay]
		before := m.commands
		w.reaches(t, 5*time.Second, func() bool { return m.commands > before })
		w.confirmed = nil
		if visit {
			w.play(t, "run 10ms; panel-3 r0.0; run 100ms; panel-4 r0.0; hand-back r0.0")
		}
		w.run(10 * time.Second)
		require.Equal(t, visit, len(w.confirmed) > 0)
		require.False(t, w.view(t).Relays[0].Local, "they left it as it was")
	}
}

func TestAVisitThatAFrontEndShowsLateTakesNoMoveFromTheZone(t *testing.T) {
	w := pathWorld(frontEnd)
	for r := range 3 {
		w.members[node.Relay(0, r)].device.TakeControl(3)
	}
	w.play(t, "run 2s; hand-back r0.0; hand-back r0.1; hand-back r0.2; run 2s; order fast-trip; run 60s")
	require.Equal(t, fastGroups, w.groups())
	for _, heard := range w.view(t).Relays {
		require.False(t, heard.Local)
	}
}

func TestAnOrderOrAHoldIsConfirmedOnlyByANewerReading(t *testing.T) {
	confirmed := map[string]func(wire.RelayView) bool{
		"fast-trip": func(heard wire.RelayView) bool { return !heard.Unasked },
		"hold":      func(heard wire.RelayView) bool { return heard.Settled },
	}
	for order, isConfirmed := range confirmed {
		w := pathWorldInFastTrip(t, frontEnd)
		w.play(t, "order "+order+"; run 9s")
		require.False(t, isConfirmed(w.view(t).Relays[0]), order)
		w.run(2 * time.Second)
		require.True(t, isConfirmed(w.view(t).Relays[0]), order)
	}
}

func TestAMoveThatShowsConfirmsItsOrderAtOnce(t *testing.T) {
	w := pathWorld(frontEnd)
	for r := range 3 {
		prompt := w.members[node.Relay(0, r)].device.Spec()
		prompt.Path.Lag = 0
		w.members[node.Relay(0, r)].device.Load(prompt)
	}
	w.play(t, "order fast-trip; run 2s")
	for _, heard := range w.view(t).Relays {
		require.False(t, heard.Unasked)
	}
}

func TestAHoldHasAMeteredRelayRead(t *testing.T) {
	w, pole := meteredInFastTrip(t, 3, 1)
	pole.cut = true
	w.run(10 * time.Second)
	heard := w.give(t, wire.Ask{Place: []wire.Hold{zoneHold}}).Relays[pole.id.Index()]
	require.False(t, heard.Settled)
}

func TestAQuietRecloserThatHasReportedNobodyIsTurnedRoundAtOnce(t *testing.T) {
	for lost, within := range map[bool]time.Duration{false: time.Second, true: 5500 * tick} {
		w := pathWorldWith(quietRelays, 5*time.Second)
		w.play(t, "order fast-trip; run 30s")
		head := w.members[headRelay].device
		head.Fail(model.Failures{Distance: 100 * tick, LosesReports: lost})
		w.play(t, "order normal")
		w.reaches(t, 30*time.Second, func() bool { return w.groups()[0] == 3 })
		moved := w.now
		w.play(t, "order fast-trip")
		w.reaches(t, within, func() bool { return w.groups()[0] != 3 })
		require.Equal(t, lost, w.now-moved > 5*time.Second, "a person may have chosen that group unseen")
	}
}

func TestASilenceJustAfterAWriteIsShownOnceItsReadingHasFailed(t *testing.T) {
	w := pathWorldWith(profile{}, 2*time.Second)
	m := w.members[lastRelay]
	m.device.Fail(model.Failures{Distance: 100 * tick})
	w.play(t, "run 5s; order fast-trip")
	w.reaches(t, time.Second, func() bool { return m.selections > 0 })
	m.device.Fail(model.Failures{Distance: 3 * time.Second})
	m.device.PowerOff()
	w.run(3700 * tick)
	require.True(t, w.view(t).Relays[2].Silent)
}

// Its memory is lost, as a standby has none.
func TestANodeThatStartsKeepsAChoiceThatOnlyEventsShow(t *testing.T) {
	w := pathWorldInFastTrip(t, quietRelays)
	m := w.members[lastRelay]
	w.orderUntilSelected(t, 0, m)
	m.machine, m.memory = nil, nil
	w.play(t, "run 1s; panel-4 r0.2; run 1s; hand-back r0.2")
	m.device.Send(device.WentTo(5)) // nobody has confirmed it
	m.device.Send(device.WentTo(4))
	spec := relay.SpecOf(w.plan.Zones[0], 2)
	spec.Watch = quietWatch
	m.startWithDriver(spec)
	w.staysInFastTrip(t, 10*time.Second)
	require.True(t, w.view(t).Relays[2].Local)
}

func TestAVisitThatChangesNoGroupLeavesALostMoveTheZones(t *testing.T) {
	w := pathWorld(quietRelays)
	m := w.members[lastRelay]
	m.device.Fail(model.Failures{Writes: model.WritesLost})
	w.orderUntilSelected(t, 1, m)
	m.device.Fail(model.Failures{Doubt: device.BadPoint})
	w.play(t, "run 1s; panel-3 r0.2; run 1s; hand-back r0.2; run 1s")
	m.device.Fail(model.Failures{})
	w.run(10 * time.Second)
	require.Equal(t, fastGroups, w.groups())
}

func TestALeaderThatIsElectedOnTheWayBackWaitsForTheFrontEndToo(t *testing.T) {
	w := pathWorldInFastTrip(t, frontEnd.withTags())
	w.members[headRelay].device.SetTag(true)
	w.play(t, "order normal; run 100ms")
	w.replaceLeader(t)
	w.staysInFastTrip(t, 3*lag)
}

// With a board, the other relays' steps are armed meanwhile.
func TestAStepThatKeepsFailingIsRepeatedOnlyOnFreshTags(t *testing.T) {
	for r := range 4 {
		p := quietRelays.withTags()
		if r >= 2 {
			p.board = node.NewBoard(1)
		}
		w := failingWayBack(t, p)
		w.run(time.Second)
		tagged := w.members[node.Relay(0, r%2)].device
		tagged.Fail(model.Failures{LosesReports: true})
		tagged.Fail(model.Failures{LosesReports: true, Distance: device.QuietAnswer, Doubt: device.BadPoint})
		w.run(4 * time.Second)
		tagged.SetTag(true)
		w.run(10 * time.Second)
		w.members[lastRelay].device.Fail(model.Failures{})
		w.staysInFastTrip(t, 20*time.Second)
	}
}

func TestARelayWhoseMoveIsCalledOffInDoubtLetsItsFeederReachFastTrip(t *testing.T) {
	w := pathWorldInFastTrip(t, profile{Path: model.Path{Unvouched: true, Events: true}})
	m := w.members[node.Relay(0, 1)]
	m.device.Fail(model.Failures{Writes: model.WritesFailed})
	w.orderUntilSelected(t, 0, m)
	m.device.Fail(model.Failures{})
	w.play(t, "order fast-trip")
	for range 3500 {
		w.run(10 * tick)
		require.EqualValues(t, 4, w.groups()[1])
	}
	require.Equal(t, fastGroups, w.groups())
}
