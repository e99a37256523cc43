package site

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

type deaf struct{ node.Outside }

func (deaf) Emit(node.Event) {}

var island = plan.Site{Transfer: true, Island: true, Control: plan.Switched, Bands: []uint16{plan.FullOutput}, Zones: []int{0}}

func TestAnOperatorsWordIsNoPermitToCloseAgain(t *testing.T) {
	for _, position := range []plan.Position{plan.Home, plan.Away} {
		s, asks := New(0, node.Config{Outside: deaf{}}, Spec{Site: island, Agents: []int{3}, Remote: true}), position == plan.Away
		s.tell(0, asks, true)
		require.Equal(t, position, s.gear.Position)
		s.tell(0, asks, false)
		require.Equal(t, plan.Open, s.gear.Position)
	}
}

func TestOnceAPermitHasComeARepeatedRequestChangesNothing(t *testing.T) {
	s := New(0, node.Config{Outside: deaf{}}, Spec{Site: island, Agents: []int{3}, Remote: true})
	s.tell(0, true, true)
	s.zones[0].permits.Permits = wire.Permits{Away: true}
	s.operate(0)
	s.zones[0].permits.Permits = wire.Permits{}
	s.tell(0, true, false)
	require.Equal(t, plan.Away, s.gear.Position)
}

func TestEachWithdrawalNeedsItsOwnLeaveToClose(t *testing.T) {
	for _, isolates := range []bool{false, true} {
		s := New(0, node.Config{Outside: deaf{}}, Spec{Site: island, Agents: []int{3}, Isolates: []bool{isolates}, Remote: true})
		grant := func(p wire.Permits) plan.Position {
			s.zones[0].permits.Permits, s.zones[0].saved = p, s.seq
			s.operate(0)
			s.zones[0].permits.Cleared = s.roll.number
			s.operate(0)
			return s.gear.Position
		}
		s.tell(0, false, false)
		require.Equal(t, plan.Home, grant(wire.Permits{Home: true}))
		s.tell(0, false, false)
		require.Equal(t, plan.Open, s.gear.Position, "its permit is from before the order")
		require.Equal(t, plan.Open, grant(wire.Permits{Barred: true}))
	}
}
