package planner_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/figures"
)

func substation() generate.Shape {
	feeders := sweeptest.Size(4, 2)
	return generate.Shape{Feeders: feeders, Relays: 20 * feeders, Sites: 10 * feeders, Seed: 1}
}

func utility(t testing.TB, shape generate.Shape) *grid.Grid {
	g, err := generate.Utility(shape)
	require.NoError(t, err)
	return g
}

func planned(t testing.TB, g *grid.Grid, scheme planner.Scheme) *plan.Plan {
	p, err := planner.Plan(g, planner.Options{Scheme: scheme})
	require.NoError(t, err)
	return p
}

func assignment(zone *plan.Zone, caps plan.Envelope) []plan.Group {
	table, groups := zone.NewTable(), make([]plan.Group, len(zone.Relays))
	table.Evaluate(caps)
	table.Assign(groups)
	return groups
}

func TestThePlanIsTheSameOnAnyNumberOfCores(t *testing.T) {
	sweeptest.Long(t)
	feeders := sweeptest.Size(9, 5)
	g := utility(t, generate.Shape{Feeders: feeders, Relays: 10 * feeders, Sites: 5 * feeders, Seed: 2})
	many := planned(t, g, "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	require.Equal(t, many.Digest, planned(t, g, "").Digest)
}

func TestEveryShapeHasAPlan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for seed := range sweeptest.Size[uint64](40, 10) {
		feeders := 1 + random.IntN(3)
		shape := generate.Shape{
			Feeders: feeders, Relays: feeders * (3 + random.IntN(20)), Sites: random.IntN(15 * feeders), Seed: seed, Groups: 1 + random.IntN(7),
		}
		for _, zone := range planned(t, utility(t, shape), "").Zones {
			for _, relay := range zone.Relays {
				require.LessOrEqual(t, len(relay.Ladder), shape.Groups)
			}
		}
	}
}

// These draw over 3 MVA of batteries for one feeder, which no settings could cover.
func TestShapesRichInBatteriesHaveAPlan(t *testing.T) {
	for _, shape := range []generate.Shape{
		{Feeders: 2, Relays: 12, Sites: 4, Seed: 28121},
		{Feeders: 2, Relays: 16, Sites: 6, Seed: 273392},
	} {
		require.Len(t, planned(t, utility(t, shape), planner.Leases).Zones, shape.Feeders)
	}
}

func TestRaisingACapNeverLowersAGroup(t *testing.T) {
	random, moves := rand.New(rand.NewPCG(1, 1)), 0
	p, err := planner.Plan(utility(t, substation()), planner.Options{EveryGroup: true})
	require.NoError(t, err)
	for _, zone := range p.Zones {
		caps := make(plan.Envelope, len(zone.Sites))
		before := assignment(zone, caps)
		require.Equal(t, slices.Repeat([]plan.Group{1}, len(before)), before, "with every site off, each relay is on its fastest group")
		for range 400 {
			site := random.IntN(len(caps))
			caps[site] = min(caps[site]+1, zone.Sites[site].Top())
			after := assignment(zone, caps)
			for r := range after {
				require.GreaterOrEqual(t, after[r], before[r])
				moves += int(after[r] - before[r])
			}
			before = after
		}
	}
	require.Greater(t, moves, sweeptest.Size(40, 20))
}

// differs is the most time that a group saves over the next one, even if that one had 4% more current.
func differs(lower, upper *protection.Settings) (share float64) {
	for i, e := range lower.Elements() {
		above := upper.Elements()[i]
		for amps := e.PickupA; amps > 0 && amps < 2e4; amps *= 1.01 {
			if seconds := e.Time(amps); seconds < above.Time(amps*1.04) {
				share = max(share, 1-seconds/above.Time(amps*1.04))
			}
		}
	}
	return share
}

// A group is kept only if it improves the mean time, a pickup, the backstop or a stage's reach against the group above: by 10% for
// `solar-65`, 7.5% for `solar-30`, and 5% for the others. Those two are taken to cost 4 and 3 changes a day, `night` 2, `nameplate`
// 0.5 and `off` 0.2.
func TestEveryGroupIsWorthItsChanges(t *testing.T) {
	g := utility(t, substation())
	count := func(options planner.Options) (steps, slight int) {
		p, err := planner.Plan(g, options)
		require.NoError(t, err)
		for _, zone := range p.Zones {
			for _, relay := range zone.Relays {
				for i := range relay.Ladder[1:] {
					if steps++; differs(&relay.Ladder[i], &relay.Ladder[i+1]) == 0 {
						slight++
					}
				}
			}
		}
		return steps, slight
	}
	steps, slight := count(planner.Options{})
	require.Positive(t, steps)
	require.Zero(t, slight)
	_, slight = count(planner.Options{EveryGroup: true})
	require.Positive(t, slight)
}

