package zone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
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
