package modes_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/testbed/trial"
)

// around returns the substations around one feeder of the mixed utility of 120, with no islands.
func around(t *testing.T, seed uint64, name string) *grid.Grid {
	return aroundIn(t, generate.Shape{Seed: seed}, name)
}

// aroundIn is around, with the shares of a shape.
func aroundIn(t *testing.T, shape generate.Shape, name string) *grid.Grid {
	shape.Mixed, shape.Feeders, shape.Relays, shape.Sites = true, 120, 4800, 1300
	return partWith(utility(t, shape), name)
}

// partWith returns the part of a grid that has a feeder, with no islands.
func partWith(g *grid.Grid, name string) *grid.Grid {
	feeder, parts := slices.IndexFunc(g.Feeders, func(f grid.Feeder) bool { return f.Name == name }), g.Parts()
	g = parts[slices.IndexFunc(parts, func(part *grid.Part) bool { return slices.Contains(part.Feeders, feeder) })].Excerpt()
	g.Islands = nil
	return g
}

// lone is such a feeder's fast trip, planned with no other mode.
type lone struct {
	grid  *grid.Grid
	plan  *plan.Plan
	text  string
	zone  int
	mode  *plan.Mode
	paths [][]plan.Group
}

func planLone(t *testing.T, seed uint64, name string) *lone {
	g := around(t, seed, name)
	g.Transfers = nil
	return planLoneIn(t, g, name)
}

func planLoneIn(t *testing.T, g *grid.Grid, name string) *lone {
	l := &lone{grid: g}
	for i := range l.grid.Feeders {
		if l.grid.Feeders[i].FireRisk = l.grid.Feeders[i].Name == name; l.grid.Feeders[i].FireRisk {
			l.zone = i
		}
	}
	l.plan, l.text = planned(t, l.grid, planner.Leases)
	l.mode = named(t, l.plan.Zones[l.zone], plan.FastTrip)
	l.paths = l.plan.Zones[l.zone].Paths(l.mode)
	return l
}

func (l *lone) end(r int) *modes.Group {
	return &modes.Group{Settings: *l.plan.Zones[l.zone].Relays[r].Settings(l.paths[r][len(l.paths[r])-1])}
}

// The head's ground pickup must be above that of each relay that it trails. So a lateral that holds it up stops tripping, and leaves
// its lines to the head and its spurs.
func TestAHeavyLateralRestsSoThatTheHeadSeesFaintFaults(t *testing.T) {
	l := planLone(t, 625, "F86")
	require.InDelta(t, 40, l.mode.GroundOhm, 0)
	const spurCT = 20
	relays, spurs := slices.DeleteFunc(slices.Clone(l.grid.Relays), func(r grid.Relay) bool { return r.Feeder != l.zone }), 0
	for r := range relays {
		if relays[r].CTRatio == spurCT && l.end(r).Trips() {
			spurs++
		}
	}
	require.Positive(t, spurs)
}

// Twice the peak load gives this head 109 A by proportion, and 89 A when it is solved.
func TestAHeadSeesFaintFaultsAndStillRidesThroughColdLoad(t *testing.T) {
	l := planLone(t, 625, "F86")
	require.InDelta(t, 40, l.mode.GroundOhm, 0)
	require.Equal(t, []string{"transformer fuses", "inrush", "reclosing"}, l.mode.GivesUp)
	require.Greater(t, l.end(0).Ground.PickupA, l.coldResidualA())
	again, err := verified(t, l.grid, l.text)
	require.NoError(t, err)
	require.InDelta(t, 40, named(t, again.Zones[l.zone], plan.FastTrip).GroundOhm, 0)
}

func TestColdLoadIsNeverGivenUpForFainterFaults(t *testing.T) {
	sweeptest.Long(t)
	l := planLone(t, 621, "F80")
	require.Less(t, l.mode.GroundOhm, 40.0)
	require.Greater(t, l.end(0).Ground.PickupA, l.coldResidualA())
}

// coldResidualA is the most that the head's ground element sees of a cold start on the true grid, with any one relay open.
func (l *lone) coldResidualA() (amps float64) {
	g := l.grid
	head := slices.IndexFunc(g.Relays, func(r grid.Relay) bool { return r.Feeder == l.zone })
	for _, part := range g.Parts() {
		solver := fault.NewNetwork(part).NewSolver()
		for i := 0; i < len(part.Relays) && slices.Contains(part.Relays, head); i++ {
			solver.Set(fault.State{Load: g.Limits.ColdLoad * g.Limits.MaxLoad, SourcePU: g.Limits.MaxSourcePU, Tripped: part.Relays[i : i+1]})
			amps = max(amps, solver.Flow().Relay(head).Ground)
		}
	}
	return amps
}

func TestAHeadTakesABridgeWithinThreeWaves(t *testing.T) {
	sweeptest.Long(t)
	l := planLoneIn(t, aroundIn(t, generate.Shape{Seed: 625, FireRisk: new(1.0)}, "F109"), "F109")
	require.Len(t, l.paths[0], 3)
	require.LessOrEqual(t, slices.Max(l.mode.Waves()), 3)
	l.requireHolds(t)
}

func (l *lone) requireHolds(t *testing.T) {
	_, err := verified(t, l.grid, l.text)
	require.NoError(t, err)
	v, err := trial.Search(l.grid, l.plan, 1, 3000)
	require.NoError(t, err)
	require.Empty(t, v.Findings)
}

// This recloser outwaits a machine for 2.3 s in normal.
func TestARecloserThatOutwaitsAMachineCostsNoMoreWaves(t *testing.T) {
	sweeptest.Long(t)
	l := planLone(t, 625, "F109")
	require.Len(t, l.paths[0], 3)
	require.InDelta(t, 0.34, l.end(0).Phase.BackstopS, 0)
	require.LessOrEqual(t, slices.Max(l.mode.Waves()), 3)
	_, err := verified(t, l.grid, l.text)
	require.NoError(t, err)
}

func TestWhereTheHeadCannotSeeTheFarTrunkAFastTripStillHasTwoLevels(t *testing.T) {
	sweeptest.Long(t)
	l := planLone(t, 403, "F117")
	require.InDelta(t, 0.34, l.end(0).Phase.BackstopS, 0)
	require.InDelta(t, 0.03, max(l.end(1).Phase.BackstopS, l.end(2).Phase.BackstopS), 0, "a recloser")
}

func TestTheTrialDoesNotExcuseColdLoadInAFastTrip(t *testing.T) {
	l := planLone(t, 501, "F51")
	findings := func() string {
		v, err := trial.Search(l.grid, l.plan, 1, 5000)
		require.NoError(t, err)
		return strings.Join(v.Findings, "\n")
	}
	require.Empty(t, findings())
	l.plan.Zones[l.zone].Relays[0].Settings(l.paths[0][len(l.paths[0])-1]).Ground.PickupA = 38
	require.Contains(t, findings(), "F51.R1 trips on cold load")
}