func TestSchemes(t *testing.T) {
	g := utility(t, substation())
	leases, fixed := planned(t, g, planner.Leases), planned(t, g, planner.Fixed)
	require.Positive(t, figures.Count(leases).OrderedPairs)
	require.Zero(t, figures.Count(planned(t, g, planner.Independent)).OrderedPairs)
	for z, zone := range leases.Zones {
		for r, relay := range zone.Relays {
			require.Equal(t, fixed.Zones[z].Relays[r].Ladder, relay.Ladder[relay.Default()-1:], "the default is the best fixed setting")
		}
	}
	_, err := planner.Plan(g, planner.Options{Scheme: "hope"})
	require.ErrorContains(t, err, `"hope" is none of`)
}

// A relay has only its default if its type lacks a heartbeat or a backstop, or does not power up on its default. So has one on a
// tie, and one whose blind time the defaults have no room for. They leave room for up to 20 ms wherever they can.
func TestRelaysThatMustNotSwitchHaveOnlyTheirDefault(t *testing.T) {
	sweeptest.Long(t)
	for _, change := range []func(*grid.Relay){
		func(r *grid.Relay) { r.Gateway = grid.Plain },
		func(r *grid.Relay) { r.SwitchTime = time.Second },
	} {
		g := utility(t, substation())
		require.Greater(t, len(planned(t, g, "").Zones[0].Relays[2].Ladder), 1)
		change(&g.Relays[2])
		require.Len(t, planned(t, g, "").Zones[0].Relays[2].Ladder, 1)
	}
}

// A transfer that no settings can cover, on its own feeders or on others, is refused. The plan lists the reason, and the transfer is
// never made.
func TestATransferThatBreaksTheLimitIsRefusedAlone(t *testing.T) {
	sweeptest.Long(t)
	g := utility(t, substation())
	before, tie := planned(t, g, ""), g.Transfers[0].Close
	g.Lines[tie].LengthKm = 200
	after := planned(t, g, "")
	moves := func(site *plan.Site) bool {
		return site.Limited(plan.Status{Connected: true, Output: plan.FullOutput}, 1).Connected
	}
	for i, transfer := range g.Transfers {
		was, site := &before.Sites[len(g.Sites)+i], &after.Sites[len(g.Sites)+i]
		if transfer.Close != tie {
			require.Equal(t, was, site)
			continue
		}
		require.True(t, moves(was))
		require.False(t, moves(site))
		require.Contains(t, site.Refused, "transfer "+transfer.Name+" in force")
	}
	require.Less(t, len(figures.Count(after).Refused), len(g.Transfers))
}

func TestARefusalSaysWhatWouldHelp(t *testing.T) {
	g := utility(t, substation())
	g.Limits.GroundFaultOhm = 500
	_, err := planner.Plan(g, planner.Options{})
	var refusal *planner.Refusal
	require.ErrorAs(t, err, &refusal)
	require.ErrorContains(t, err, "AG through 500 ohm")
	require.Greater(t, refusal.Attainable.GroundFaultOhm, 20.0)
	g.Limits = *refusal.Attainable
	planned(t, g, "")

	g.Limits.PrimaryS = 0.5
	_, err = planner.Plan(g, planner.Options{})
	require.ErrorContains(t, err, "raise limits.primary_s")
}

func BenchmarkPlan(b *testing.B) {
	for _, shape := range []generate.Shape{
		{Feeders: 2, Relays: 20, Sites: 8}, {Feeders: 120, Relays: 4800, Sites: 1300}, {Feeders: 1200, Relays: 48000, Sites: 13000},
		{Mixed: true, Feeders: 120, Relays: 4800, Sites: 1300}, {Mixed: true, Feeders: 1200, Relays: 48000, Sites: 13000},
	} {
		b.Run(fmt.Sprintf("mixed=%v/feeders=%d", shape.Mixed, shape.Feeders), func(b *testing.B) {
			shape.Seed = 101
			g := utility(b, shape)
			for b.Loop() {
				planned(b, g, "")
			}
		})
	}
}

func BenchmarkEvaluateAndAssign(b *testing.B) {
	zone := planned(b, utility(b, generate.Shape{Feeders: 4, Relays: 160, Sites: 44, Seed: 101}), "").Zones[0]
	table, groups, caps := zone.NewTable(), make([]plan.Group, len(zone.Relays)), make(plan.Envelope, len(zone.Sites))
	for i, site := range zone.Sites {
		caps[i] = min(2, site.Top()-1)
	}
	for b.Loop() {
		clear(groups)
		table.Evaluate(caps)
		table.Assign(groups)
	}
}
