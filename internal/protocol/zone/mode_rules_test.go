package zone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/pace"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// These tests hold the leader's rules of the model of modes. planted/rules_test.go takes each out in turn.

const (
	fastTrip, island = 1, 2
	// long is after every lease of an earlier leader has ended.
	long = time.Minute
)

var boundary = node.Site(0)

// electedOn returns a leader elected at time 0 on a log, of a zone with one relay and an island's switch.
// Both have answered it, and the switch stands as given. The relay's default is 2, and each mode's 3.
func electedOn(logged node.Modes, standing wire.SwitchReport, edits ...func(*plan.Zone)) *Leader {
	move := []plan.Move{{To: 3}}
	zone := &plan.Zone{
		Sites:  []plan.Site{{Transfer: true, Island: true, Control: plan.Switched, Bands: []uint16{plan.FullOutput}}},
		Relays: []plan.Relay{{Ladder: make([]protection.Settings, 2), Others: make([]protection.Settings, 1), Valid: make([]plan.Conditions, 2), Lease: time.Second}},
		Modes:  []plan.Mode{{Kind: plan.Ordered, Moves: move}, {Kind: plan.Island, Isolated: true, Moves: move}},
	}
	for _, edit := range edits {
		edit(zone)
	}
	l := connect(&tenure{cfg: new(node.Config), zone: zone, link: link.New(node.Config{}), replica: nearReplica{}, alarm: new(node.Alarm), ages: new(Ages), pace: pace.New(len(zone.Sites), 0)}, &ledger.Entry{Modes: logged})
	l.meet(nil)
	l.switches.all[0].standing = standing
	for _, c := range []*peer.Contact{&l.leases.relays[0].Contact, &l.switches.all[0].Contact} {
		c.Answered, c.Usable.Set = true, true
	}
	return l
}

var (
	asking    = wire.SwitchReport{Answered: 1, Position: plan.Open, Asking: true}
	withdrawn = wire.SwitchReport{Answered: 1, Position: plan.Open}
	permitted = node.Modes{In: island, Serves: boundary, Locked: true, Away: true}
	entering  = node.Modes{In: island, Phase: node.Entering, Serves: boundary, Locked: true}
)

// next returns the modes that the leader's next epoch would log.
func (l *Leader) next(now node.Time) node.Modes {
	l.switches.watch(now)
	l.modes.steer(now)
	return l.modes.next()
}

func TestAChangeOpensOnceEveryLeaseHasEnded(t *testing.T) {
	l := electedOn(node.Modes{Ordered: fastTrip}, wire.SwitchReport{})
	require.Zero(t, l.next(time.Second).In)
	require.Equal(t, fastTrip, l.next(long).In)
}

func TestNoLeaseBeginsInAChange(t *testing.T) {
	require.False(t, electedOn(node.Modes{In: fastTrip, Phase: node.Leaving}, wire.SwitchReport{}).leases.leasing())
	require.True(t, electedOn(node.Modes{}, wire.SwitchReport{}).leases.leasing())
}

func TestAChangeClosesOnceEveryRelayHasArrived(t *testing.T) {
	l := electedOn(entering, asking)
	require.Equal(t, entering, l.next(long))
	l.modes.change.Answered(0, 0, 3)
	require.Equal(t, permitted, l.next(long))
}

func TestANewLeaderTakesARelayOfAnOpenChangeToBeAnywhere(t *testing.T) {
	require.NotEmpty(t, electedOn(entering, asking).modes.awaited())
	require.Empty(t, electedOn(permitted, asking).modes.awaited())
}

func TestAMoveBetweenDefaultsNeedsAStamp(t *testing.T) {
	l := electedOn(entering, asking)
	l.log.certificate, l.leases.relays[0].report.Group = &node.Certificate{Groups: []plan.Group{3}}, 2
	l.modes.change.Answered(0, 0, 2)
	require.EqualValues(t, 3, l.modes.shift(long, 0).group)
	l.leases.relays[0].Usable.Set = false
	require.Zero(t, l.modes.shift(long, 0))
	l.leases.relays[0].report.Epoch = 1
	require.EqualValues(t, 3, l.modes.shift(long, 0).group, "an epoch shows that some leader has had a stamp")
}

