package zone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestALeaseThatNeedsItsSpareTimeAllowsNoDeferral(t *testing.T) {
	length := func(trip time.Duration) time.Duration {
		l := electedOn(node.Modes{}, wire.SwitchReport{}, func(z *plan.Zone) { z.Relays[0].Timeout = time.Second / 3 })
		l.leases.relays[0].period = longestPeriod
		l.leases.relays[0].fitLease(&l.zone.Relays[0], trip)
		l.deferral.begin(time.Hour, false, nil)
		return l.deferralEnds() - time.Hour
	}
	require.GreaterOrEqual(t, length(5*time.Millisecond), 250*time.Millisecond)
	require.LessOrEqual(t, length(130*time.Millisecond), time.Duration(0))
}
