package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func TestAnAgentThatWasOutMakesAMajorityWithOneSurvivor(t *testing.T) {
	bugtest.Open(t, "a majority runs, and takes no order")
	w := worldOf(chainWithModes(3))
	w.play(t, "cut follower1; run 35s; kill follower2; run 1s; heal follower1; order fast-trip; run 15s")
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups(), "a majority runs, and takes no order")
}
