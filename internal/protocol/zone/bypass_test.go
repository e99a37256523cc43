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

// letIn is next, after an operator's last word on a relay that has been asked back.
func (l *Leader) letIn(now node.Time) node.Modes {
	l.orderBypass(now, back)
	return l.next(now)
}

func TestOnlyARelayThatAChangeSparesIsDeclaredOutOfIt(t *testing.T) {
	require.True(t, sparing(stalled).orderBypass(long, out))
	require.False(t, sparing(entering).orderBypass(long, out))
	require.False(t, sparing(backInService).orderBypass(long, out), "no change is open")
}

func TestOnlyOneRelayIsOut(t *testing.T) {
	another := stalled
	another.Out = node.Relay(0, 1)
	l := sparing(stalled)
	l.modes, l.saved.Modes = another, another
	require.False(t, l.orderBypass(long, out))
}

func TestWithARelayOutAZoneLeasesNothingAndEntersOnlyModesThatSpareIt(t *testing.T) {
	l := sparing(node.Modes{Out: theRelay})
	require.False(t, l.leasing())
	l.sites[0].standing = asking
	require.Equal(t, node.Bypassed, l.declines(&l.sites[0]))
	l.zone.Modes[fastTrip-1].Spares = nil
	require.False(t, l.orderMode(long, fastTrip))
	require.Zero(t, electedOn(node.Modes{Ordered: fastTrip, Out: theRelay}, wire.SwitchReport{}).next(long).In, "an order from before")
}

func TestAChangeGoesOnWithoutARelayOnceThatIsLogged(t *testing.T) {
	l := sparing(stalled)
	l.orderBypass(long, out)
	require.False(t, l.isOut(0))
	require.Equal(t, node.Entering, l.next(long).Phase)
	l.saved.Modes = l.modes
	l.certifyModes(long, stalled)
	require.Equal(t, node.Closed, l.next(long).Phase)
}

func TestARelayIsSetBeforeItReturns(t *testing.T) {
	l := sparing(askedBack)
	l.certificate, l.relays[0].report.Group = &node.Certificate{Groups: l.zone.Paths(&l.zone.Modes[0])[0][1:]}, 2
	require.Equal(t, askedBack, l.letIn(long))
	require.Equal(t, offer{group: 3, from: 2}, l.move(long, 0, 3))
	l.relays[0].report.Group = 3
	require.Equal(t, backInService, l.letIn(long))
}

func TestARelayReturnsOnlyOnTheAnswerToItsLastMove(t *testing.T) {
	l := sparing(askedBack)
	l.number(long, 0, offer{group: 2, from: 3})
	l.relays[0].report.Group = 3
	require.Equal(t, askedBack, l.letIn(long))
	l.relays[0].report.Answered = 1
	require.Equal(t, backInService, l.letIn(long))
}

func TestARelayReturnsOnlyOnceNoChangeIsOpen(t *testing.T) {
	open := askedBack
	open.Phase = node.Entering
	l := sparing(open)
	l.relays[0].report.Group = 3
	require.Equal(t, theRelay, l.letIn(long).Out)
}

func TestARelayReturnsOnlyOnceEveryLeaseHasEnded(t *testing.T) {
	l := sparing(node.Modes{Out: theRelay, Returning: true})
	l.zone.Relays = append(l.zone.Relays, l.zone.Relays[0])
	l.known = switching.New(0, l.zone)
	l.relays = append(l.relays, relayState{Contact: peer.New(node.Relay(0, 1), 0)})
	l.relays[0].report.Group = 2
	require.Equal(t, theRelay, l.letIn(time.Second).Out)
	require.Zero(t, l.letIn(long).Out)
}

func TestANewLogLetsNoBypassOffUntilItsZoneIsAtRest(t *testing.T) {
	require.False(t, sparing(node.Modes{Unknown: true}).orderBypass(long, back))
	require.False(t, sparing(stalled).orderBypass(long, back))
	require.True(t, sparing(backInService).orderBypass(long, back))
}

func TestARelayReturnsOnlyOnAReadingFromAfterItWasAskedBack(t *testing.T) {
	waiting := askedBack
	waiting.Returning = false
	l := sparing(waiting)
	l.relays[0].report.Group = 3
	require.True(t, l.orderBypass(long, back))
	l.saved.Modes = l.modes
	require.Equal(t, askedBack, l.letIn(long))
	l.relays[0].report.Answered = l.number(long, 0, offer{}).Number
	require.Equal(t, backInService, l.letIn(long))
}

func TestARelayReturnsOnlyOnAWordThatFindsItInPlace(t *testing.T) {
	l := sparing(askedBack)
	l.relays[0].report.Group = 2
	require.Equal(t, askedBack, l.letIn(long))
	l.relays[0].report.Group = 3
	require.Equal(t, askedBack, l.next(long), "the operator may have given up")
	require.True(t, l.orderBypass(long, &wire.Bypass{Prepare: true}))
	require.Equal(t, askedBack, l.letIn(long), "its reading is from before this request")
	l.relays[0].report.Answered = l.number(long, 0, offer{}).Number
	require.Equal(t, backInService, l.letIn(long))
}

