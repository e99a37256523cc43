package planner_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// At the end of a long line the battery gives more current than the grid, and reaches a stage that the grid does not.
func TestAFeederKeepsNoModeThatLosesAMarginInItsIsland(t *testing.T) {
	bare, err := grid.Parse("grid.toml", strings.NewReplacer(`default_type = "pole"`, `default_type = "default"`, `name="sub", bus="b0"`, `name="sub", bus="s"`,
		"bus = [", `bus = [{ name="s", kv=12.47 },`, "relay = [", `relay = [{ name="R0", feeder="oak", line="l0", ct_ratio=120 },`,
		"line = [", `line = [{ name="l0", from="s", to="b0", conductor="wire", length_km=12, nodes=[1,2,3] },`).Replace(poleGrid))
	require.NoError(t, err)
	g := new(*bare)
	g.Islands = []grid.Island{grid.NewIsland("town", 0, 0, 1, 30_000, 12.47)}
	running := plannedWith(t, g, planner.Options{Scheme: planner.Modes})
	keptOn := func(meanwhile *grid.Grid) bool {
		return slices.Contains(running.Narrow(planner.Route{}, meanwhile, running, nil).Kept["oak"], plan.FastTrip)
	}
	require.True(t, keptOn(g))

	zone := running.Plan.Zones[0]
	for r, end := range zone.Ends(zone.ForFastTrip()) {
		group := zone.Relays[r].Settings(end)
		group.Phase = protection.Element{Curve: protection.Definite, PickupA: 150 - 10*float64(r), TMS: 1 - 0.4*float64(r)}
		if group.Ground = group.Phase; r == 1 {
			group.Phase.Stages = []protection.Stage{{PickupA: 1400, DelayS: 0.02}}
		}
	}
	require.True(t, keptOn(bare))
	require.False(t, keptOn(g))
}
