package modes_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/testbed/trial"
)

// Each backup is checked in every state of the order. Where one falls short in a restoration, the groups are designed again with
// lower pickups. If it still does, the mode lists `backup` as given up.
func TestAModeNamesJustTheRelaysThatItLeavesWithoutBackup(t *testing.T) {
	p, err := own(t, both("F1.R1,2,slow", "1.3", "700", "150"))
	require.NoError(t, err)
	require.Empty(t, p.Zones[0].Modes[0].GivesUp)

	// The head still clears its own lines, and no longer sees the faintest ground faults beyond R2.
	p, err = own(t, both("F1.R1,2,deaf", "0.9", "700", "300"))
	require.NoError(t, err)
	require.Equal(t, []string{modes.Backup}, p.Zones[0].Modes[0].GivesUp)
	require.Equal(t, []int{1}, p.Zones[0].Modes[0].Unbacked)
	require.Contains(t, strings.Join(modes.Summary(p), " "), "in time: F1.R2 in deaf.")
	require.Contains(t, modes.Rows(p), []string{"F1", "deaf", "Any", "No backup is proven for F1.R2"})
}

func TestTheTrialExcusesOnlyTheBackupsThatAModeNames(t *testing.T) {
	p, err := own(t, both("F1.R1,2,deaf", "0.9", "700", "310"))
	require.NoError(t, err)
	p.Zones[0].Relays[0].Others[0].Ground.PickupA = 400 // the bound leaves too little for a short search to find
	findings := func() string {
		v, err := trial.Search(utility(t, generate.Shape{Feeders: 1, Relays: 3, Seed: 4}), p, 1, 5000)
		require.NoError(t, err)
		return strings.Join(v.Findings, "\n")
	}
	require.NotContains(t, findings(), "as the backup of")
	p.Zones[0].Modes[0].Unbacked = nil
	require.Contains(t, findings(), "as the backup of F1.R2")
}
