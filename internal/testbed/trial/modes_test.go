package trial_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/testbed/trial"
	"github.com/epochrelay/epochrelay/internal/testbed/truegrid"
)

func TestEveryStateOfEveryChangeHoldsOnTheTrueGrid(t *testing.T) {
	sweeptest.Long(t)
	g := utility(t, mixed(generate.Shape{Feeders: 6, Relays: 150, Sites: 50, Seed: 2, FireRisk: new(0.5), Islands: new(0.5)}))
	p := planned(t, g, planner.Leases)
	kinds := map[plan.Kind]bool{}
	for _, zone := range p.Zones {
		for _, mode := range zone.Modes {
			kinds[mode.Kind] = true
		}
	}
	require.Len(t, kinds, 3)
	v := search(t, g, p, 20_000)
	require.Empty(t, v.Findings)
	require.Less(t, v.LeastMarginS, 0.32, "the settings have room to spare")

	for _, zone := range p.Zones {
		for _, mode := range zone.Modes {
			for i := range mode.Moves {
				mode.Moves[i].After = nil
			}
		}
	}
	require.Less(t, search(t, g, p, 6000).LeastMarginS, 0.0, "with no order, a backup gets ahead of its primary")
}

func TestWithNoLeasesEveryTransferIsAMode(t *testing.T) {
	g := utility(t, generate.Shape{Feeders: 2, Relays: 30, Sites: 10, Seed: 1})
	p := planned(t, g, planner.Modes)
	for _, zone := range p.Zones {
		require.Len(t, zone.Modes, 2)
		require.False(t, slices.ContainsFunc(zone.Relays, func(r plan.Relay) bool { return r.Leased() }))
	}
	require.Empty(t, search(t, g, p, 8000).Findings)
}

// modeFigures are those of one kind of mode, over a utility.
type modeFigures struct {
	trial.Clearing
	moved, waves []float64
}

func measureModes(b *testing.B, g *grid.Grid, p *plan.Plan) map[string]*modeFigures {
	figures := map[string]*modeFigures{"fast-trip": {}, "fast-trip-head": {}, "island": {}, "restoration": {}}
	for _, part := range g.Parts() {
		bench := trial.New(part, p, 1)
		for _, zone := range part.Feeders {
			z := p.Zones[zone]
			for number, mode := range z.Modes {
				f := figures[string(mode.Kind)]
				if f == nil {
					f = figures[mode.Name]
				}
				if mode.Name == plan.NoReclose {
					continue // BenchmarkFastTrips counts it as a miss
				}
				if plan.IsFireDay(mode.Name) {
					continue // it starts from fast trip, and the tie's other feeder may have none
				}
				require.NoError(b, bench.Clear(&f.Clearing, zone, number, true, 300))
				moved := slices.DeleteFunc(z.Paths(&mode), func(path []plan.Group) bool { return len(path) == 1 })
				f.moved, f.waves = append(f.moved, float64(len(moved))), append(f.waves, float64(slices.Max(append(mode.Waves(), 0))))
			}
		}
	}
	return figures
}

func share[T any](list []T, holds func(T) bool) float64 {
	return 100 * (1 - float64(len(slices.DeleteFunc(slices.Clone(list), holds)))/float64(len(list)))
}

func restored(p *plan.Plan) float64 {
	ties := slices.DeleteFunc(slices.Clone(p.Sites), func(s plan.Site) bool { return !s.Transfer || s.Island })
	return share(ties, func(s plan.Site) bool { return s.Refused == "" })
}

// withinReach bounds the share of ties that any overcurrent settings can be proven for. It asks only that each trunk
// section has a relay whose least secure pickup sees its weakest phase fault, and leaves out every margin between relays.
func withinReach(b *testing.B, g *grid.Grid) float64 {
	var reached []bool
	for _, part := range g.Parts() {
		for _, transfer := range part.Transfers {
			chain, err := bounds.NewChain(part, bounds.Scope{
				Transfer: transfer, Feeders: []int{g.Transfers[transfer].To}, Closely: true, Cold: true,
				MayRest: func(relay int) bool { return g.Relays[relay].Spec().Directional },
			})
			require.NoError(b, err)
			reached = append(reached, !slices.ContainsFunc(chain.Posts, func(post *bounds.Post) bool {
				by := post
				for by != nil && chain.Relay(post.Unit).Spec().Directional && !canSee(chain, by, post) {
					by = by.Parent
				}
				return by == nil
			}))
		}
	}
	return share(reached, func(is bool) bool { return is })
}

