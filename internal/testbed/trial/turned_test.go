package trial_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

func TestABackupSeesNoFaintFaultThatExportBehindADeltaHidesFromItsPrimary(t *testing.T) {
	bugtest.Open(t, "the backup leads")
	const backup, primary, sibling, pastTheBank = 1, 2, 3, 7
	g := small(t, "export-behind-a-delta")
	relays := planned(t, g, planner.Leases).Zones[0].Relays
	solver := fault.NewNetwork(g.Parts()[0]).NewSolver()
	solver.Set(fault.State{
		Load: g.Limits.MaxLoad, SourcePU: 1, Tripped: []int{sibling}, Sites: slices.Repeat([]fault.SiteState{{Connected: true, Output: 1}}, len(g.Sites)),
	})
	for ohm := 30.0; ohm < 60; ohm++ {
		result := solver.SolveBus(pastTheBank, fault.BG, ohm)
		seconds := func(r int) float64 { return relays[r].Settings(relays[r].Default()).Shortest(result.Relay(r), 0) }
		require.GreaterOrEqual(t, seconds(backup), seconds(primary)+study.MarginS, "the backup leads at %g ohm", ohm)
	}
}
