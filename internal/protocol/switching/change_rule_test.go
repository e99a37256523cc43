package switching_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
)

// change has the primary move to group 4, and the backup after it. The log has both at one end.
func change(end switching.Direction) *switching.Change {
	mode := &plan.Mode{Moves: []plan.Move{{Relay: primary, To: 4}, {Relay: backup, To: 4, After: []int{0}}}}
	return switching.NewChange(elect().plan, mode).Closed(end)
}

func TestAMoveWaitsForThoseThatItComesAfter(t *testing.T) {
	c := change(switching.Back)
	c.Granted(primary, 1, switching.Forward)
	require.False(t, c.MayMove(backup, switching.Forward))
	c.Answered(primary, 1, 4)
	require.True(t, c.MayMove(backup, switching.Forward))
}

func TestAMoveIsUndoneAfterThoseThatComeAfterIt(t *testing.T) {
	c := change(switching.Forward)
	c.Granted(backup, 1, switching.Back)
	require.False(t, c.MayMove(primary, switching.Back))
	c.Answered(backup, 1, 3)
	require.True(t, c.MayMove(primary, switching.Back))
}

// inFlight has the primary moved, and grant 2 on its way to the backup.
func inFlight() *switching.Change {
	c := change(switching.Back)
	c.Granted(primary, 1, switching.Forward)
	c.Answered(primary, 1, 4)
	c.Granted(backup, 2, switching.Forward)
	return c
}

func TestAReversalCountsAMoveOnItsWay(t *testing.T) {
	c := change(switching.Back)
	c.Granted(primary, 1, switching.Forward)
	require.False(t, c.Arrived(primary, switching.Back))
}

func TestOnlyTheAnswerToAMoveRulesItOut(t *testing.T) {
	c := inFlight()
	c.Answered(backup, 1, 3)
	require.False(t, c.MayMove(primary, switching.Back))
	c.Answered(backup, 2, 3)
	require.True(t, c.MayMove(primary, switching.Back))
}

func TestTheWaitForALeaseAllowsForASlowClock(t *testing.T) {
	p := elect().on(backup, 1, 3*second)
	require.GreaterOrEqual(t, p.OnDefault(backup)-p.now, (3*second+stagger)*101/99)
}

func TestOnlyAnAnswerThatShowsTheStepOutrunsItsRepeat(t *testing.T) {
	c := inFlight()
	c.Granted(backup, 3, switching.Forward)
	c.Answered(backup, 2, 3)
	require.False(t, c.MayMove(primary, switching.Back), "the repeat may yet move it")
	c.Answered(backup, 1, 4)
	require.False(t, c.Complete(), "it has answered no grant of the step")
	c.Answered(backup, 2, 4)
	require.True(t, c.Complete())

	c.Granted(backup, 4, switching.Back)
	c.Answered(backup, 3, 3)
	require.False(t, c.MayMove(primary, switching.Back), "that answer is to the step before")
}
