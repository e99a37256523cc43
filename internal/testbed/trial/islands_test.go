package trial_test

import (
	"flag"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

var islandSeeds = flag.Int("island-seeds", 1, "how many utilities are tried in which every feeder can island")

func TestIslandsHoldOnTheTrueGrid(t *testing.T) {
	sweeptest.Long(t)
	for seed := range uint64(*islandSeeds) {
		g := utility(t, mixed(generate.Shape{Feeders: 4, Relays: 160, Sites: 44, Seed: 900 + seed, NoTies: true, FireRisk: new(0.0), Islands: new(1.0), Machines: new(0.5)}))
		p := planned(t, g, planner.Leases)
		v := search(t, g, p, 12_000)
		t.Logf("seed %d: %d faults in islands", seed, v.InModes)
		require.Empty(t, v.Findings)
		if seed > 0 {
			continue
		}
		for _, zone := range p.Zones {
			zone.Modes[0].Sheds = nil
		}
		require.Contains(t, strings.Join(search(t, g, p, 4000).Findings, "\n"), "feeds the fault for 3.00 s")
	}
}

func TestAChangeIsUnsafeWithoutARelayThatItDoesNotSpare(t *testing.T) {
	sweeptest.Long(t)
	g := utility(t, mixed(generate.Shape{Feeders: 2, Relays: 40, Sites: 8, Seed: 2, FireRisk: new(1.0)}))
	p := planned(t, g, planner.Leases)
	require.Empty(t, search(t, g, p, 10_000).Findings)
	for _, zone := range p.Zones {
		for i := range zone.Modes {
			zone.Modes[i].Spares = []int{0}
		}
	}
	require.Contains(t, strings.Join(search(t, g, p, 4000).Findings, "\n"), "nothing covers the line")
}
