package zone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func (l *Leader) hearAt(at node.Time, report wire.RelayReport) {
	l.leases.hear(&link.Message{From: theRelay, Newest: true, SentAfter: at, Arrived: at}, &report)
}

// releaseAt has a release arrive that was given so long ago.
func (l *Leader) releaseAt(at node.Time, age time.Duration) {
	l.people.restore(&link.Message{Stamp: time.Hour, SentAfter: at, Arrived: at}, &wire.Ask{Release: []wire.Hold{{Subject: wire.OneRelay}}, Given: time.Hour - age})
}

func TestAReleaseIsNotAboutALaterChoice(t *testing.T) {
	for age, counts := range map[time.Duration]bool{time.Second: true, 3 * time.Second: false} {
		l := electedOn(node.Modes{}, withdrawn)
		l.hearAt(long, wire.RelayReport{Group: 3, Local: true, Choices: 1})
		l.releaseAt(long+2*time.Second, age)
		require.Equal(t, counts, l.people.at[0].release != nil)
	}
}

func TestTheNextChoiceEndsARelease(t *testing.T) {
	for choices, stands := range map[uint64]bool{1: true, 2: false} {
		l := electedOn(node.Modes{}, withdrawn)
		l.hearAt(long, wire.RelayReport{Group: 3, Local: true, Choices: 1})
		l.releaseAt(long, 0)
		l.hearAt(long+time.Second, wire.RelayReport{Group: 3, Local: true, Choices: choices})
		require.Equal(t, stands, l.people.at[0].release != nil)
	}
}

func TestARelayThatItsNodeTakesForAPersonsNeedsAReleaseEvenInItsPlace(t *testing.T) {
	l := electedOn(node.Modes{}, withdrawn)
	l.log.certificate = &node.Certificate{Groups: []plan.Group{2}}
	l.hearAt(long, wire.RelayReport{Group: 2, Local: true, Found: true, Choices: 1})
	require.Zero(t, l.modes.shift(2*long, 0))
	l.releaseAt(2*long, 0)
	l.log.saved.Released = l.people.releases()
	require.Equal(t, offer{group: 2, from: 2, putBack: true}, l.modes.shift(2*long, 0))
}

func TestAPersonsGroupOutlastsBothNodeAndLeader(t *testing.T) {
	first := electedOn(entering, asking)
	first.hearAt(long, wire.RelayReport{Group: 3, Local: true, Choices: 1})
	require.Equal(t, []plan.Group{3}, first.people.chosen())
	// A node that has itself moved the relay since it started knows better than the log.
	for _, found := range []bool{true, false} {
		l := electedOn(entering, asking)
		l.log.saved.Chosen = first.people.chosen()
		l.people.meet()
		l.desk.certifiedPasses, l.log.saved.Floors = make([]wire.Pass, 1), make([]plan.Group, 1)
		require.True(t, l.describeRelay(0, 0).Local, "or a release that comes too early would pass for done")
		l.hearAt(long, wire.RelayReport{Group: 3, Found: found})
		require.Equal(t, found, l.people.anyLocal())
	}
}

// releasedTogether has people leave both relays of a zone in normal on fast trip's groups, and has both released.
func releasedTogether() *Leader {
	l := lostWithTwoRelays(wire.SwitchReport{Answered: 1})
	l.modes.adopt(node.Modes{})
	l.log.saved.Modes, l.log.certificate = node.Modes{}, &node.Certificate{Groups: []plan.Group{2, 2}}
	for r := range l.leases.relays {
		l.leases.relays[r].Usable.Set = true
		l.leases.hear(&link.Message{From: node.Relay(0, r), Newest: true}, &wire.RelayReport{Group: 3, Local: true, Choices: 1})
		l.people.restore(new(link.Message), &wire.Ask{Release: []wire.Hold{{Subject: wire.OneRelay, Index: r}}})
	}
	return l
}

func TestAReleaseActsOnlyOnceItIsLogged(t *testing.T) {
	l := releasedTogether()
	require.Zero(t, l.modes.shift(long, 0))
	l.log.saved.Released = l.people.releases()
	require.EqualValues(t, 2, l.modes.shift(long, 0).group)
}

func TestReleasedRelaysMoveOneAtATime(t *testing.T) {
	l := releasedTogether()
	l.log.saved.Released = l.people.releases()
	number := l.leases.number(long, 0, l.modes.shift(long, 0)).Number
	require.Zero(t, l.modes.shift(long, 1))
	l.hearAt(long, wire.RelayReport{Group: 2, Answered: number})
	require.EqualValues(t, 2, l.modes.shift(long, 1).group)
}

// An order to take a relay back stands until the relay is back, a person makes another choice, or the node restarts or loses
// sight of the relay.
func TestARestartOfItsNodeEndsARelease(t *testing.T) {
	l := releasedTogether()
	l.leases.hear(&link.Message{From: theRelay, Newest: true, Boot: 2}, &wire.RelayReport{Group: 3, Found: true})
	require.Nil(t, l.people.at[0].release)
}
