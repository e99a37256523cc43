package site

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func remoteIsland() *Site {
	return New(0, node.Config{Outside: deaf{}}, Spec{Site: island, Agents: []int{3}, Remote: true})
}

// grant gives a switch its zone's next permits, and returns its state.
func (s *Site) grant(permits wire.Permits) node.SwitchState {
	p := &s.zones[0]
	s.permit(s.gear.toldAt+1, p, &wire.SiteGrant{WishNumber: s.wishNumber, Switch: &wire.SwitchGrant{Number: p.permits.Number + 1, Permits: permits}})
	s.advance(0)
	return s.gear.State
}

func TestAFireOrderStopsOnlySwitchgearThatIsReadAtHome(t *testing.T) {
	s, fire := remoteIsland(), wire.Permits{Declined: node.FireOrdered}
	g := s.gear
	g.equipment, g.State = struct{ device.Switch }{}, node.Requested
	require.True(t, s.grant(fire).Ordered(), "an opening may be on its way")
	g.known, g.Position = true, plan.Open
	require.True(t, s.grant(fire).Ordered(), "its load is dead")
	g.Position = plan.Home
	require.Equal(t, node.Void, s.grant(fire))
}

func TestAFireOrderThatIsOverStopsAnEarlierRequest(t *testing.T) {
	s := remoteIsland()
	g := s.gear
	g.equipment, g.State, g.known, g.obeyedAt = struct{ device.Switch }{}, node.Requested, true, time.Hour
	for _, old := range []uint64{3, 0, 3} {
		require.True(t, s.grant(wire.Permits{Fired: old}).Ordered())
	}
	require.Equal(t, node.Void, s.grant(wire.Permits{Fired: 5}))
}

func TestEachNewHoldStopsAWithdrawalOnce(t *testing.T) {
	s := remoteIsland()
	for _, step := range []struct {
		hold uint64
		want node.SwitchState
	}{{3, node.Halted}, {3, node.Returning}, {5, node.Halted}, {3, node.Returning}, {0, node.Returning}} {
		s.gear.toldAt++
		s.tell(0, false, false)
		require.Equal(t, step.want, s.grant(wire.Permits{Hold: step.hold, Held: step.hold != 0}), step)
	}
}

func TestAFastTripThatIsHeardLateStopsOnlyARequestFromBeforeIt(t *testing.T) {
	for age, stopped := range map[time.Duration]bool{time.Second: true, 3 * time.Second: false} {
		s := remoteIsland()
		s.grant(wire.Permits{})
		g := s.gear
		g.equipment, g.State, g.known, g.wanted, g.toldAt = struct{ device.Switch }{}, node.Requested, true, true, 8*time.Second
		s.hearOrders(10*time.Second, &s.zones[0], &wire.SwitchGrant{FiredFor: age, Permits: wire.Permits{Fire: true}})
		s.advance(10 * time.Second)
		require.Equal(t, stopped, g.State == node.Void)
	}
}

func TestASecondFireOrderStopsARequestThoughTheFirstWasNotHeardToEnd(t *testing.T) {
	s := remoteIsland()
	g := s.gear
	g.equipment, g.State, g.known = struct{ device.Switch }{}, node.Requested, true
	require.True(t, s.grant(wire.Permits{Fire: true, Fired: 3, FromFastTrip: true}).Ordered())
	require.Equal(t, node.Void, s.grant(wire.Permits{Fire: true, Fired: 5, FromFastTrip: true}))
}

func TestARequestBeforeTheFirstGrantHidesNoHeldClosing(t *testing.T) {
	for _, first := range []bool{true, false} {
		s := remoteIsland()
		s.gear.origin = origin{homeUnfenced: true, stirred: true}
		if !first {
			s.grant(wire.Permits{})
		}
		s.grant(wire.Permits{Accepted: true})
		require.Equal(t, first, s.gear.held.of(moveTo(plan.Away)).Open())
	}
}
