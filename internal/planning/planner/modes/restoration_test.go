package modes_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// supplied returns the supplier's share of one restoration of the mixed utility of 120.
func supplied(t *testing.T, seed uint64, fed, supplier string) *plan.Mode {
	g, name := around(t, seed, supplier), fed+"-to-"+supplier
	g.Transfers = slices.DeleteFunc(g.Transfers, func(transfer grid.Transfer) bool { return transfer.Name != name })
	p, _ := planned(t, g, planner.Leases)
	require.Empty(t, p.Sites[len(g.Sites)].Refused)
	return named(t, p.Zones[g.Transfers[0].To], name)
}

func TestARestorationThinsFurtherRatherThanTakeSevenWaves(t *testing.T) {
	require.LessOrEqual(t, slices.Max(supplied(t, 501, "F74", "F78").Waves()), 6)
}

// With sites' blinding taken at no load, the tie is proven to see only 140 A of a ground fault that gives it 258.
func TestATieIsProvenWhereLoadTakesHalfOfTheResidual(t *testing.T) {
	sweeptest.Long(t)
	require.NotEmpty(t, supplied(t, 501, "F46", "F43").Moves)
}

// A backup's clock must start higher than its primary's by the load between them over the dropout ratio. A primary that is set for
// the load alone takes away its backup's reach.
func TestARestorationLeavesItsBackupsRoomToDropOut(t *testing.T) {
	sweeptest.Long(t)
	require.Empty(t, supplied(t, 2901, "F76", "F75").Unbacked)
}
