package modes_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// mended returns what plan --keep makes of a table that recloses between two modes.
func mended(t *testing.T, g *grid.Grid, table, modes string) *plan.Zone {
	running, err := verified(t, g, table)
	require.NoError(t, err)
	require.ErrorContains(t, planner.RefuseCrossings(running), "canyon would reclose on the way between "+modes)
	kept, err := planner.Keep(running, g, planner.Options{})
	require.NoError(t, err)
	require.NoError(t, kept.CheckCrossings())
	holdsOnTheTrueGrid(t, g, kept)
	return kept.Zones[0]
}

func TestKeepLeavesOutANoRecloseBesideAFastTrip(t *testing.T) {
	g, _ := reclosingCanyon(t)
	_, table := planned(t, g, planner.Independent)
	z := mended(t, g, strings.ReplaceAll(table, ",one-shot,", ",no-reclose,"), "fast-trip and no-reclose")
	require.Equal(t, plan.FastTrip, z.ModeName(z.ForFastTrip()))
}

// The recloser has its default in fast-trip-head, and no order leads back to that from its group for fast trip.
func TestThePlannerKeepsNoFastTripHeadWithoutAWayFromFastTrip(t *testing.T) {
	g, _ := canyon(t)
	g.Relays, g.Relays[rec].OpenS = g.Relays[:rec+1], nil
	z := mended(t, g, `relay,group,mode,element,curve,tms,backstop_s,pickup_a,stage1_a,stage1_s,stage2_a,stage2_s
CB,1,normal,phase,definite,0.6,,252,,,,
CB,1,normal,ground,definite,0.6,,210,,,,
CB,2,fast-trip,phase,definite,0.43,,250,,,,
CB,2,fast-trip,ground,definite,0.43,,210,,,,
CB,3,fast-trip-head,phase,definite,0.42,,252,,,,
CB,3,fast-trip-head,ground,definite,0.42,,210,,,,
REC,1,normal,phase,definite,0.11,,240,,,,
REC,1,normal,ground,definite,0.11,,200,,,,
REC,2,fast-trip,phase,definite,0.03,,120,,,,
REC,2,fast-trip,ground,definite,0.03,,30,,,,
`, "fast-trip and fast-trip-head")
	require.Equal(t, plan.FastTrip, z.ModeName(z.ForFastTrip()))
}
