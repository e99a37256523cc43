package switchgear

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// grant gives a switch its zone's next permits, and returns its state.
func (s *Switch) grant(permits wire.Permits) node.SwitchState {
	s.Permit(s.order.toldAt+1, 0, &wire.SiteGrant{WishNumber: s.site.WishNumber(), Switch: &wire.SwitchGrant{Number: s.permits.zones[0].Number + 1, Permits: permits}})
	s.advance(0)
	return s.course.State
}

func TestAFireOrderStopsOnlySwitchgearThatIsReadAtHome(t *testing.T) {
	s, fire := remote(island), wire.Permits{Declined: node.FireOrdered}
	s.equipment, s.course.State = struct{ device.Switch }{}, node.Requested
	require.True(t, s.grant(fire).Ordered(), "an opening may be on its way")
	s.reading.known, s.reading.Position = true, plan.Open
	require.True(t, s.grant(fire).Ordered(), "its load is dead")
	s.reading.Position = plan.Home
	require.Equal(t, node.Void, s.grant(fire))
}

func TestAFireOrderThatIsOverStopsAnEarlierRequest(t *testing.T) {
	s := remote(island)
	s.equipment, s.course.State, s.reading.known, s.course.obeyedAt = struct{ device.Switch }{}, node.Requested, true, time.Hour
	for _, old := range []uint64{3, 0, 3} {
		require.True(t, s.grant(wire.Permits{Fired: old}).Ordered())
	}
	require.Equal(t, node.Void, s.grant(wire.Permits{Fired: 5}))
}

func TestEachNewHoldStopsAWithdrawalOnce(t *testing.T) {
	s := remote(island)
	for _, step := range []struct {
		hold uint64
		want node.SwitchState
	}{{3, node.Halted}, {3, node.Returning}, {5, node.Halted}, {3, node.Returning}, {0, node.Returning}} {
		s.order.toldAt++
		s.tell(0, false, false)
		require.Equal(t, step.want, s.grant(wire.Permits{Hold: step.hold, Held: step.hold != 0}), step)
	}
}

func TestAFastTripThatIsHeardLateStopsOnlyARequestFromBeforeIt(t *testing.T) {
	for age, stopped := range map[time.Duration]bool{time.Second: true, 3 * time.Second: false} {
		s := remote(island)
		s.grant(wire.Permits{})
		s.equipment, s.course.State, s.reading.known, s.order.asks, s.order.toldAt = struct{ device.Switch }{}, node.Requested, true, true, 8*time.Second
		s.hearOrders(10*time.Second, 0, &wire.SwitchGrant{FiredFor: age, Permits: wire.Permits{Fire: true}})
		s.advance(10 * time.Second)
		require.Equal(t, stopped, s.course.State == node.Void)
	}
}

func TestASecondFireOrderStopsARequestThoughTheFirstWasNotHeardToEnd(t *testing.T) {
	s := remote(island)
	s.equipment, s.course.State, s.reading.known = struct{ device.Switch }{}, node.Requested, true
	require.True(t, s.grant(wire.Permits{Fire: true, Fired: 3, FromFastTrip: true}).Ordered())
	require.Equal(t, node.Void, s.grant(wire.Permits{Fire: true, Fired: 5, FromFastTrip: true}))
}

func TestARequestBeforeTheFirstGrantHidesNoHeldClosing(t *testing.T) {
	for _, first := range []bool{true, false} {
		s := remote(island)
		s.origin = origin{homeUnfenced: true, stirred: true}
		if !first {
			s.grant(wire.Permits{})
		}
		s.grant(wire.Permits{Accepted: true})
		require.Equal(t, first, s.write.held.of(moveTo(plan.Away)).Open())
	}
}
