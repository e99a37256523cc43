package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// No running relay is loaded only for its stamp, so such twins can still pass for each other.
func TestTwinsOfAnEarlierPlanAreToldApart(t *testing.T) {
	bugtest.Open(t, "they still share a stamp")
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
	require.NotEqual(t, next.Loadings()["A"].Stamp, next.Loadings()["B"].Stamp, "they still share a stamp")
}
