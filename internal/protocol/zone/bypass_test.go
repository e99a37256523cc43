package zone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

var (
	theRelay      = node.Relay(0, 0)
	out, back     = &wire.Bypass{Out: true}, &wire.Bypass{}
	stalled       = node.Modes{Ordered: fastTrip, In: fastTrip, Phase: node.Entering}
	askedBack     = node.Modes{Ordered: fastTrip, In: fastTrip, Out: theRelay, Returning: true}
	backInService = node.Modes{Ordered: fastTrip, In: fastTrip}
)

// sparing is electedOn, where fast trip is proven without the relay and the island is not.
func sparing(logged node.Modes) *Leader {
	l := electedOn(logged, wire.SwitchReport{Answered: 1})
	l.zone.Modes[fastTrip-1].Spares = []int{0}
	return l
}

// addRelay adds one like the first, which has not answered.
func (l *Leader) addRelay() {
	l.zone.Relays = append(l.zone.Relays, l.zone.Relays[0])
	l.leases.known = switching.New(0, l.zone)
	l.leases.relays = append(l.leases.relays, relayState{Contact: peer.New(node.Relay(0, 1), 0)})
	l.people.at, l.modes.words = append(l.people.at, person{}), append(l.modes.words, word{})
}

// letIn is next, after an operator's last word on a relay that has been asked back.
func (l *Leader) letIn(now node.Time) node.Modes {
	l.modes.orderBypass(now, back)
	return l.next(now)
}

func TestOnlyARelayThatAChangeSparesIsDeclaredOutOfIt(t *testing.T) {
	require.True(t, sparing(stalled).modes.orderBypass(long, out))
	require.False(t, sparing(entering).modes.orderBypass(long, out))
}

func TestAtRestARelayIsDeclaredOutOnlyIfTheModeSparesIt(t *testing.T) {
	require.True(t, sparing(backInService).modes.orderBypass(long, out))
	require.False(t, electedOn(backInService, wire.SwitchReport{Answered: 1}).modes.orderBypass(long, out))
}

func TestMaintenanceCannotKeepAFeederFromAModeForFire(t *testing.T) {
	for _, name := range []string{plan.FastTrip, plan.HeadAlone, plan.NoReclose} {
		for _, spares := range [][]int{nil, {0}} {
			l := electedOn(node.Modes{}, wire.SwitchReport{Answered: 1}, func(z *plan.Zone) {
				z.Modes[fastTrip-1].Name, z.Modes[fastTrip-1].Spares, z.Modes[island-1].Spares = name, spares, []int{0}
			})
			require.Equal(t, spares != nil, l.modes.orderBypass(long, out), name)
			require.True(t, l.modes.orderMode(long, fastTrip, stated), name)
		}
	}
}

func TestOnlyOneRelayIsOut(t *testing.T) {
	another := stalled
	another.Out = node.Relay(0, 1)
	l := sparing(stalled)
	l.modes.adopt(another)
	l.log.saved.Modes = another
	require.False(t, l.modes.orderBypass(long, out))
}

func TestWithARelayOutAZoneLeasesNothingAndEntersOnlyModesThatSpareIt(t *testing.T) {
	l := sparing(node.Modes{Out: theRelay})
	require.False(t, l.leases.leasing())
	l.switches.all[0].standing = asking
	require.Equal(t, node.Bypassed, l.switches.declines(&l.switches.all[0]))
	l.zone.Modes[fastTrip-1].Spares = nil
	require.False(t, l.modes.orderMode(long, fastTrip, stated))
	require.Zero(t, electedOn(node.Modes{Ordered: fastTrip, Out: theRelay}, wire.SwitchReport{}).next(long).In, "an order from before")
}

func TestAChangeGoesOnWithoutARelayOnceThatIsLogged(t *testing.T) {
	l := sparing(stalled)
	l.modes.orderBypass(long, out)
	require.False(t, l.modes.isOut(0))
	require.Equal(t, node.Entering, l.next(long).Phase)
	l.log.saved.Modes = l.modes.next()
	l.modes.certified(long, stalled)
	require.Equal(t, node.Closed, l.next(long).Phase)
}

