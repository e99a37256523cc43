package zone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Sites that keep rising again could keep a relay from ever speeding up. So once one has waited 120 ms, each site gives up any
// cap above its wish, and gets no permit until the relay has moved or has waited 480 ms.
func TestPermitsWaitOnlyAWhileAndOnlyForAFall(t *testing.T) {
	for wish, falling := range map[plan.Level]bool{0: true, 1: false} {
		l := electedOn(node.Modes{}, wire.SwitchReport{})
		l.log.certificate, l.leases.relays[0].report.Group = &node.Certificate{Epoch: 1, Groups: []plan.Group{1}}, 2
		l.sites.all[0] = *promising()
		l.sites.all[0].report.Wish = wish
		require.False(t, l.sites.permitsWait(long))
		require.Equal(t, falling, l.sites.permitsWait(long+turnBegins))
		require.False(t, l.sites.permitsWait(long+turnEnds))
	}
}

func TestAMoveRenewsNothingUntilItIsMade(t *testing.T) {
	for group, renewed := range map[plan.Group]node.Time{1: long, 2: 0} {
		l := electedOn(node.Modes{}, wire.SwitchReport{})
		l.leases.relays[0].report.Group = 2
		l.leases.number(long, 0, offer{group: 1})
		l.hearAt(long, wire.RelayReport{Answered: 1, Group: group})
		require.Equal(t, renewed, l.leases.relays[0].renewed)
	}
}
