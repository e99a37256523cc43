package zone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestATieIsServedFromNormalWhileTheFastTripLacksARelay(t *testing.T) {
	const fast, tie, tieInFastTrip = 1, 2, 3
	zone := &plan.Zone{Modes: []plan.Mode{
		{Name: plan.FastTrip, Kind: plan.Ordered},
		{Name: "tie", Kind: plan.Restoration},
		{Name: "tie+fast-trip", Kind: plan.Restoration, From: plan.FastTrip},
	}}
	open := node.Modes{Ordered: fast, In: fast, Phase: node.Entering, Out: theRelay}
	require.Equal(t, tie, ModeFor(zone, 0, open))
	zone.Modes[fast-1].Spares = []int{0}
	require.Equal(t, tieInFastTrip, ModeFor(zone, 0, open))
}

func TestANeededRelayReturnsOnlyOnceEveryOtherIsKnownToBeOnNormalsCurves(t *testing.T) {
	l := electedOn(node.Modes{Ordered: fastTrip, In: fastTrip, Phase: node.Entering, Out: theRelay, Returning: true}, wire.SwitchReport{Answered: 1})
	l.addRelay()
	l.zone.Modes[fastTrip-1].Name = plan.FastTrip
	l.zone.Modes[fastTrip-1].Moves = []plan.Move{{To: 3}, {Relay: 1, To: 3, After: []int{0}}}
	for group, returns := range map[plan.Group]bool{2: true, 3: false} {
		l.modes.change = l.modes.newChange(fastTrip)
		require.False(t, l.modes.returning(), "a new leader has yet to hear the other relay")
		require.True(t, l.modes.hearStep(1, 1, group))
		require.Equal(t, returns, l.modes.returning())
	}
}
