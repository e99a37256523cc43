package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// The two cannot tell that the third is dead, and it may have let one of them recover without an entry.
func TestAnAgentThatWasOutAndOneSurvivorWaitForTheThird(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.play(t, "cut follower1; run 35s; kill follower2; run 1s; heal follower1")
	last := w.latest.Epoch
	w.play(t, "order fast-trip; run 15s")
	require.Equal(t, last, w.latest.Epoch)
	require.Equal(t, []plan.Group{3, 3, 3}, w.groups())
	w.play(t, "wipe follower2; start follower2; run 15s; order fast-trip; run 5s")
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
}