func TestNoRelayMovesUntilTheSwitchIsLockedOut(t *testing.T) {
	l := electedOn(node.Modes{}, wire.SwitchReport{Answered: 1, Position: plan.Home, Asking: true})
	require.Zero(t, l.next(long).In)
	l.switches.all[0].standing, l.switches.all[0].homeAt = asking, 1
	require.Zero(t, l.next(long).In, "it may yet close on the permit that it has answered")
	l.switches.all[0].standing.Answered = 2
	require.Equal(t, entering, l.next(long))
}

func TestAPermitIsSentOnlyOnceItIsLogged(t *testing.T) {
	l := electedOn(entering, asking)
	l.modes.change.Answered(0, 0, 3)
	require.Equal(t, permitted, l.next(long))
	require.False(t, l.switches.permits(long, &l.switches.all[0]).Away)
	l.log.saved.Modes = l.modes.next()
	require.True(t, l.switches.permits(long, &l.switches.all[0]).Away)
}

func TestAModeIsLeftOnlyOnTheAnswerToTheRevocation(t *testing.T) {
	l := electedOn(permitted, withdrawn)
	l.switches.all[0].awayAt = 1
	require.Equal(t, permitted, l.next(long))
	l.switches.all[0].standing.Answered = 2
	require.Equal(t, node.Leaving, l.next(long).Phase)
}

func TestASwitchClosesHomeOnlyOnceTheRelaysAreBack(t *testing.T) {
	l := electedOn(node.Modes{In: island, Phase: node.Leaving, Serves: boundary, Locked: true}, withdrawn)
	require.False(t, l.switches.permits(long, &l.switches.all[0]).Home)
	l = electedOn(node.Modes{}, withdrawn)
	require.True(t, l.switches.permits(long, &l.switches.all[0]).Home)
}

func TestASwitchsPermitsNeedAStamp(t *testing.T) {
	for _, logged := range []node.Modes{permitted, {}} {
		l := electedOn(logged, asking)
		permits := l.switches.permits(long, &l.switches.all[0])
		require.True(t, permits.Away || permits.Home)
		l.switches.all[0].Usable.Set = false
		permits = l.switches.permits(long, &l.switches.all[0])
		require.False(t, permits.Away || permits.Home)
	}
}

func TestAnEmptyLogIsNotTakenForNormal(t *testing.T) {
	l := electedOn(node.Modes{Unknown: true}, withdrawn)
	require.False(t, l.leases.leasing())
	require.False(t, l.switches.permits(long, &l.switches.all[0]).Home)
}

func TestAZoneFoundInASwitchsModeAssumesItsPermit(t *testing.T) {
	l := electedOn(node.Modes{Unknown: true}, wire.SwitchReport{Answered: 1, Position: plan.Away})
	l.leases.relays[0].report.Group = 3
	require.True(t, l.next(long).Away)
}

// foundOn returns a leader with an empty log, whose relay is on a group and whose switch has long been silent.
func foundOn(group plan.Group) *Leader {
	l := electedOn(node.Modes{Unknown: true}, wire.SwitchReport{})
	l.leases.relays[0].report.Group = group
	l.switches.all[0].Answered, l.switches.all[0].Awaited = false, true
	return l
}

func TestAZoneFoundOffNormalWaitsForEverySwitch(t *testing.T) {
	l := foundOn(3)
	require.True(t, l.next(long).Unknown, "the group of fast trip is the island's too")
	l.switches.all[0].Answered, l.switches.all[0].standing = true, wire.SwitchReport{Answered: 1, Position: plan.Away}
	require.Equal(t, island, l.next(long).In)
}

