package trial_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// untransposed draws two lightly loaded feeders with a tie. Each line has its wires in one of a few arrangements.
func untransposed(_ testing.TB, seed uint64) *grid.Grid {
	j := &joiner{Rand: rand.New(rand.NewPCG(seed, 45)), g: &grid.Grid{Name: fmt.Sprint("untransposed from seed ", seed), Limits: grid.DefaultLimits()}}
	g, busbar, x := j.g, j.bus(), 0.4+j.Float64()
	g.Sources = []grid.Source{{Name: "s", Bus: busbar, KV: joinedKV, R1Ohm: x / 10, X1Ohm: x, R0Ohm: x / 10, X0Ohm: x}}
	for i := range 1 + j.IntN(2) {
		wire := grid.Transposed(fmt.Sprint("wire", i), 0.19+0.39i, 0.49+1.2i)
		ab, bc, ca := 0.22+0.1*j.Float64(), 0.22+0.1*j.Float64(), 0.22+0.1*j.Float64()
		wire.XOhmPerKm = [][]float64{{0.66, ab, ca}, {ab, 0.66, bc}, {ca, bc, 0.66}}
		g.Conductors = append(g.Conductors, wire)
	}
	var trunks [2][]span
	for f := range trunks {
		g.Feeders = append(g.Feeders, grid.Feeder{Name: fmt.Sprint("F", f), Agents: 3, FireRisk: j.one(4)})
		bus := busbar
		for i := range 1 + 2*f + j.IntN(3) {
			end := j.bus()
			line, name := j.line(bus, end, 0.3+2.5*j.Float64()), fmt.Sprint("at", end)
			if g.Lines[line].Conductor = j.IntN(len(g.Conductors)); i == 0 || !j.one(5) {
				j.relay(f, line)
			}
			g.Loads = append(g.Loads, grid.Load{Name: name, Bus: end, Legs: grid.Delta(), KW: 300 * j.Float64(), KVAr: 20, LegKV: joinedKV})
			if j.one(10) {
				g.Sites = append(g.Sites, grid.Site{Name: name, Kind: grid.Solar, Bus: end, KVA: 200 + 1000*j.Float64(), KV: joinedKV, Control: grid.Permit, LimitPU: 1.2})
			}
			bus, trunks[f] = end, append(trunks[f], span{line, end})
		}
	}
	tie := j.line(trunks[0][len(trunks[0])-1].bus, trunks[1][2].bus, 0.3)
	g.Lines[tie].Open = true
	g.Transfers = []grid.Transfer{{Name: "T", From: 1, To: 0, Open: trunks[1][j.IntN(2)].line, Close: tie}}
	return g
}

// `untransposed` has two light feeders with a tie, on which a fault of all three phases to ground has a residual of either direction.
func TestNoInducedResidualTripsABackupFirst(t *testing.T) {
	sweeptest.Long(t)
	count := sweeptest.Size(60, 20)
	require.Equal(t, count, searchFamily(t, untransposed, 0, uint64(count), 10_000))
}