func TestARelayIsSetBeforeItReturns(t *testing.T) {
	l := sparing(askedBack)
	l.log.certificate, l.leases.relays[0].report.Group = &node.Certificate{Groups: l.zone.Paths(&l.zone.Modes[0])[0][1:]}, 2
	require.Equal(t, askedBack, l.letIn(long))
	require.Equal(t, offer{group: 3, from: 2}, l.leases.move(long, 0, 3))
	l.leases.relays[0].report.Group = 3
	require.Equal(t, backInService, l.letIn(long))
}

func TestARelayReturnsOnlyOnTheAnswerToItsLastMove(t *testing.T) {
	l := sparing(askedBack)
	l.leases.number(long, 0, offer{group: 2, from: 3})
	l.leases.relays[0].report.Group = 3
	require.Equal(t, askedBack, l.letIn(long))
	l.leases.relays[0].report.Answered = 1
	require.Equal(t, backInService, l.letIn(long))
}

func TestARelayReturnsOnlyOnceNoChangeIsOpen(t *testing.T) {
	open := askedBack
	open.Phase = node.Entering
	l := sparing(open)
	l.leases.relays[0].report.Group = 3
	require.Equal(t, theRelay, l.letIn(long).Out)
}

func TestARelayReturnsOnlyOnceEveryLeaseHasEnded(t *testing.T) {
	l := sparing(node.Modes{Out: theRelay, Returning: true})
	l.addRelay()
	l.leases.relays[0].report.Group = 2
	require.Equal(t, theRelay, l.letIn(time.Second).Out)
	require.Zero(t, l.letIn(long).Out)
}

func TestANewLogLetsNoBypassOffUntilItsZoneIsAtRest(t *testing.T) {
	require.False(t, sparing(node.Modes{Unknown: true}).modes.orderBypass(long, back))
	require.False(t, sparing(stalled).modes.orderBypass(long, back))
	require.True(t, sparing(backInService).modes.orderBypass(long, back))
}

func TestARelayReturnsOnlyOnAReadingFromAfterItWasAskedBack(t *testing.T) {
	waiting := askedBack
	waiting.Returning = false
	l := sparing(waiting)
	l.leases.relays[0].report.Group = 3
	require.True(t, l.modes.orderBypass(long, back))
	l.log.saved.Modes = l.modes.next()
	require.Equal(t, askedBack, l.letIn(long))
	l.leases.relays[0].report.Answered = l.leases.number(long, 0, offer{}).Number
	require.Equal(t, backInService, l.letIn(long))
}

// Letting a bypassed relay back in takes a second order, which the API gives once the relay is in place. So a request that has
// failed lets nothing in later.
func TestARelayReturnsOnlyOnAWordThatFindsItInPlace(t *testing.T) {
	l := sparing(askedBack)
	l.leases.relays[0].report.Group = 2
	require.Equal(t, askedBack, l.letIn(long))
	l.leases.relays[0].report.Group = 3
	require.Equal(t, askedBack, l.next(long), "the operator may have given up")
	require.True(t, l.modes.orderBypass(long, &wire.Bypass{Prepare: true}))
	require.Equal(t, askedBack, l.letIn(long), "its reading is from before this request")
	l.leases.relays[0].report.Answered = l.leases.number(long, 0, offer{}).Number
	require.Equal(t, backInService, l.letIn(long))
}

// lostWithTwoRelays is an empty log's leader. Both modes have the first relay where it is, and move the
// second, which has not answered. Only the island spares that one.
func lostWithTwoRelays(boundary wire.SwitchReport) *Leader {
	l := electedOn(node.Modes{Unknown: true}, boundary)
	l.addRelay()
	for i := range l.zone.Modes {
		l.zone.Modes[i].Moves = []plan.Move{{To: 3}, {Relay: 1, To: 3}}
	}
	l.zone.Modes[island-1].Spares = []int{1}
	l.leases.relays[0].report.Group = 3
	return l
}

