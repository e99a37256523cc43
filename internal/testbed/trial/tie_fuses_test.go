package trial_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// Only the feeder that is fed has a line fuse.
func TestASupplierInFastTripSaysThatItBeatsFusesAcrossItsTie(t *testing.T) {
	g := crowded(t, 7016)
	supplier := planned(t, g, planner.Leases).ZoneNamed("F1")
	for name, beats := range map[string]bool{plan.FastTrip: false, plan.FireDayName("transfer"): true} {
		mode, found := supplier.ModeNamed(name)
		require.True(t, found, name)
		require.Equal(t, beats, supplier.Modes[mode-1].BeatsFuses(), name)
	}
}
