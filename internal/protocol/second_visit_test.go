package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// The node may have restarted, and the group that it found may itself have been a person's.
func TestAPersonsReturnToTheZonesGroupNeedsAReleaseIfAnotherHadLeftIt(t *testing.T) {
	w := worldOf(withTwoSideSteps())
	w.play(t, "order hold; run 6s")
	w.play(t, "panel-5 r0.0; run 1s; hand-back r0.0; run 1s; panel-3 r0.0; run 1s; hand-back r0.0; run 1s; order fast-trip; run 10s")
	require.EqualValues(t, 3, w.groups()[0])
	w.play(t, "order r0.0; run 2s")
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
}
