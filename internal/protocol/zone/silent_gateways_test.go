package zone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Gateways that run a later plan are not heard, and the log may have no word of their fences.
func TestATieThatMovesNoRelayGetsNoPermitWhileEveryGatewayIsSilent(t *testing.T) {
	covered := func(z *plan.Zone) { z.Sites[0].Island, z.Modes = false, z.Modes[:fastTrip] }
	for _, silent := range []bool{false, true} {
		l := electedOn(node.Modes{}, asking, covered)
		l.leases.relays[0].Awaited = silent
		logged := l.next(long)
		require.Equal(t, boundary, logged.Serves)
		require.Equal(t, !silent, logged.Away)
	}
}
