package modes_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// A machine is shed if the battery's trip, usually 1 s, and its own `islanded_s` can pass `primary_s`. The margins are proven with
// it connected too. The answer to `ctl island` names it. Until the island is known to be at home, `ctl permit` refuses it with
// `shed`, and its `limit` is 0.
func TestAnIslandShedsAMachineThatWouldFeedAFaultOn(t *testing.T) {
	sweeptest.Long(t)
	g := utility(t, generate.Shape{Mixed: true, Feeders: 1, Relays: 20, Sites: 3, Seed: 1, Islands: new(1.0), Machines: new(1.0)})
	machine := slices.IndexFunc(g.Sites, func(s grid.Site) bool { return s.Rotating() })
	p, _ := planned(t, g, planner.Leases)
	require.Equal(t, []int{machine}, named(t, p.Zones[0], "F1.island").Sheds, "1 s for the battery, and 2 s more")
	require.Contains(t, strings.Join(modes.Summary(p), " "), "F1.island must keep "+g.Sites[machine].Name+" off")

	for _, trips := range []protection.SourceTrips{{IslandedS: 1}, {UndervoltagePU: 2, UndervoltageS: 1.5}} {
		g.Sites[machine].Trips = trips
		p, _ = planned(t, g, planner.Leases)
		require.Empty(t, named(t, p.Zones[0], "F1.island").Sheds, "%+v", trips)
	}
}

func TestALiveIslandsGroupsSuitTheGridToo(t *testing.T) {
	g := utility(t, generate.Shape{Mixed: true, Feeders: 1, Relays: 20, Sites: 3, Seed: 1, Islands: new(1.0), Machines: new(0.0)})
	p, text := planned(t, g, planner.Leases)
	require.False(t, named(t, p.Zones[0], "F1.island").Isolated)
	again, err := verified(t, g, text)
	require.NoError(t, err)
	require.False(t, named(t, again.Zones[0], "F1.island").Isolated)

	g.Islands[0].DeadTransfer = true
	p, _ = planned(t, g, planner.Leases)
	require.True(t, named(t, p.Zones[0], "F1.island").Isolated)
	require.Contains(t, strings.Join(modes.Summary(p), " "), "return through an outage: F1.island")
}

// In an island that has formed by itself, all of normal's groups keep their margins, except on trunk relays that the battery feeds
// backwards. If normal has no plan that keeps them, `gives_up` names all margins. The moves that follow break no margin, if the
// island is live or some order allows that.
func TestNormalsGroupsKeepTheirMarginsInAnIsland(t *testing.T) {
	g := utility(t, generate.Shape{Mixed: true, Feeders: 3, Relays: 90, Sites: 12, Seed: 2, NoTies: true, FireRisk: new(0.0), Islands: new(1.0), Machines: new(1.0)})
	last := func(g *grid.Grid) (p *plan.Plan, s *study.Study, ladders []study.Ladder) {
		p, err := planner.Plan(g, planner.Options{Scheme: planner.Modes, Inspect: func(part *study.Study, proven []study.Ladder) {
			if slices.Contains(part.Part.Feeders, 2) {
				s, ladders = part, proven
			}
		}})
		require.NoError(t, err)
		return p, s, ladders
	}
	p, formed, ladders := last(g)
	require.NotContains(t, named(t, p.Zones[2], "F3.island").GivesUp, modes.MarginsUntilMoved)
	require.Empty(t, proof.Prove(formed, ladders).Failures)
	g.Islands = nil
	_, _, ladders = last(g)
	require.NotEmpty(t, proof.Prove(formed, ladders).Failures, "groups that are planned for the grid alone")
}

func TestAnIslandSaysThatBackFedRelaysMayLoseAMarginInIt(t *testing.T) {
	g := utility(t, generate.Shape{Mixed: true, Feeders: 1, Relays: 20, Seed: 1, Islands: new(1.0)})
	p, _ := planned(t, g, planner.Leases)
	require.Empty(t, named(t, p.Zones[0], "F1.island").GivesUp)

	_, g.Islands[0].Bus = g.Ends(2)
	p, _ = planned(t, g, planner.Leases)
	require.Contains(t, named(t, p.Zones[0], "F1.island").GivesUp, modes.BackFedUntilMoved)
}

func TestVerifyCrossesTheBridgesOfALiveIsland(t *testing.T) {
	g, err := grid.ReadFile("testdata/islands/a-bridge-before-the-boundary.toml")
	require.NoError(t, err)
	p, text := planned(t, g, planner.Leases)
	require.Contains(t, text, modes.Bridge)
	again, err := verified(t, g, text)
	require.NoError(t, err)
	require.False(t, named(t, again.Zones[0], "I").Isolated)
	require.Equal(t, p.Zones[0].Paths(named(t, p.Zones[0], "I")), again.Zones[0].Paths(named(t, again.Zones[0], "I")))

	// The grid feeds the bridge's relay even while the island is dead.
	g.Islands[0].DeadTransfer = true
	again, err = verified(t, g, text)
	require.NoError(t, err)
	require.True(t, named(t, again.Zones[0], "I").Isolated)
	require.Len(t, again.Zones[0].Paths(named(t, again.Zones[0], "I"))[0], 3)
}