// lostWithTwoRelays is an empty log's leader. Both modes have the first relay where it is, and move the
// second, which has not answered. Only the island spares that one.
func lostWithTwoRelays(boundary wire.SwitchReport) *Leader {
	l := electedOn(node.Modes{Unknown: true}, boundary)
	l.zone.Relays = append(l.zone.Relays, l.zone.Relays[0])
	for i := range l.zone.Modes {
		l.zone.Modes[i].Moves = []plan.Move{{To: 3}, {Relay: 1, To: 3}}
	}
	l.zone.Modes[island-1].Spares = []int{1}
	l.known = switching.New(0, l.zone)
	l.relays = append(l.relays, relayState{Contact: peer.New(node.Relay(0, 1), 0)})
	l.relays[0].report.Group = 3
	return l
}

func TestALostModeIsFoundWithoutARelayOnlyIfItSparesIt(t *testing.T) {
	require.True(t, lostWithTwoRelays(withdrawn).findable(long, node.Relay(0, 1)))
	require.False(t, lostWithTwoRelays(wire.SwitchReport{Answered: 1}).findable(long, node.Relay(0, 1)), "it may be in fast trip")
	formed := lostWithTwoRelays(wire.SwitchReport{Answered: 1, Position: plan.Away})
	formed.zone.Modes[island-1].Spares = nil
	require.False(t, formed.findable(long, node.Relay(0, 1)), "it would be followed, but unproven")
}

func TestWhileTheModeIsUnknownOnlyARelayThatItCanDoWithoutIsDeclaredOut(t *testing.T) {
	second := &wire.Bypass{Relay: 1, Out: true}
	require.True(t, lostWithTwoRelays(withdrawn).orderBypass(long, second))
	require.False(t, lostWithTwoRelays(wire.SwitchReport{Answered: 1}).orderBypass(long, second), "it may be in fast trip")
	silent := lostWithTwoRelays(wire.SwitchReport{})
	silent.sites[0].Answered = false
	require.False(t, silent.orderBypass(long, second), "it may be in either")
}

func TestNoRelayMovesOnAnOrderThatNeedsTheOneThatIsOut(t *testing.T) {
	l := lostWithTwoRelays(wire.SwitchReport{Answered: 1})
	l.zone.Modes[fastTrip-1].Moves = append(l.zone.Modes[fastTrip-1].Moves, plan.Move{To: 4})
	l.modes = node.Modes{Unknown: true, Stated: true, Out: node.Relay(0, 1)}
	l.saved.Modes = l.modes
	require.Equal(t, node.Modes{Unknown: true, Out: node.Relay(0, 1)}, l.next(long))
}

// remembering is an empty log's leader whose relays are all in fast trip, and one of whose nodes remembers that the other was out.
func remembering() *Leader {
	l := lostWithTwoRelays(wire.SwitchReport{Answered: 1})
	l.zone.Modes[fastTrip-1].Spares = []int{1}
	l.relays[1].Answered, l.relays[1].report.Group = true, 3
	l.relays[0].report.Out = node.Relay(0, 1)
	return l
}

func TestABypassThatIsRememberedKeepsTheModeUnknown(t *testing.T) {
	l, doubting := remembering(), node.Modes{Unknown: true, Doubted: node.Relay(0, 1)}
	require.Equal(t, doubting, l.next(long))
	l.relays[0].report.Out = 0
	require.Equal(t, doubting, l.next(long), "though that node has restarted")
}

func TestOnlyAnOperatorSaysWhetherARememberedRelayIsOut(t *testing.T) {
	for word, want := range map[wire.Bypass]node.ID{{Relay: 1, Out: true}: node.Relay(0, 1), {Relay: 1, InService: true}: 0} {
		l := remembering()
		require.Zero(t, l.next(long).Out)
		l.takeBypass(&link.Message{Arrived: long}, &wire.Ask{Bypass: &word})
		l.saved.Modes = l.modes
		require.Equal(t, node.Modes{Ordered: fastTrip, In: fastTrip, Out: want}, l.next(long))
	}
}

func TestARelayThatIsOutCannotBeSaidToBeInService(t *testing.T) {
	require.False(t, sparing(askedBack).orderBypass(long, &wire.Bypass{InService: true}))
}

func TestEveryGrantSaysWhichRelayIsOut(t *testing.T) {
	require.Equal(t, theRelay, sparing(askedBack).number(long, 0, offer{}).Out)
	require.True(t, sparing(node.Modes{Unknown: true}).number(long, 0, offer{}).Unknown)
}
