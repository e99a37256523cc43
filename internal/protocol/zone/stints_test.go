package zone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// inStint leads a zone whose relay has a standby.
func inStint(count ledger.Stint) (*Leader, *stints) {
	l := electedOn(node.Modes{}, withdrawn)
	l.cfg.Standbys, l.log.saved.Stints = []int{0}, ledger.Stints{count}
	l.leases.relays[0].ID = theRelay
	l.leases.stints.meet()
	return l, l.leases.stints
}

func (l *Leader) hearFirstNode(report wire.RelayReport) (admitted bool) {
	m := &link.Message{From: theRelay, Boot: 1, Newest: true, Stamp: time.Hour, SentAfter: long, Arrived: long}
	if admitted = l.leases.stints.admit(m, &report); admitted {
		l.leases.hear(m, &report)
	}
	return admitted
}

func TestARightNeedsAUsableStampAndNoEndInFlight(t *testing.T) {
	l, st := inStint(1)
	right := func() node.Time {
		g := &wire.Grant{Group: 3}
		st.note(long, 0, g)
		return g.Until
	}
	l.leases.relays[0].number = 1
	require.True(t, l.hearFirstNode(wire.RelayReport{Answered: 1, Group: 2}))
	require.Zero(t, right(), "a successor may have been elected before that stamp came")
	l.leases.relays[0].Confirm(long)
	require.Equal(t, time.Hour+shortestRight, right())
	l.log.proposed(0, &ledger.Entry{Stints: ledger.Stints{2}}, false)
	require.Zero(t, right())
}

func TestAStampThatWasLongOnItsWayIsTooOldForAMove(t *testing.T) {
	l, st := inStint(1)
	l.leases.relays[0].number = 1
	require.True(t, l.hearFirstNode(wire.RelayReport{Answered: 1, Group: 2}))
	l.leases.relays[0].Confirm(long)
	require.True(t, st.mayMove(long, 0))
	l.leases.relays[0].Usable.SentAfter -= shortestRight
	require.False(t, st.mayMove(long, 0))
}

// servesAgain has had a relay released, and then gone to its standby and back with no word from that.
func servesAgain(t *testing.T) *Leader {
	l, st := inStint(1)
	l.leases.relays[0].number = 1
	require.True(t, l.hearFirstNode(wire.RelayReport{Answered: 1, Group: 3, Local: true, Choices: 1}))
	l.releaseAt(long, 0)
	require.True(t, l.people.releasing(0))
	for _, count := range []ledger.Stint{2, 3} {
		l.log.saved.Stints = ledger.Stints{count}
		st.begin(long, 0)
	}
	l.leases.relays[0].number = 2
	return l
}

func TestAReportOfAnEarlierStintIsNotHeard(t *testing.T) {
	require.False(t, servesAgain(t).hearFirstNode(wire.RelayReport{Answered: 1, Group: 2, Local: true}))
}

func TestAReleaseEndsWithItsStint(t *testing.T) {
	l := servesAgain(t)
	require.True(t, l.hearFirstNode(wire.RelayReport{Answered: 2, Group: 3, Found: true}))
	require.False(t, l.people.releasing(0), "another person may have chosen that group since")
}

// With no stint, a grant would tell its node that it has no twin, and so needs no right.
func TestAGrantToAVacantRelayLeavesNoNodeAlone(t *testing.T) {
	_, st := inStint(0)
	g := new(wire.Grant)
	st.note(long, 0, g)
	require.True(t, g.StandBy)
}

func TestTheLastStintIsTheFirstNodes(t *testing.T) {
	for count, want := range map[ledger.Stint]ledger.Stint{2: 2, 3: 0} {
		l, st := inStint(count)
		st.standbys = nil
		require.Equal(t, count, st.next(long).Of(0), "it has yet to answer in its stint")
		l.leases.relays[0].number = 1
		l.hearFirstNode(wire.RelayReport{Answered: 1, Group: 2})
		require.Equal(t, want, st.next(long).Of(0))
	}
}

// farReplica has a round trip, and was last followed at a time.
type farReplica struct {
	Replica
	trip      time.Duration
	confirmed node.Time
}

func (f farReplica) RoundTrip() time.Duration { return f.trip }
func (f farReplica) Confirmed() node.Time     { return f.confirmed }

func TestARightIsNoLongerThanTheLogSays(t *testing.T) {
	l, st := inStint(1)
	l.replica = farReplica{trip: 4 * time.Second, confirmed: long}
	length := func() time.Duration { _, length := st.rights.inStint(0); return length }
	require.Equal(t, shortestRight, length())
	longer := st.nextRight(long)
	l.log.proposed(long, &ledger.Entry{Right: longer}, false)
	require.Equal(t, shortestRight, length(), "that entry may be lost")
	l.log.saved.Right, l.log.flight = longer, nil
	require.Equal(t, 15*time.Second, length())

	st.rights.giveInStint(0)
	l.replica = nearReplica{}
	require.Equal(t, longer, st.nextRight(long+9*time.Second), "the right that was given still runs for over 5 s")
	require.Zero(t, st.nextRight(long+11*time.Second))
}

func TestALeaderThatIsNotFollowedGivesNoLongerRights(t *testing.T) {
	l := electedOn(node.Modes{}, withdrawn)
	l.replica, l.leases.relays[0].ID, l.leases.relays[0].number = farReplica{confirmed: long}, theRelay, 1
	require.True(t, l.hearFirstNode(wire.RelayReport{Answered: 1, Group: 2}))
	g := &wire.Grant{Group: 3}
	l.leases.stints.note(long+time.Minute, 0, g)
	require.Equal(t, time.Hour+node.LongestRight, g.Until)
}

func TestANewLeaderWaitsOutTheLoggedLength(t *testing.T) {
	l, st := inStint(0)
	l.log.saved.Right = 15 * time.Second
	st.meet()
	for _, id := range []node.ID{theRelay, theRelay.Twin()} {
		st.admit(&link.Message{From: id, Boot: 1, Newest: true}, new(wire.RelayReport))
	}
	require.Zero(t, st.next(l.elected+15*time.Second).Of(0))
	require.EqualValues(t, 1, st.next(l.elected+16*time.Second).Of(0))
}
