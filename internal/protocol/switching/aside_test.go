package switching_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
)

const (
	waiter, awaited                    = 0, 1
	onNormal, onFast, aside plan.Group = 1, 2, 3
)

// withASideStep returns a change that has just opened, in which one relay waits for another.
func withASideStep() *switching.Change {
	relay := plan.Relay{Ladder: make([]protection.Settings, 1), Others: make([]protection.Settings, 2)}
	mode := plan.Mode{
		Moves:     []plan.Move{{Relay: awaited, To: onFast}, {Relay: waiter, To: onFast, After: []int{0}}},
		SideSteps: []plan.SideStep{{Relay: waiter, To: aside}},
	}
	return switching.NewChange(&plan.Zone{Relays: []plan.Relay{relay, relay}}, &mode).Closed(switching.Back)
}

func requireStep(t *testing.T, c *switching.Change, r int, number uint64, d switching.Direction, to plan.Group) {
	t.Helper()
	require.True(t, c.MayMove(r, d))
	require.Equal(t, to, c.Next(r, d))
	c.Granted(r, number, d)
	require.Contains(t, c.May(r), to)
	require.True(t, c.Answered(r, number, to))
	require.True(t, c.Only(r, to))
}

func TestAHealthyChangePassesTheSideStepByBothWays(t *testing.T) {
	c := withASideStep()
	require.False(t, c.MayMove(waiter, switching.Forward))
	require.Equal(t, onFast, c.Next(waiter, switching.Forward), "the first epoch names its end")
	requireStep(t, c, awaited, 1, switching.Forward, onFast)
	c.SetHeldUp(true) // by a relay that it does not wait for
	requireStep(t, c, waiter, 1, switching.Forward, onFast)
	require.True(t, c.Complete())
	require.False(t, c.MayMove(awaited, switching.Back))
	requireStep(t, c, waiter, 2, switching.Back, onNormal)
}

func TestARelayThatIsHeldUpStepsAsideAndGoesEitherWayFromThere(t *testing.T) {
	c := withASideStep()
	c.SetHeldUp(true)
	c.Granted(awaited, 1, switching.Forward)
	requireStep(t, c, waiter, 1, switching.Forward, aside)
	require.False(t, c.MayMove(waiter, switching.Forward))
	requireStep(t, c, waiter, 2, switching.Back, onNormal)

	c.Granted(waiter, 3, switching.Forward)
	require.True(t, c.Answered(awaited, 1, onFast))
	requireStep(t, c, waiter, 4, switching.Forward, aside)
	require.False(t, c.Complete())
	requireStep(t, c, waiter, 5, switching.Forward, onFast)
}
