package zone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestNoRightIsGivenWhileAnyLeaderMayFindItWithheld(t *testing.T) {
	l, st := inStint(1)
	l.leases.relays[0].number = 1
	require.True(t, l.hearFirstNode(wire.RelayReport{Answered: 1, Group: 2}))
	l.leases.relays[0].Confirm(long)
	require.True(t, st.mayGiveRight(long, 0))

	withheld := ledger.Withheld{{Relay: 0}}
	l.log.proposed(long, &ledger.Entry{Stints: ledger.Stints{1}, Withheld: withheld}, false)
	require.False(t, st.mayGiveRight(long, 0), "the entry in flight may be committed")

	l.log.saved.Withheld, l.log.flight.Withheld = withheld, nil
	require.False(t, st.mayGiveRight(long, 0), "the entry in flight may be lost")
}

// farLink has a round trip to every node.
type farLink struct {
	Link
	trip time.Duration
}

func (f farLink) RoundTrip(node.ID) time.Duration { return f.trip }
func (f farLink) LastTrip(node.ID) time.Duration  { return f.trip }

func TestATripFromBeforeTheTermLengthensNoRight(t *testing.T) {
	l, st := inStint(1)
	l.link = farLink{l.link, 1500 * time.Millisecond}
	require.Zero(t, st.nextRight(long))
	l.leases.relays[0].number = 1
	require.True(t, l.hearFirstNode(wire.RelayReport{Answered: 1, Group: 2}))
	require.Equal(t, 8*time.Second, st.nextRight(long))
}
