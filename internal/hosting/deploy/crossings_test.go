package deploy_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// reclosingIn has two feeders, of which some have no direct way between two modes for fire.
func reclosingIn(feeders ...string) *plan.Plan {
	p, second := smallPlan(), smallPlan().Zones[0]
	p.Zones[0].Name, second.Name, second.Index = "F1", "F2", 1
	p.Zones = append(p.Zones, second)
	for _, z := range p.Zones {
		if slices.Contains(feeders, z.Name) {
			z.Modes = []plan.Mode{{Name: plan.FastTrip, Kind: plan.Ordered, Moves: []plan.Move{{To: 4}}}, {Name: plan.NoReclose, Kind: plan.Ordered, Moves: []plan.Move{{To: 5}}}}
		}
	}
	return p
}

func TestNoDeploymentOrChangeGivesAFeederModesBetweenWhichItRecloses(t *testing.T) {
	const refusal = " would reclose on the way between fast-trip and no-reclose; use the plan that plan --keep makes"
	_, err := deploy.LayIn(t.TempDir(), reclosingIn("F1"), nil, nil)
	require.ErrorContains(t, err, "F1"+refusal)

	d := write(t, t.TempDir())
	for _, running := range []*plan.Plan{reclosingIn(), reclosingIn("F1")} { // one feeder's fault excuses no other's
		_, err = d.Prepare(deploy.Change{From: planner.Running{Grid: new(grid.Grid), Plan: running}, To: planner.Running{Grid: new(grid.Grid), Plan: reclosingIn("F2")}}, nil)
		require.ErrorContains(t, err, "F2"+refusal)
	}
	require.NoError(t, reclosingIn("F1").CheckCrossingsAfter(reclosingIn("F1")), "a running plan must be able to follow its grid")
}
