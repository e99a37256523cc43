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

func TestAnOperatorsWordIsNoPermitToCloseAgain(t *testing.T) {
	island := plan.Site{Transfer: true, Island: true, Control: plan.Switched, Bands: []uint16{plan.FullOutput}, Zones: []int{0}}
	for position, permit := range map[plan.Position]wire.Permits{plan.Home: {Home: true}, plan.Away: {Away: true}} {
		s, asks := New(0, node.Config{Outside: deaf{}}, Spec{Site: island, Agents: []int{3}, Remote: true}), position == plan.Away
		s.tell(0, asks, true)
		require.Equal(t, position, s.gear.Position)
		s.tell(0, asks, false)
		require.Equal(t, plan.Open, s.gear.Position)

		s.tell(0, asks, true)
		s.zones[0].permits.Permits = permit
		s.operate(0)
		s.zones[0].permits.Permits = wire.Permits{}
		s.tell(0, asks, false)
		require.Equal(t, position, s.gear.Position, "once it has been permitted, a repeat changes nothing")
	}
}
