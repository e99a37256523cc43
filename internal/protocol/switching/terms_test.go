package switching_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// These tests hold the terms of the rules that no run has needed. journal/mutants.md has the rest.

func (p *pair) report(r int, report wire.RelayReport) *pair {
	p.Answered(r, &report, &link.Message{SentAfter: p.now, Arrived: p.now})
	return p
}

func TestARelayWhoseWatchdogHasFailedIsNeverTakenToHaveFallenBack(t *testing.T) {
	p := elect().on(backup, 3, 0).report(primary, wire.RelayReport{Group: 1, WatchdogFailed: true})
	require.Equal(t, node.Never, p.OnDefault(primary))
	require.False(t, p.MayPermit(p.now+60*second, p.table(2)))
}

func TestALateReportLoosensNoDeadline(t *testing.T) {
	p := elect().on(primary, 1, second)
	p.now += second / 2
	_, latest := p.on(primary, 1, second).Deadline(primary)
	require.Less(t, latest, p.now+second)
}

func TestAPersonsGroupCountsAsTheDefault(t *testing.T) {
	require.True(t, elect().report(primary, wire.RelayReport{Group: 1, Local: true}).Only(primary, 3))
}

func TestANewLeaseRevivesNoGroupThatHasLapsed(t *testing.T) {
	p := elect().on(backup, 3, 0).on(primary, 1, second)
	p.now += 10 * second
	p.Granted(p.now, primary, 1, 2, p.now+second)
	require.True(t, p.MayPermit(p.now, p.table(2)))
}

func TestOnlyARelayThatHasAnsweredIsSlowedWithNoLimit(t *testing.T) {
	p := elect().on(primary, 1, second).on(backup, 1, 3*second)
	_, ok := p.MayGrant(p.now, p.table(2), backup, 2)
	require.True(t, ok)
	p.Restarted(backup)
	_, ok = p.MayGrant(p.now, p.table(2), backup, 2)
	require.False(t, ok)
}

func TestARelayKeepsItsGroupWhateverItsBackupMayBeOn(t *testing.T) {
	p := elect().on(primary, 2, second)
	_, ok := p.MayGrant(p.now, p.table(0), primary, 2)
	require.True(t, ok)
}

func TestARelayAheadOfItsGrantsIsNotBelieved(t *testing.T) {
	require.False(t, change(switching.Back).Answered(primary, 0, 4))
}

func TestARelayIsNotTurnedRoundUntilItHasAnswered(t *testing.T) {
	zone := series()
	onBridge := func(d switching.Direction) *switching.Change {
		c := switching.NewChange(zone, &plan.Mode{Moves: []plan.Move{{To: 3}, {To: 2}}})
		require.False(t, c.MayMove(0, d), "its place is unknown")
		c.Answered(0, 0, 3)
		require.True(t, c.MayMove(0, d))
		c.Granted(0, 1, -d)
		return c
	}
	require.False(t, onBridge(switching.Forward).MayMove(0, switching.Forward))
	require.False(t, onBridge(switching.Back).MayMove(0, switching.Back))
}

func TestAChangeWithoutOneRelayKnowsStillWhereTheOthersAre(t *testing.T) {
	zone := series()
	old := switching.NewChange(zone, &zone.Modes[0]).Closed(switching.Forward)
	require.True(t, switching.NewChange(zone, zone.Modes[0].Without(2)).Knowing(old, 2).Arrived(0, switching.Forward))
}

func TestASwitchAtHomeIsClosedOnlyAgainstItsOwnIsolatedMode(t *testing.T) {
	zone, home := series(), []plan.Position{plan.Home}
	require.Equal(t, 0, switching.ClosedAgainst(zone, 2, home))
	zone.Modes[0].Isolated = true
	require.Equal(t, switching.Nobody, switching.ClosedAgainst(zone, 1, home))
	zone.Modes[1].Isolated = false
	require.Equal(t, switching.Nobody, switching.ClosedAgainst(zone, 2, home))
	require.Empty(t, switching.Reading{Zone: zone, Groups: []plan.Group{4, 4, 1}, Positions: home, Out: switching.Nobody}.In(), "its switch is not in that mode")
}

func TestAModeWithNormalsGroupsIsNoSecondReading(t *testing.T) {
	zone := series()
	zone.Modes[0].Moves = nil
	require.Equal(t, []int{0}, switching.Reading{Zone: zone, Groups: []plan.Group{1, 1, 1}, Positions: []plan.Position{plan.Home}, Out: switching.Nobody}.In())
}

func TestABypassedRelaysGroupIsNoEvidence(t *testing.T) {
	_, lies := switching.Reading{Zone: series(), Groups: []plan.Group{1, 1, 4}, Out: 2}.On(0)
	require.True(t, lies)
}

func TestAPersonsLeaseHoldsUpOnlyAnotherRelaysMoveOutOfNormal(t *testing.T) {
	s := leftOn(series(), 1, 1, 1)
	s.Relays[2].Leased = true
	require.Equal(t, goes(3), s.Turn(2), "it is its own")
	s.Mode = new(plan.Mode)
	require.Equal(t, goes(1), s.Turn(0), "it stays in normal")
	s = leftOn(series(), 1, 1, 3)
	s.Relays[0].Leased = true
	require.Equal(t, goes(2), s.Turn(1), "the zone has left normal already")
}

func TestAReleasedRelayGoesStraightIfThatAloneMendsTheMode(t *testing.T) {
	zone := series()
	zone.Modes[0].Moves, zone.Modes[1].Moves = []plan.Move{{To: 2}}, []plan.Move{{To: 4}}
	require.Equal(t, goes(2), leftOn(zone, 4, 1, 1).Turn(0))

	zone.Modes[1] = series().Modes[1]
	s := leftOn(zone, 4, 1, 1)
	s.Relays[1].May = []plan.Group{1, 4}
	require.Equal(t, switching.Turn{WaitsFor: 1, Draws: true}, s.Turn(0), "a relay that is unread may have moved after it")
}
