package trial_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// served is grown, with settings in service that are near a plan's, so that some hold and some just fail.
func served(_ testing.TB, seed uint64) *grid.Grid {
	g := grow("served", seed, 1)
	p, err := planner.Plan(g, planner.Options{Scheme: planner.Fixed})
	if err != nil {
		return g
	}
	w := &grower{Grid: g, Rand: rand.New(rand.NewPCG(seed, 14))}
	table := &protection.Table{Points: []protection.Point{{1, 1}, {2, 0.5}, {5, 0.3}, {20, 0.25}}}
	for i := range g.Relays {
		relay := &g.Relays[i]
		planned := p.Zones[relay.Feeder].RelayNamed(relay.Name)
		if relay.Fixed != nil || planned == nil || planned.Default() == 0 {
			continue
		}
		relay.InService = new(planned.Settings(planned.Default()).Map(func(e protection.Element) protection.Element {
			if w.chance(0.4) {
				return protection.Element{Curve: "own", Table: table, PickupA: e.PickupA * w.between(0.8, 1.3), TMS: w.between(0.2, 2)}
			}
			return protection.Element{Curve: e.Curve, Table: e.Table, PickupA: e.PickupA, TMS: e.TMS, Stages: e.Stages, BackstopS: oneOf(w, 0, e.BackstopS)}
		}))
	}
	return g
}

// `served` has settings in service, some of which the plan keeps.
func TestSettingsKeptFromServiceHoldOnTheTrueGrid(t *testing.T) {
	sweeptest.Long(t)
	count := sweeptest.Size[uint64](30, 8)
	require.Greater(t, searchFamily(t, served, 0, count, 1000), int(count)/3)

	kept := 0
	for seed := range uint64(8) {
		g := served(t, seed)
		p, err := planner.Plan(g, planner.Options{})
		for i := 0; i < len(g.Relays) && err == nil; i++ {
			relay := &g.Relays[i]
			if planned := p.Zones[relay.Feeder].RelayNamed(relay.Name); relay.InService != nil && planned.Settings(planned.Default()).Phase.Curve == "own" {
				kept++
			}
		}
	}
	require.Positive(t, kept, "no plan keeps a curve that only its settings in service have")
}
