package trial_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// banked has a bank between two relays, on a busbar whose star point another feeder moves. A tie may feed the bank backwards.
func banked(_ testing.TB, seed uint64) *grid.Grid {
	j := &joiner{Rand: rand.New(rand.NewPCG(seed, 44)), g: &grid.Grid{Name: fmt.Sprint("banked from seed ", seed), Limits: grid.DefaultLimits()}}
	g := j.g
	g.Limits.GroundFaultOhm, g.Limits.PhaseFaultOhm, g.Limits.ColdLoad = j.Float64(), j.Float64(), float64(1+j.IntN(2))
	g.Conductors = []grid.Conductor{grid.Transposed("wire", 0.19+0.39i, 0.49+1.2i)}
	g.Feeders = []grid.Feeder{{Name: "F0", Agents: 3}, {Name: "F1", Agents: 3}}
	busbar := j.bus()
	g.Sources = []grid.Source{{Name: "s", Bus: busbar, KV: joinedKV, R1Ohm: 0.1, X1Ohm: 1, R0Ohm: 8 * j.Float64(), X0Ohm: 1 + 8*j.Float64(), OutageFactor: 1.5}}
	extend := func(feeder, from int) span {
		end := j.bus()
		line := j.line(from, end, 0.3+j.Float64())
		j.relay(feeder, line)
		if j.load(end); j.one(3) {
			g.Groundings = append(g.Groundings, grid.Grounding{Name: fmt.Sprint("at", end), Bus: end, R0Ohm: 0.5, X0Ohm: 3 + 30*j.Float64()})
		}
		return span{line, end}
	}
	before, low := extend(0, extend(0, busbar).bus), j.bus()
	wye := func(bus int) grid.Winding {
		return grid.Winding{Bus: bus, Legs: grid.Wye(grid.Ground), CoilKV: joinedLegKV, RPercent: 0.4}
	}
	delta := func(bus int) grid.Winding {
		return grid.Winding{Bus: bus, Legs: grid.Delta(), CoilKV: joinedKV, RPercent: 0.4}
	}
	bank := grid.Transformer{Name: "bank", KVA: 3000 + 5000*j.Float64(), XPercent: []float64{5}, Windings: []grid.Winding{delta(before.bus), wye(low)}}
	if j.one(2) {
		bank.XPercent, bank.Windings = []float64{4, 60, 55}, []grid.Winding{wye(before.bus), wye(low), delta(j.bus())}
	}
	g.Transformers = []grid.Transformer{bank}
	last, beside := extend(0, extend(0, low).bus), extend(1, extend(1, busbar).bus)
	leg := grid.Wye(grid.Ground)[j.IntN(3)]
	g.Sites = []grid.Site{{Name: "sun", Kind: grid.Solar, Bus: beside.bus, Leg: &leg, KVA: 200 + 1500*j.Float64(), KV: joinedLegKV, Control: grid.Permit, LimitPU: 1.2}}
	if j.one(2) {
		g.Loads = append(g.Loads, grid.Load{Name: "uneven", Bus: beside.bus, Legs: grid.Wye(grid.Ground)[:1], KW: 1000 * j.Float64(), LegKV: joinedLegKV})
	}
	tie := j.line(beside.bus, last.bus, 0.3)
	g.Lines[tie].Open = true
	g.Transfers = []grid.Transfer{{Name: "T", From: 0, To: 1, Open: before.line, Close: tie, Restoration: j.one(2)}}
	return g
}

// `banked` has a bank between two relays, and another feeder that moves the star point.
func TestRelaysRoundABankHoldWhileAnotherFeederMovesTheStarPoint(t *testing.T) {
	require.Greater(t, searchFamily(t, banked, 0, 16, 2000), 8)
}

// No residual passes the delta, so the loads behind it do not offset the one before it.
func TestLoadsBehindADeltaHideNoResidualInrushBeforeIt(t *testing.T) {
	const kva, beforeTheBank, behindIt, relay = 600, 2, 4, "R1"
	g := banked(t, 2385)
	require.Len(t, g.Transformers[0].Windings, 2)
	g.Transfers, g.Loads = nil, nil
	for phase, bus := range [...]int{beforeTheBank, behindIt, behindIt} {
		g.Loads = append(g.Loads, grid.Load{Name: fmt.Sprint(phase), Bus: bus, Legs: grid.Wye(grid.Ground)[phase:][:1], KW: kva, LegKV: joinedLegKV})
	}
	inrush := protection.Currents{Ground: g.Limits.Inrush * kva / joinedLegKV}
	for _, group := range planned(t, g, planner.Leases).Zones[0].RelayNamed(relay).Ladder {
		require.Greater(t, group.Shortest(inrush, 0), g.Limits.InrushS)
	}
}
