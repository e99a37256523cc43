package upkeep_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAFeederThatStaysInFastTripNeedsNoWaiverForAnotherOrderToCome(t *testing.T) {
	rig.DuringRedFlag(t, func(t *testing.T, a *rig.Amender, g *grid.Grid) {
		nextWeek := time.Now().Add(7 * 24 * time.Hour).Format(time.RFC3339)
		a.Must("PUT", "/v1/orders/later", fmt.Sprintf(`{"mode": %q, "zones": ["F3"], "at": %q}`, plan.HeadAlone, nextWeek))
		a.Write(rig.WithNewCTs(g, "F2.R2"))
		a.Give(0, "")
		a.Waive(0, "F2")
		a.Next(0)
		require.True(t, a.IsIn("F3", plan.FastTrip))
	})
}

func TestARolloutWaitsForAnOrderThatIsAboutToStartOnAFeederThatStays(t *testing.T) {
	rig.DuringRedFlag(t, func(t *testing.T, a *rig.Amender, g *grid.Grid) {
		soon := time.Now().Add(30 * time.Minute).Format(time.RFC3339)
		a.Must("PUT", "/v1/orders/soon", fmt.Sprintf(`{"mode": %q, "zones": ["F3"], "at": %q}`, plan.HeadAlone, soon))
		a.Write(rig.WithNewCTs(g, "F2.R2"))
		a.Give(0, "")
		a.Waive(0, "F2")
		require.Contains(t, a.Next(2), "the standing order soon is due on F3 within the hour")
	})
}