// canSee says whether a post's phase faults exceed what a relay must ride through for as long as it may take to clear them.
func canSee(chain *bounds.Chain, by, post *bounds.Post) bool {
	cover, limitS := by.Spans[post].Cover, chain.Part.Grid.Limits.PrimaryS
	pickupA := study.Security * by.Own.Standing[study.Phase].At[chain.Top()]
	for _, ride := range slices.Concat(by.Own.Rides, cover.Rides) {
		if need := chain.RideNeed(by.Unit, &ride); ride.Kind == study.Phase {
			pickupA = max(pickupA, min(need.UpToA, need.From(limitS)))
		}
	}
	return !slices.ContainsFunc(cover.Weakest, func(w study.Weak) bool { return !w.Fault.Type.Grounded() && w.Amps[study.Phase] < pickupA })
}

// reportBackups gives, for each kind of mode, the share of zones' modes that prove every backup, and how many relays each names on average.
func reportBackups(b *testing.B, p *plan.Plan) {
	named := map[plan.Kind][]float64{}
	for _, z := range p.Zones {
		for _, mode := range z.Modes {
			if mode.Kind != plan.Ordered || mode.Name == plan.FastTrip {
				named[mode.Kind] = append(named[mode.Kind], float64(len(mode.Unbacked)))
			}
		}
	}
	for kind, counts := range named {
		b.ReportMetric(share(counts, func(count float64) bool { return count == 0 }), string(kind)+":all-backed-%")
		b.ReportMetric(stat.Mean(counts, nil), string(kind)+":unbacked")
	}
}

// BenchmarkModes gives the figures of docs/gain.md. It is run with -benchtime 1x.
func BenchmarkModes(b *testing.B) {
	eachSeed(b, func(b *testing.B, g *grid.Grid) {
		start := time.Now()
		p := planned(b, g, planner.Leases)
		b.ReportMetric(time.Since(start).Seconds(), "planning-s")
		missed := func(seconds float64) bool { return seconds > g.Limits.PrimaryS }
		capped := func(all []float64) (kept []float64) {
			for _, seconds := range all {
				kept = append(kept, min(seconds, g.Limits.BackupS))
			}
			return kept
		}
		for name, f := range measureModes(b, g, p) {
			b.ReportMetric(clearingMs(capped(f.System)), name+":ms")
			slices.Sort(f.moved)
			b.ReportMetric(float64(len(f.moved)), name+":changes")
			b.ReportMetric(f.moved[len(f.moved)/2], name+":moved")
			b.ReportMetric(slices.Max(f.waves), name+":waves")
			b.ReportMetric(slices.Max(f.System)+truegrid.Breaker.Seconds(), name+":longest-s")
			b.ReportMetric(100*stat.Mean(f.Lost, nil), name+":lost-%")
			b.ReportMetric(share(f.System, missed), name+":missed-%")
			if len(f.Backup) > 0 {
				b.ReportMetric(share(f.Backup, func(seconds float64) bool { return seconds > g.Limits.BackupS }), name+":late-backup-%")
			}
			b.ReportMetric(share(f.NormalOnly, missed), name+":normal-only-missed-%")
		}
		reportBackups(b, p)
		var ohms []float64
		for _, z := range p.Zones {
			if number, found := z.ModeNamed(plan.FastTrip); found {
				ohms = append(ohms, z.Modes[number-1].GroundOhm)
			}
		}
		b.ReportMetric(share(ohms, func(ohm float64) bool { return ohm >= 40 }), "fast-trip:at-40-ohm-%")
		b.ReportMetric(slices.Min(ohms), "fast-trip:least-ohm")
		b.ReportMetric(restored(p), "ties-at-10-ohm-%")
		v := search(b, g, p, 200_000)
		require.Empty(b, v.Findings)
		b.ReportMetric(float64(v.InModes), "faults-searched-in-modes")
		g.Limits.GroundFaultOhm = 5
		b.ReportMetric(restored(planned(b, g, planner.Leases)), "ties-at-5-ohm-%")
		b.ReportMetric(withinReach(b, g), "ties-within-reach-at-5-ohm-%")
	})
}