func TestAZoneWhoseGroupsFitTwoModesTakesNeither(t *testing.T) {
	l := electedOn(node.Modes{Unknown: true}, withdrawn)
	l.leases.relays[0].report.Group = 3
	require.Equal(t, node.Modes{Unknown: true}, l.next(long), "the group of fast trip is the island's too")
	require.False(t, l.switches.permits(long, &l.switches.all[0]).Home)
}

func TestAZoneFoundInTheModeOfAnOpenSwitchKeepsItFromClosingHome(t *testing.T) {
	l := electedOn(node.Modes{Unknown: true}, withdrawn)
	l.zone.Modes[fastTrip-1].Moves, l.leases.relays[0].report.Group = nil, 3
	l.log.saved.Modes = l.next(long)
	require.Equal(t, island, l.modes.in)
	require.False(t, l.switches.permits(long, &l.switches.all[0]).Home)
}

func TestAZoneFoundOffNormalWaitsForEveryLease(t *testing.T) {
	l := electedOn(node.Modes{Unknown: true}, wire.SwitchReport{Answered: 1})
	l.leases.relays[0].report.Group = 3
	require.True(t, l.next(time.Second).Unknown)
	require.False(t, l.next(long).Unknown)
}

func TestAZoneFoundInNormalWaitsForASwitchThatNeedsNoMove(t *testing.T) {
	require.False(t, foundOn(2).next(long).Unknown, "the island cannot have been permitted")
	for modes := range 2 {
		l := foundOn(2)
		l.zone.Modes = l.zone.Modes[:modes]
		l.modes.meet(0)
		require.True(t, l.next(long).Unknown)
	}
}

// After a lost log, a switch may stay silent only if its mode needs moves, the zone is found in `normal`, and no relay is a
// person's.
func TestAZoneThatAPersonMayHavePutInNormalWaitsForEverySwitch(t *testing.T) {
	l := foundOn(2)
	l.people.at[0].holder = aPerson
	require.True(t, l.next(long).Unknown)
}

func TestASwitchThatHasClosedHomeByItselfIsNotLockedOut(t *testing.T) {
	l := electedOn(node.Modes{Serves: boundary, Locked: true}, wire.SwitchReport{Answered: 1, Position: plan.Home, Asking: true})
	require.Equal(t, node.Modes{Serves: boundary}, l.next(long))
}

func TestAStatedModeThatCannotBeReachedLapses(t *testing.T) {
	l := electedOn(node.Modes{Unknown: true, Stated: true}, wire.SwitchReport{Answered: 1, Position: plan.Away})
	l.leases.relays[0].report.Group = 2
	require.Equal(t, node.Modes{Unknown: true}, l.next(long))
}

func TestNoSwitchClosesOntoARelayThatIsBlindForLong(t *testing.T) {
	l := electedOn(entering, asking)
	l.zone.Relays[0].BlindExposes, l.zone.Relays[0].SwitchTime = true, time.Second
	l.leases.relays[0].report.Busy, l.leases.relays[0].sureAt = true, long
	l.modes.change.Answered(0, 0, 3)
	require.Equal(t, entering, l.next(long))
	require.Equal(t, permitted, l.next(long+2*time.Second), "it need not be heard again")
}

func TestAZoneLeavesTheModeThatItIsFoundInOnlyIfAnotherIsStated(t *testing.T) {
	for stated, want := range map[bool]node.Modes{false: {Ordered: fastTrip, In: fastTrip}, true: {In: fastTrip, Phase: node.Leaving}} {
		l := electedOn(node.Modes{Unknown: true, Stated: stated}, wire.SwitchReport{Answered: 1})
		l.leases.relays[0].report.Group = 3
		require.Equal(t, want, l.next(long))
	}
}

