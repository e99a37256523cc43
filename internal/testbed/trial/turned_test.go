package trial_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// requireTrailsInFaintFaults sweeps the resistance of each type of fault at a bus, in full sun. The relay after the backup is its primary.
func requireTrailsInFaintFaults(t *testing.T, g *grid.Grid, backup, bus int, tripped ...int) {
	requireTheseTrail(t, g, provenOn(t, g), backup, bus, tripped...)
}

// proven is a grid's first feeder as planned, and the bounds that its proof rests on.
type proven struct {
	relays []plan.Relay
	*study.Study
}

func provenOn(t *testing.T, g *grid.Grid) proven {
	s, err := bounds.Study(g.Parts()[0])
	require.NoError(t, err)
	return proven{planned(t, g, planner.Leases).Zones[0].Relays, s}
}

// mostA is the bound on a backup's phase current, by that of the relay after it.
func (p proven) mostA(backup int, primaryA float64) (amps float64) {
	for _, link := range p.Duties[study.UnitOf(backup, false)][0].Links {
		if link.Kind == study.Phase && link.Primary.Relay() == backup+1 {
			amps = max(amps, min(link.Through.At[p.Top()], link.Ratio*primaryA+link.Excess.At[p.Top()]))
		}
	}
	return amps
}

// requireTheseTrail checks the bound too, if it has one: pickups that allow for export that leads can hide a bound that is too low.
func requireTheseTrail(t *testing.T, g *grid.Grid, p proven, backup, bus int, tripped ...int) {
	relays, primary := p.relays, backup+1
	solver := fault.NewNetwork(g.Parts()[0]).NewSolver()
	for _, load := range [...]float64{g.Limits.MinLoad, g.Limits.MaxLoad} {
		solver.Set(fault.State{
			Load: load, SourcePU: g.Limits.MinSourcePU, Tripped: tripped, Sites: slices.Repeat([]fault.SiteState{{Connected: true, Output: 1}}, len(g.Sites)),
		})
		for _, kind := range fault.Types() {
			for ohm := 10.0; ohm < 400; ohm *= 1.005 {
				result := solver.SolveBus(bus, kind, ohm)
				seconds := func(r int) float64 { return relays[r].Settings(relays[r].Default()).Shortest(result.Relay(r), 0) }
				require.GreaterOrEqual(t, seconds(backup), seconds(primary)+study.MarginS, "%s: the backup leads for %v through %g ohm", g.Name, kind, ohm)
				if p.Study != nil {
					require.LessOrEqual(t, result.Relay(backup).Phase, p.mostA(backup, result.Relay(primary).Phase), "%v through %g ohm", kind, ohm)
				}
			}
		}
	}
}

func TestABackupSeesNoFaintFaultThatExportBehindADeltaHidesFromItsPrimary(t *testing.T) {
	const backup, sibling, pastTheBank = 1, 3, 7
	g := small(t, "export-behind-a-delta")
	_, err := planner.Plan(g, planner.Options{})
	require.ErrorContains(t, err, "R1, group 1, does not see a fault as backup", "what it must see gives less than what it must not")
	g.Limits.GroundFaultOhm = 3
	requireTrailsInFaintFaults(t, g, backup, pastTheBank, sibling)
}

func TestABackupSeesNoFaintFaultBetweenPhasesThatExportHidesFromItsPrimary(t *testing.T) {
	const backup, sibling, pastThePrimary = 1, 3, 6
	g := small(t, "export-behind-a-delta")
	g.Transformers[0].Windings[0].Legs, g.Transformers[0].Windings[0].CoilKV = grid.Wye(grid.Ground), 12.7
	requireTrailsInFaintFaults(t, g, backup, pastThePrimary, sibling)
}

func TestABackupSeesNoFaintFaultThatExportBesideALaggingLoadHidesFromItsPrimary(t *testing.T) {
	const backup, end = 0, 3
	requireTrailsInFaintFaults(t, small(t, "export-beside-kvar"), backup, end)
}

func TestABackupSeesNoFaintFaultThatExportHidesBesideALoadBetweenTwoPhases(t *testing.T) {
	const backup, end = 0, 2
	g := small(t, "export-beside-a-pair-load")
	relays := provenOn(t, g)
	g.Loads = g.Loads[:2] // the switch before the last has opened
	requireTheseTrail(t, g, relays, backup, end)
}

// behindServices puts the test grid's load between two phases behind fifty service transformers.
func behindServices(t *testing.T, primary grid.Winding, secondaries [][]grid.Leg, load []grid.Leg) *grid.Grid {
	g := small(t, "export-beside-a-pair-load")
	pair, last := g.Loads[1], g.Loads[2]
	g.Loads, primary.Bus, primary.RPercent = g.Loads[:1], pair.Bus, 0.5
	for i := range 50 {
		name, bus := fmt.Sprint("house", i), len(g.Buses)
		unit := grid.Transformer{Name: name, KVA: 15, XPercent: []float64{2, 2, 2}[:2*len(secondaries)-1], Windings: []grid.Winding{primary}}
		for _, legs := range secondaries {
			unit.Windings = append(unit.Windings, grid.Winding{Bus: bus, Legs: legs, CoilKV: 0.24 / float64(len(secondaries)), RPercent: 0.5})
		}
		g.Buses, g.Transformers = append(g.Buses, grid.Bus{Name: name, KV: 0.4157 / float64(len(secondaries))}), append(g.Transformers, unit)
		g.Loads = append(g.Loads, grid.Load{Name: name, Bus: bus, Legs: load, KW: pair.KW / 50, KVAr: pair.KVAr / 50, LegKV: 0.24 / float64(len(load))})
	}
	g.Loads = append(g.Loads, last)
	return g
}

func TestALoadLagsBesideExportAsItsServiceTransformerIsConnected(t *testing.T) {
	const backup, end = 0, 2
	single := []grid.Leg{{grid.A, grid.Ground}}
	t.Run("between two phases", func(t *testing.T) {
		g := behindServices(t, grid.Winding{Legs: []grid.Leg{{grid.C, grid.A}}, CoilKV: 12.47}, [][]grid.Leg{single}, single)
		relays := provenOn(t, g)
		g.Loads = g.Loads[:len(g.Loads)-1]
		requireTheseTrail(t, g, relays, backup, end)
	})
	t.Run("on one, with a centre tap", func(t *testing.T) {
		pickup := func(load ...grid.Leg) float64 {
			g := behindServices(t, grid.Winding{Legs: single, CoilKV: 7.2}, [][]grid.Leg{single, {{grid.Ground, grid.B}}}, load)
			g.Loads = g.Loads[:len(g.Loads)-1] // the last is between two phases
			g.Sites[0].KVA = 9000
			for i := range g.Transformers { // spread over the phases
				g.Transformers[i].Windings[0].Legs = []grid.Leg{{grid.A + grid.Node(i%3), grid.Ground}}
			}
			relay := planned(t, g, planner.Leases).Zones[0].Relays[backup]
			return relay.Settings(relay.Default()).Phase.PickupA
		}
		require.InDelta(t, pickup(grid.Leg{grid.A, grid.Ground}, grid.Leg{grid.B, grid.Ground}), pickup(grid.Leg{grid.A, grid.B}), 1e-9)
	})
}
