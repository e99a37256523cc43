package zone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestNoLeaseIsGrantedWhileALaterLeaderMayCountOnTheirEnd(t *testing.T) {
	leases := func(saved, inFlight bool) bool {
		l := electedOn(node.Modes{}, wire.SwitchReport{})
		l.log.flight = new(ledger.Entry)
		l.log.saved.Countdowns.Leases.Set, l.log.flight.Countdowns.Leases.Set = saved, inFlight
		return l.leases.offer(0, l.sites.permittedTable(), 0, 2).lease > 0
	}
	require.Equal(t, []bool{true, false, false}, []bool{leases(false, false), leases(true, false), leases(false, true)})
}

func TestACountThatIsHandedOnNeverEndsBeforeTheLease(t *testing.T) {
	const term = 100 * time.Millisecond
	var logged ledger.Countdowns
	for passed := term; ; passed += term {
		l := electedOn(node.Modes{Ordered: fastTrip}, wire.SwitchReport{}, waitsForATail)
		l.log.saved.Countdowns = logged
		l.modes.countdowns.meet()
		lease := l.zone.Relays[1].Lease
		require.LessOrEqual(t, passed, lease+term)
		if l.leases.relays[0].Answered = false; l.leases.ended(term) {
			require.Greater(t, passed, node.AtMost(lease))
			return
		}
		logged = l.modes.countdowns.next(term)
	}
}
