package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func TestAMoveThatALeaderHasReadInventsNoPersonAfterAPowerCut(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.play(t, "run 2s")
	putBack := w.members[lastRelay].backUpMemory()
	w.play(t, "cut r0.0; order fast-trip; run 10s")
	require.Equal(t, []plan.Group{3, 4, 5}, w.groups())
	w.play(t, "kill r0.2 a0.0 a0.1 a0.2")
	putBack(false)
	w.play(t, "start r0.2 a0.0 a0.1 a0.2; heal r0.0; run 8s")
	w.requireNoPerson(t, []plan.Group{4, 4, 4}, "")
}
