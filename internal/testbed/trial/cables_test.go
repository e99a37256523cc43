package trial_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

func TestARelaySeesGroundFaultsWithItsOwnCablesOff(t *testing.T) {
	bugtest.Open(t, "a proven relay misses a fault")
	g := small(t, "lost-neighbours-cable")
	require.Empty(t, search(t, g, planned(t, g, planner.Leases), 20_000).Findings, "a proven relay misses a fault")
}
