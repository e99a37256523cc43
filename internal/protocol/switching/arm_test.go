package switching_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/switching"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func inOneProcess(int, int) bool { return true }

// withAnArmedStep has granted one relay's step as its seventh grant, and armed the other's as its first.
func withAnArmedStep(t *testing.T) *switching.Change {
	c := withASideStep()
	c.Granted(awaited, 7, switching.Forward)
	require.Equal(t, []wire.Cue{{Relay: awaited, Number: 7, Group: onFast}}, c.MayArm(waiter, switching.Forward, inOneProcess))
	c.Granted(waiter, 1, switching.Forward)
	c.Armed(waiter)
	return c
}

func TestAStepIsArmedOnlyBehindOneThatGoesItsWay(t *testing.T) {
	c := withASideStep()
	require.Nil(t, c.MayArm(waiter, switching.Forward, inOneProcess), "nothing is on its way")
	requireStep(t, c, awaited, 1, switching.Forward, onFast)
	require.Nil(t, c.MayArm(waiter, switching.Forward, inOneProcess), "its turn has come")
	c.Granted(awaited, 2, switching.Back)
	require.Nil(t, c.MayArm(waiter, switching.Forward, inOneProcess), "a repeat of the undoing may follow any report")
}

func TestAnArmedStepKeepsItsCueFromBeingUndone(t *testing.T) {
	c := withAnArmedStep(t)
	require.True(t, c.Answered(awaited, 7, onFast))
	require.False(t, c.MayMove(awaited, switching.Back))
	require.True(t, c.Answered(waiter, 2, onNormal))
	require.True(t, c.MayMove(awaited, switching.Back))
}

func TestAnArmedRelayStepsAsideWithNoAnswerFirst(t *testing.T) {
	c := withAnArmedStep(t)
	c.SetHeldUp(true)
	require.Equal(t, aside, c.Next(waiter, switching.Forward))
	c.Granted(waiter, 2, switching.Forward)
	require.Contains(t, c.May(waiter), onFast, "the armed step may have been made")
	require.True(t, c.Answered(awaited, 7, onFast))
	require.Equal(t, aside, c.Next(waiter, switching.Forward), "a plain grant on its way keeps its step")
}

func TestAStepIsArmedOnce(t *testing.T) {
	c := withAnArmedStep(t)
	require.True(t, c.Answered(waiter, 1, onNormal))
	require.Nil(t, c.MayArm(waiter, switching.Forward, inOneProcess))

	require.True(t, c.Answered(awaited, 7, onFast))
	requireStep(t, c, waiter, 2, switching.Forward, onFast)
	c.Granted(waiter, 3, switching.Back)
	require.Equal(t, []wire.Cue{{Relay: waiter, Number: 3, Group: onNormal}}, c.MayArm(awaited, switching.Back, inOneProcess))
}

func TestAnArmedStepThatHasLapsedIsRuledOutOnlyIfItsCueIsKnownNotToBeMade(t *testing.T) {
	for _, cued := range []bool{false, true} {
		c := withAnArmedStep(t)
		require.True(t, c.Lapsed(waiter), "its cue has yet to answer")
		group := c.May(awaited)[0]
		if cued {
			group = onFast
		}
		require.True(t, c.Answered(awaited, 7, group))
		require.Equal(t, cued, c.Lapsed(waiter))
		require.Equal(t, !cued, c.Arrived(waiter, switching.Back))
	}
}
