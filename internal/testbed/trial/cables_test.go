package trial_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// A1 must not pick up on what its cables feed a neighbour's fault, and sees less than that once they are off.
func TestARelaySeesGroundFaultsWithItsOwnCablesOff(t *testing.T) {
	g := small(t, "lost-neighbours-cable")
	_, err := planner.Plan(g, planner.Options{})
	require.ErrorContains(t, err, "A1, group 1, does not see a fault")
}

func TestAFeederIsProvenForTheLossOfItsNeighboursCables(t *testing.T) {
	g := small(t, "lost-neighbours-cable")
	// As much cable in A1's own line is lost only to B1.
	own := &g.Lines[g.Relays[1].Line]
	own.Conductor, own.LengthKm = 1, 32
	g.Lines, g.Buses = g.Lines[:2], g.Buses[:3]
	holds(t, search(t, g, planned(t, g, planner.Leases), 20_000))
}
