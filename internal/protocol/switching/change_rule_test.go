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

// The primary's bridge waits for the backup's move, which waits for the primary's last.
func TestRelaysThatPeopleHaveMovedDoNotWaitForEachOther(t *testing.T) {
	mode := &plan.Mode{Moves: []plan.Move{{Relay: primary, To: 4}, {Relay: backup, To: 4, After: []int{0}}, {Relay: primary, To: 5, After: []int{1}}}}
	c, both := switching.NewChange(elect().plan, mode), func(int) bool { return true }
	onlyPrimary := func(r int) bool { return r == primary }
	_, ok := c.Belongs(primary, onlyPrimary)
	require.False(t, ok, "the backup has yet to say where it is")
	for _, r := range []int{primary, backup} {
		group, ok := c.Belongs(r, both)
		require.True(t, ok)
		require.EqualValues(t, 3, group)
	}
	c.Answered(backup, 0, 4)
	group, _ := c.Belongs(primary, onlyPrimary)
	require.EqualValues(t, 4, group)
}

func TestRelaysThatPeopleHaveLeftInOrderStayThere(t *testing.T) {
	mode := &plan.Mode{Moves: []plan.Move{{Relay: primary, To: 4}, {Relay: backup, To: 4, After: []int{0}}, {Relay: primary, To: 5, After: []int{1}}}}
	for _, c := range []struct{ left, want map[int]plan.Group }{
		{map[int]plan.Group{primary: 5, backup: 4}, map[int]plan.Group{primary: 5, backup: 4}},
		{map[int]plan.Group{primary: 5, backup: 3}, map[int]plan.Group{primary: 4, backup: 3}},
		{map[int]plan.Group{primary: 3, backup: 4}, map[int]plan.Group{primary: 3, backup: 3}},
	} {
		change := switching.NewChange(elect().plan, mode)
		for _, r := range []int{backup, primary} {
			change.Keep(r, func(r int) plan.Group { return c.left[r] })
			group, _ := change.Belongs(r, func(int) bool { return true })
			require.Equal(t, c.want[r], group)
		}
	}
}