func TestALostModeIsFoundWithoutARelayOnlyIfItSparesIt(t *testing.T) {
	require.True(t, lostWithTwoRelays(withdrawn).modes.findable(long, node.Relay(0, 1)))
	require.False(t, lostWithTwoRelays(wire.SwitchReport{Answered: 1}).modes.findable(long, node.Relay(0, 1)), "it may be in fast trip")
	formed := lostWithTwoRelays(wire.SwitchReport{Answered: 1, Position: plan.Away})
	formed.zone.Modes[island-1].Spares = nil
	require.False(t, formed.modes.findable(long, node.Relay(0, 1)), "it would be followed, but unproven")
}

func TestWhileTheModeIsUnknownOnlyARelayThatItCanDoWithoutIsDeclaredOut(t *testing.T) {
	second := &wire.Bypass{Relay: 1, Out: true}
	require.True(t, lostWithTwoRelays(withdrawn).modes.orderBypass(long, second))
	require.False(t, lostWithTwoRelays(wire.SwitchReport{Answered: 1}).modes.orderBypass(long, second), "it may be in fast trip")
	silent := lostWithTwoRelays(wire.SwitchReport{})
	silent.sites.all[0].Answered = false
	require.False(t, silent.modes.orderBypass(long, second), "it may be in either")
}

func TestNoRelayMovesOnAnOrderThatNeedsTheOneThatIsOut(t *testing.T) {
	l := lostWithTwoRelays(wire.SwitchReport{Answered: 1})
	l.zone.Modes[fastTrip-1].Moves = append(l.zone.Modes[fastTrip-1].Moves, plan.Move{To: 4})
	l.modes.adopt(node.Modes{Unknown: true, Stated: true, Out: node.Relay(0, 1)})
	l.log.saved.Modes = l.modes.next()
	require.Equal(t, node.Modes{Unknown: true, Out: node.Relay(0, 1)}, l.next(long))
}

// remembering is an empty log's leader whose relays are all in fast trip, and one of whose nodes remembers that the other was out.
func remembering() *Leader {
	l := lostWithTwoRelays(wire.SwitchReport{Answered: 1})
	l.zone.Modes[fastTrip-1].Spares = []int{1}
	l.leases.relays[1].Answered, l.leases.relays[1].report.Group = true, 3
	l.leases.relays[0].report.Out = node.Relay(0, 1)
	return l
}

func TestABypassThatIsRememberedKeepsTheModeUnknown(t *testing.T) {
	l, doubting := remembering(), node.Modes{Unknown: true, Doubted: node.Relay(0, 1)}
	require.Equal(t, doubting, l.next(long))
	l.leases.relays[0].report.Out = 0
	require.Equal(t, doubting, l.next(long), "though that node has restarted")
}

func TestOnlyAnOperatorSaysWhetherARememberedRelayIsOut(t *testing.T) {
	for word, want := range map[wire.Bypass]node.ID{{Relay: 1, Out: true}: node.Relay(0, 1), {Relay: 1, InService: true}: 0} {
		l := remembering()
		require.Zero(t, l.next(long).Out)
		l.desk.takeBypass(&link.Message{Arrived: long}, &wire.Ask{Bypass: &word})
		l.log.saved.Modes = l.modes.next()
		require.Equal(t, node.Modes{Ordered: fastTrip, In: fastTrip, Out: want}, l.next(long))
	}
}

func TestARelayThatIsOutCannotBeSaidToBeInService(t *testing.T) {
	require.False(t, sparing(askedBack).modes.orderBypass(long, &wire.Bypass{InService: true}))
}

func TestEveryGrantSaysWhichRelayIsOut(t *testing.T) {
	require.Equal(t, theRelay, sparing(askedBack).leases.number(long, 0, offer{}).Out)
	require.True(t, sparing(node.Modes{Unknown: true}).leases.number(long, 0, offer{}).Unknown)
}
