package trial_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// No relay can see a ground fault there, so the plan must not allow the transfer.
func TestNoTransferIsProvenThatLeavesABanksTerminalUngrounded(t *testing.T) {
	bugtest.Open(t, "the transfer is proven")
	g, err := grid.ReadFile("testdata/open/backfed-delta.toml")
	require.NoError(t, err)
	sites := planned(t, g, planner.Leases).Sites
	require.NotEmpty(t, sites[slices.IndexFunc(sites, func(s plan.Site) bool { return s.Name == "T" })].Refused, "the transfer is proven")
}
