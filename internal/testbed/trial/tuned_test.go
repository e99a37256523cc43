package trial_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// tuned draws a substation of cable feeders whose star point has a coil and a resistor, so that each open device retunes it.
func tuned(_ testing.TB, seed uint64) *grid.Grid {
	j := &joiner{Rand: rand.New(rand.NewPCG(seed, 44)), g: &grid.Grid{Name: fmt.Sprint("tuned from seed ", seed), Limits: grid.DefaultLimits()}}
	g := j.g
	g.Limits.GroundFaultOhm, g.Limits.PhaseFaultOhm, g.Limits.ColdLoad, g.Limits.Inrush = 8*j.Float64(), j.Float64(), 1, 0
	g.Conductors = []grid.Conductor{grid.Transposed("cable", 0.2+0.12i, 0.7+0.3i)}
	charging := 100 + 500*j.Float64()
	g.Conductors[0].BMicroSPerKm = grid.Balanced(charging, charging)
	busbar, z0 := j.bus(), 1/complex(0.001+0.01*j.Float64(), -0.015*j.Float64())
	g.Sources = []grid.Source{{Name: "s", Bus: busbar, KV: joinedKV, R1Ohm: 0.1, X1Ohm: 1, R0Ohm: real(z0), X0Ohm: 1 + imag(z0)}}
	for f := range 2 + j.IntN(3) {
		g.Feeders = append(g.Feeders, grid.Feeder{Name: fmt.Sprint("F", f), Agents: 3})
		buses := []int{busbar}
		for i := range 1 + j.IntN(4) {
			from, end := buses[min(i, 1+j.IntN(max(1, i)))], j.bus()
			if line := j.line(from, end, 0.3+2.5*j.Float64()); i == 0 || j.one(2) {
				j.relay(f, line)
				g.Relays[len(g.Relays)-1].NonDirectional = !j.one(4)
			}
			name := fmt.Sprint("at", end)
			buses, g.Loads = append(buses, end), append(g.Loads, grid.Load{Name: name, Bus: end, Legs: grid.Delta(), KW: 1500 * j.Float64(), KVAr: 100, LegKV: joinedKV})
			switch j.IntN(16) {
			case 0:
				g.Groundings = append(g.Groundings, grid.Grounding{Name: name, Bus: end, R0Ohm: 10, X0Ohm: 200 + 600*j.Float64()})
			case 1:
				g.Shunts = append(g.Shunts, grid.Shunt{Name: name, Bus: end, Legs: grid.Wye(grid.Ground), XOhm: float64(1-2*j.IntN(2)) * (300 + 900*j.Float64()), Switched: j.one(2)})
			}
		}
	}
	return g
}

// `tuned` has cable feeders on a neutral reactor, which each open device retunes. The trial also opens lines that have no switch.
func TestTunedSubstationsHoldOnTheTrueGrid(t *testing.T) {
	sweeptest.Long(t)
	require.Greater(t, searchFamily(t, tuned, 0, 40, 3000), 10)
}

func TestNoPlanCountsOnACoilThatOneNeighbourRetunes(t *testing.T) {
	// With either cable feeder open, the other cancels the coil, and C1 sees 60 A of a ground fault.
	_, err := planner.Plan(small(t, "neighbour-retunes-coil"), planner.Options{})
	require.ErrorContains(t, err, "C1, group 1, does not see a fault")
}
