package zone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestAZoneServesARequestUntilItHasStoppedForFire(t *testing.T) {
	logged := node.Modes{Ordered: fastTrip, In: plainTie, Serves: boundary, Away: true}
	l := electedOn(logged, wire.SwitchReport{Answered: 1, Asking: true}, suppliesOnAFireDay)
	s := &l.switches.all[0]
	require.Equal(t, node.FireOrdered, l.switches.permits(long, s).Declined)
	require.Equal(t, logged, l.next(long), "it may be opening")
	s.attended = true
	require.Zero(t, l.switches.permits(long, s).Declined)
}

func TestAHoldAwaitsASwitchThatIsOnItsWayHome(t *testing.T) {
	l := electedOn(node.Modes{}, withdrawn)
	s, hold := &l.switches.all[0], wire.Hold{Subject: wire.WholeZone}
	s.course.State, s.sent.Number = node.Returning, 1
	l.desk.holds, l.log.saved.Notes = []wire.Hold{hold}, ledger.Book{{Hold: hold, Placed: 1}}
	l.log.saved.Stops.Hold = 1
	require.True(t, l.switches.mayClose(s))
	grant := l.switches.number(long, s, l.switches.permits(long, s))
	require.True(t, l.switches.mayClose(s))
	s.standing.Answered = grant.Number
	require.False(t, l.switches.mayClose(s))
}

func TestOnlyAWithdrawalOpensAClosedHandOperatedSwitch(t *testing.T) {
	l := electedOn(permitted, closed)
	s := &l.switches.all[0]
	s.believe(wire.SwitchReport{Answered: 1, Position: plan.Open, Presumed: true})
	require.Equal(t, permitted, l.next(long))
	require.True(t, l.switches.permits(long, s).Closed)
	s.believe(withdrawn)
	require.Equal(t, node.Leaving, l.next(long).Phase)
}

func TestAPresumedPositionIsNoReadingForANewLog(t *testing.T) {
	for _, presumed := range []bool{true, false} {
		l := electedOn(node.Modes{Unknown: true}, wire.SwitchReport{Answered: 1, Position: plan.Open, Presumed: presumed})
		l.leases.relays[0].report.Group = 3
		_, complete := l.modes.read(long, 0)
		require.Equal(t, !presumed, complete)
	}
}

func TestAnOrderForTheFireModeThatStandsIsNoNewOne(t *testing.T) {
	l := electedOn(node.Modes{}, wire.SwitchReport{}, suppliesOnAFireDay)
	order := wire.Note{Hold: wire.Hold{Subject: wire.StandingOrder}, Terms: wire.Terms{Mode: plan.FastTrip, Zones: wire.SetOf(0)}}
	for _, mode := range []int{fastTrip, 0, fastTrip, fastTrip} {
		order.Placed++
		order.Started++
		l.desk.write(order)
		entry := &ledger.Entry{Modes: node.Modes{Ordered: mode}}
		l.desk.handOver(entry)
		l.log.saved.Fold(entry)
	}
	require.EqualValues(t, 3, l.log.saved.Stops.Fire)
}
