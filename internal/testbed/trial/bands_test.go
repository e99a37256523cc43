package trial_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// linked is grown, with large links on its trunks and laterals, and wires that can be damaged.
func linked(_ testing.TB, seed uint64) *grid.Grid {
	g := grow("linked", seed, 1)
	w := &grower{Grid: g, Rand: rand.New(rand.NewPCG(seed, 11))}
	g.Limits.GroundFaultOhm = w.between(2, 14)
	guards := map[int]int{}
	for i, relay := range g.Relays {
		guards[relay.Line] = i
	}
	// Each link is smaller than the one before it. Lines come after those that feed them.
	links, next := []protection.Link{"200T", "140K", "100T", "65K", "40K"}, map[int]int{}
	for i, line := range g.Lines {
		if w.chance(0.2) {
			g.Conductors[line.Conductor].WithstandKA = w.between(3, 15)
		}
		guard, guarded := guards[i]
		size := next[line.From] + w.IntN(3)
		next[line.To] = next[line.From]
		wanted := guarded && g.Relays[guard].Fixed != nil || !guarded && !line.Open && w.chance(0.15)
		if !wanted || size >= len(links) {
			continue
		}
		if !guarded {
			guard = len(g.Relays)
			g.Relays = append(g.Relays, grid.Relay{Name: "F" + line.Name, Feeder: feederOf(g, i), Line: i})
		}
		g.Relays[guard].Fixed, _ = links[size].Settings()
		next[line.To] = size + 2
	}
	return g
}

// feederOf takes a line of a grown grid.
func feederOf(g *grid.Grid, line int) (feeder int) {
	for _, relay := range g.Relays {
		if relay.Line <= line {
			feeder = max(feeder, relay.Feeder)
		}
	}
	return feeder
}

// `linked` has large fuses on trunks and laterals, and wires that can be damaged.
func TestFeedersWithLargeFusesHoldOnTheTrueGrid(t *testing.T) {
	count := sweeptest.Size[uint64](120, 40)
	require.Greater(t, searchFamily(t, linked, 0, count, 1000), int(count)/5)
}

// In a fuse's band, a relay must trail the wait, and the first two devices to clear count as primary and backup.
func TestTheTrialHoldsARelayToTheBand(t *testing.T) {
	g, err := grid.ReadFile("../../planning/planner/testdata/large-fuse.toml")
	require.NoError(t, err)
	findings := func(spoil func(*plan.Zone)) string {
		p := planned(t, g, planner.Independent)
		spoil(p.Zones[0])
		return strings.Join(search(t, g, p, 3000).Findings, "\n")
	}
	require.Empty(t, findings(func(*plan.Zone) {}))
	require.Contains(t, findings(func(z *plan.Zone) { z.RelayNamed("big").Band.WaitS *= 2 }), "trails big")
	require.Regexp(t, "trails big|the primary takes", findings(func(z *plan.Zone) { z.RelayNamed("big").Band = nil }))
	const small = 3
	require.Regexp(t, "head .* trails small", findings(func(*plan.Zone) { g.Relays[small].Fixed, _ = protection.Link("80T").Settings() }))
}