func TestNoPermitIsSentThatTheEpochInFlightTakesAway(t *testing.T) {
	l := electedOn(permitted, asking)
	l.log.flight = new(ledger.Entry)
	require.False(t, l.switches.permits(long, &l.switches.all[0]).Away)
	l = electedOn(node.Modes{}, withdrawn)
	l.log.flight = &ledger.Entry{Modes: node.Modes{Serves: boundary, Locked: true}}
	require.False(t, l.switches.permits(long, &l.switches.all[0]).Home)
}

func TestAPersonCountsThoughTheDeviceCanNoLongerBeRead(t *testing.T) {
	l := electedOn(entering, asking)
	l.leases.hear(&link.Message{From: theRelay, Newest: true}, &wire.RelayReport{Unsure: true, Local: true})
	require.True(t, l.people.anyLocal())
}

func TestARepeatedGrantPutsOffNoRenewal(t *testing.T) {
	l, renewal := electedOn(node.Modes{}, wire.SwitchReport{}), offer{group: 1, lease: time.Second / 2}
	l.leases.relays[0].report.Group = renewal.group
	l.leases.number(long, 0, renewal)
	l.leases.relays[0].Awaited = true
	l.leases.number(long+time.Second, 0, renewal)
	require.Equal(t, long, l.leases.relays[0].renewed)
}

func TestAnOperatorsWordForAnIslandIsNoPermit(t *testing.T) {
	for position, want := range map[plan.Position]node.Modes{plan.Open: {In: island, Serves: boundary, Locked: true}, plan.Home: {Unknown: true}} {
		l := electedOn(node.Modes{Unknown: true, Ordered: island}, wire.SwitchReport{Answered: 1, Position: position, Asking: true})
		l.leases.relays[0].report.Group = 3
		require.Equal(t, want, l.next(long))
	}
}

func TestAZoneThatHasLeftASilentSwitchsModeStaysInNormal(t *testing.T) {
	l := electedOn(node.Modes{In: island, Phase: node.Leaving, Serves: boundary, Locked: true}, wire.SwitchReport{})
	l.modes.change.Answered(0, 0, 2)
	require.Zero(t, l.next(long))
	l.log.saved.Modes = l.modes.next()
	l.modes.certified(long, node.Modes{})
	require.Zero(t, l.next(2*long))
}

func TestAZoneServesNoSwitchThatItsPlanNoLongerLogs(t *testing.T) {
	l := electedOn(node.Modes{Serves: boundary, Away: true}, withdrawn, func(z *plan.Zone) { z.Modes, z.Sites[0].Control = nil, "permit" })
	require.Zero(t, l.modes.next())
}

// An entry can be left uncertified on one disk while another plan is rolled out.
func TestAModeThatAnotherPlanNumberedIsNotTakenForThisOnes(t *testing.T) {
	meets := func(logged node.Modes, ordered string) node.Modes {
		l := electedOn(node.Modes{}, wire.SwitchReport{}, func(z *plan.Zone) { z.Modes[fastTrip-1].Name = "fast-trip" })
		l.log.saved.Modes = logged
		l.desk.write(wire.Note{Hold: wire.Hold{Subject: wire.ModeOrder, Index: logged.Ordered}, ID: ordered, Placed: 1})
		l.modes.meet(0)
		return l.modes.next()
	}
	unknown, sound := node.Modes{Unknown: true}, node.Modes{Ordered: fastTrip, In: fastTrip}
	require.Equal(t, sound, meets(sound, "mode fast-trip"))
	require.Equal(t, sound, meets(sound, "3f2a9c01"), "an older release noted no name")
	require.Equal(t, permitted, meets(permitted, ""))
	require.Equal(t, unknown, meets(sound, "mode fast-trip-head"))
	require.Equal(t, unknown, meets(node.Modes{Ordered: island}, ""), "nobody can order an island")
	require.Equal(t, unknown, meets(node.Modes{In: island, Phase: node.Entering}, ""), "and none is entered without its switch")
}
