package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// armedBehindARefusal has ordered fast trip. The tail refuses its move, and the others are armed.
func armedBehindARefusal(t *testing.T) *world {
	w := onDefaults(t, node.NewBoard(1), threeWaves())
	w.members[firstWave].device.Fail(model.Failures{Writes: "refused"})
	w.play(t, "order fast-trip; run 20ms")
	return w
}

func TestTheWayBackClosesWithoutADeadNodeWhoseArmedStepHadNoCue(t *testing.T) {
	for _, dead := range []string{"r0.1", "r0.0 r0.1"} {
		w := armedBehindARefusal(t)
		w.play(t, "kill "+dead+"; order normal; run 4s")
		require.Equal(t, node.Modes{}, w.view(t).Modes, dead)
		require.Equal(t, []plan.Group{3, 3, 3}, w.groups(), dead)
	}
}

func TestAnArmedStepIsNotRuledOutWhileItCanStillBeCued(t *testing.T) {
	w := armedBehindARefusal(t)
	w.play(t, "cut r0.1; order normal; run 200ms")
	require.Equal(t, node.Leaving, w.view(t).Modes.Phase)
	w.members[firstWave].device.Fail(model.Failures{})
	w.play(t, "order fast-trip; run 300ms; order normal; run 4s")
	require.Equal(t, []plan.Group{4, 4}, w.groups()[1:], "the tail stays fast while the middle may be")
}

func TestAnArmedStepIsNotRuledOutOnceAPersonHasUndoneItsCue(t *testing.T) {
	for _, restart := range []string{"", "kill r0.2; start r0.2; "} {
		w := onDefaults(t, node.NewBoard(1), threeWaves())
		w.cueAfter(t, firstWave, "order fast-trip", "cut r0.0 r0.1")
		w.play(t, "panel-3 r0.2; run 100ms; hand-back r0.2; run 100ms; "+restart+"heal r0.2; order normal; run 500ms; order r0.2; run 8s")
		require.Equal(t, plan.Group(4), w.groups()[1])
		require.Equal(t, node.Leaving, w.view(t).Modes.Phase, restart)
	}
}
