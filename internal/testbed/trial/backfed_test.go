package trial_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/wiring"
)

func refusalOf(t *testing.T, g *grid.Grid, name string) string {
	sites := planned(t, g, planner.Leases).Sites
	return sites[slices.IndexFunc(sites, func(s plan.Site) bool { return s.Name == name })].Refused
}

// No relay can see a ground fault there, so the plan must not allow the transfer.
func TestNoTransferIsProvenThatLeavesABanksTerminalUngrounded(t *testing.T) {
	require.Contains(t, refusalOf(t, small(t, "backfed-delta"), "T"), "bus b4 with l3 open")
}

func TestNoIslandIsProvenThatLeavesABanksTerminalUngrounded(t *testing.T) {
	g := small(t, "backfed-delta")
	g.Islands[0].Boundary, g.Transfers = g.Transfers[0].Open, nil
	require.Contains(t, refusalOf(t, g, "I"), "bus b4 with l3 open")
}

func TestNoRingIsProvenWhoseOpenSwitchLeavesABanksTerminalUngrounded(t *testing.T) {
	g := small(t, "backfed-delta")
	link, twin := g.Lines[g.Transfers[0].Open], g.Transformers[0]
	link.Name, link.From, link.To, link.LengthKm = "switch", link.To, len(g.Buses), 0.001
	twin.Name, twin.Windings = "twin", slices.Clone(twin.Windings)
	twin.Windings[0].Bus = link.To
	g.Buses, g.Lines, g.Transformers = append(g.Buses, grid.Bus{Name: "beside", KV: 12.47}), append(g.Lines, link), append(g.Transformers, twin)
	g.Transfers, g.Islands = nil, nil
	_, err := planner.Plan(g, planner.Options{})
	require.ErrorContains(t, err, "bus beside with switch open")
}

func TestABankInWyeMayBeFedBackwards(t *testing.T) {
	g := small(t, "backfed-delta")
	g.Islands[0].Boundary = g.Transfers[0].Open
	g.Transformers[0].Windings[0].Legs, g.Transformers[0].Windings[0].CoilKV = grid.Wye(grid.Ground), 7.2
	refusesNothing(t, planned(t, g, planner.Leases))
}

func TestALateralOfOnePhaseDoesNotStandForABanksTerminal(t *testing.T) {
	g := small(t, "backfed-delta")
	opened := g.Transfers[0].Open
	g.Lines = append(g.Lines, grid.Line{Name: "lateral", From: g.Lines[opened].To, To: len(g.Buses), LengthKm: 0.1, Nodes: []grid.Node{grid.A}})
	g.Buses = append(g.Buses, grid.Bus{Name: "end", KV: 12.47})
	part := g.Parts()[0]
	tree, err := part.Tree(0)
	require.NoError(t, err)
	require.Len(t, bounds.Terminals(part, tree, wiring.Trace(part, 0), opened), 1)
}
