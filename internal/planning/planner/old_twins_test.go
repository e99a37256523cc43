package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// A new stamp takes a crew's visit, and until then the node would refuse to move its relay.
func TestTwinsOfAnEarlierPlanKeepTheStampThatTheyHold(t *testing.T) {
	twins := func() Running {
		zone := new(plan.Zone)
		for _, name := range []string{"A", "B"} {
			relay := plan.Relay{Name: name, Ladder: []protection.Settings{{Phase: protection.Element{Curve: "iec-si", PickupA: 400, TMS: 1}}}}
			relay.Stamp = relay.Entered(&grid.Relay{Name: name}).Stamps()[0]
			zone.Relays = append(zone.Relays, relay)
		}
		return Running{Grid: &grid.Grid{Relays: []grid.Relay{{Name: "A"}, {Name: "B"}}}, Plan: &plan.Plan{Zones: []*plan.Zone{zone}}}
	}
	next := twins()
	(&Options{After: new(twins())}).stamp(next)
	for _, name := range []string{"A", "B"} {
		require.Equal(t, twins().Plan.Zones[0].Relays[0].Stamp, next.Loadings()[name].Stamp)
	}
}
