package docr

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/optimize/convex/lp"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// standardInverse is the curve written out again, so that the checks do not rest on the code under test.
func standardInverse(amps, pickup float64) float64 { return 0.14 / (math.Pow(amps/pickup, 0.02) - 1) }

func requireCoordinated(t testing.TB, p *Problem, s Solution) {
	t.Helper()
	at := func(relay int, amps float64) float64 {
		pickup := s.Settings[relay].PlugA * p.Relays[relay].CTRatio
		require.Greater(t, amps, pickup)
		return s.Settings[relay].TMS * standardInverse(amps, pickup)
	}
	total := 0.0
	for i, relay := range p.Relays {
		total += at(i, relay.OwnFaultA)
		require.Contains(t, p.PlugsA, s.Settings[i].PlugA)
		require.True(t, s.Settings[i].TMS >= p.MinTMS && s.Settings[i].TMS <= p.MaxTMS)
	}
	require.InDelta(t, total, s.TotalS, 1e-8)
	for _, pair := range p.Pairs {
		require.GreaterOrEqual(t, at(pair.Backup, pair.BackupA)-at(pair.Primary, pair.PrimaryA), p.MarginS-1e-12)
	}
}

func TestPublishedSystems(t *testing.T) {
	for _, c := range []struct {
		name            string
		marginS, totalS float64
		plugs           []float64
	}{
		{"3bus", 0.2, 1.5987, []float64{1.5, 2, 2.5, 3, 3.5, 4, 4.5, 5}},
		{"8bus", 0.3, 8.4271, []float64{0.5, 0.6, 0.8, 1, 1.5, 2, 2.5}},
	} {
		stem := "../../../../shared/data/docr/" + c.name
		if _, err := os.Stat(stem + "_pairs.csv"); err != nil {
			t.Skip("needs ../shared/data")
		}
		p := &Problem{Curve: protection.IECStandard, MarginS: c.marginS, PlugsA: c.plugs, MinTMS: 0.1, MaxTMS: 1.1}
		require.NoError(t, p.ReadTables(stem+"_relays.csv", stem+"_pairs.csv"))
		s, err := Solve(t.Context(), p)
		require.NoError(t, err)
		require.True(t, s.Optimal)
		require.InEpsilon(t, c.totalS, s.TotalS, 0.001)
		requireCoordinated(t, p, s)
	}
}

// mesh is a ring with chords. Each relay is primary for near and far faults, which makes plugs conflict.
func mesh(seed uint64, relays int, plugs ...float64) *Problem {
	random := rand.New(rand.NewPCG(seed, 1))
	between := func(low, high float64) float64 { return low + (high-low)*random.Float64() }
	p := &Problem{Curve: protection.IECStandard, MarginS: 0.3, PlugsA: plugs, MinTMS: 0.05, MaxTMS: 1.1}
	for i := range relays {
		p.Relays = append(p.Relays, Relay{strconv.Itoa(i), float64(80 * (1 + random.IntN(3))), between(3000, 7000)})
	}
	for i, relay := range p.Relays {
		for _, step := range []int{1, 2 + random.IntN(min(relays-2, 8))}[:1+random.IntN(2)] {
			share := between(0.4, 0.8)
			for _, amps := range []float64{relay.OwnFaultA, relay.OwnFaultA * between(0.3, 0.8)} {
				p.Pairs = append(p.Pairs, Pair{i, (i + step) % relays, amps, amps * share * between(0.9, 1.2)})
			}
		}
	}
	return p
}

// simplexTotal solves the problem for fixed plugs as a linear programme.
func simplexTotal(p *Problem, plugs []float64) float64 {
	n, m := len(p.Relays), len(p.Pairs)
	blind := false
	unit := func(relay int, amps float64) float64 {
		pickup := plugs[relay] * p.Relays[relay].CTRatio
		blind = blind || amps <= pickup
		return standardInverse(amps, pickup)
	}
	// The variables are each multiplier's excess over its minimum, then a slack for each row.
	cost, rows, limits, floor := make([]float64, 2*n+m), mat.NewDense(n+m, 2*n+m, nil), make([]float64, n+m), 0.0
	for i, relay := range p.Relays {
		cost[i] = unit(i, relay.OwnFaultA)
		floor += cost[i] * p.MinTMS
		rows.Set(i, i, 1)
		rows.Set(i, n+i, 1)
		limits[i] = p.MaxTMS - p.MinTMS
	}
	for i, pair := range p.Pairs {
		primary, backup := unit(pair.Primary, pair.PrimaryA), unit(pair.Backup, pair.BackupA)
		rows.Set(n+i, pair.Primary, primary)
		rows.Set(n+i, pair.Backup, -backup)
		rows.Set(n+i, 2*n+i, 1)
		limits[n+i] = (backup-primary)*p.MinTMS - p.MarginS
	}
	if blind {
		return math.Inf(1)
	}
	excess, _, err := lp.Simplex(cost, rows, limits, 1e-10, nil)
	if err != nil {
		return math.Inf(1)
	}
	return floor + excess
}

func bruteForce(p *Problem, plugs []float64) float64 {
	if len(plugs) == len(p.Relays) {
		return simplexTotal(p, plugs)
	}
	best := math.Inf(1)
	for _, plug := range p.PlugsA {
		best = min(best, bruteForce(p, append(plugs, plug)))
	}
	return best
}

// Small meshes are checked against a simplex solution of every choice of plugs.
func TestAgreesWithSimplexOverEveryChoiceOfPlugs(t *testing.T) {
	branched, infeasible := 0, 0
	for seed := range sweeptest.Size[uint64](60, 14) {
		p := mesh(seed, 4+int(seed%3), 0.8, 2, 4)
		if seed%4 == 0 {
			p.MaxTMS = 0.2
		}
		want := bruteForce(p, nil)
		s, err := Solve(t.Context(), p)
		if math.IsInf(want, 1) {
			require.ErrorIs(t, err, ErrInfeasible, seed)
			infeasible++
			continue
		}
		require.NoError(t, err, seed)
		require.True(t, s.Optimal)
		require.InDelta(t, want, s.TotalS, 1e-6, seed)
		requireCoordinated(t, p, s)
		if s.Nodes > 1 {
			branched++
		}
	}
	require.Greater(t, branched, sweeptest.Size(5, 1))
	require.Positive(t, infeasible)
}

func TestSteppedMultipliers(t *testing.T) {
	p := mesh(1, 12, 0.5, 1, 2, 3)
	continuous, err := Solve(t.Context(), p)
	require.NoError(t, err)
	p.TMSStep = 0.025
	stepped, err := Solve(t.Context(), p)
	require.NoError(t, err)
	requireCoordinated(t, p, stepped)
	require.Greater(t, stepped.TotalS, continuous.TotalS)
	for _, setting := range stepped.Settings {
		require.InDelta(t, 0, math.Remainder(setting.TMS, 0.025), 1e-9)
	}
}

func TestPatchesNeverBeatTheOptimumAndComeClose(t *testing.T) {
	p := mesh(5, 40, 0.5, 1, 1.5, 2, 2.5, 3, 4, 5)
	optimum, err := Solve(t.Context(), p)
	require.NoError(t, err)
	s := &search{floors: newFloors(p), best: Solution{TotalS: math.Inf(1)}}
	for relay := range p.Relays {
		s.raise(t.Context(), relay)
	}
	s.trail = []change{}
	s.run(t.Context(), len(p.Relays))
	require.Greater(t, s.best.TotalS, optimum.TotalS*1.01)
	s.improve(t.Context())
	requireCoordinated(t, p, s.best)
	require.GreaterOrEqual(t, s.best.TotalS, optimum.TotalS-toleranceS)
	require.InEpsilon(t, optimum.TotalS, s.best.TotalS, 0.01)
}

// expiring ends after a number of checks, which stands for a time limit.
type expiring struct {
	context.Context
	checks *int
}

func (e expiring) Err() error {
	if *e.checks--; *e.checks < 0 {
		return context.DeadlineExceeded
	}
	return nil
}

func TestGapBracketsTheOptimumWhenTimeRunsOut(t *testing.T) {
	p := mesh(3, 40, 0.5, 1, 1.5, 2, 2.5, 3, 4, 5)
	optimum, err := Solve(t.Context(), p)
	require.NoError(t, err)
	gaps := 0
	for _, checks := range []int{0, 10, 20, 30, 40, 60, 100} {
		s, err := Solve(expiring{t.Context(), &checks}, p)
		if err != nil {
			require.ErrorIs(t, err, context.DeadlineExceeded)
			continue
		}
		requireCoordinated(t, p, s)
		require.LessOrEqual(t, s.BoundS, optimum.TotalS+toleranceS)
		require.GreaterOrEqual(t, s.TotalS, optimum.TotalS-toleranceS)
		if !s.Optimal {
			gaps++
		}
	}
	require.Positive(t, gaps)
}

func BenchmarkMesh(b *testing.B) {
	for _, relays := range []int{14, 40, 80, 160, 400, 2000} {
		for seed := range uint64(3) {
			b.Run(fmt.Sprintf("relays=%d/seed=%d", relays, seed), func(b *testing.B) {
				p := mesh(100+seed, relays, 0.5, 1, 1.5, 2, 2.5, 3, 4, 5)
				var s Solution
				for b.Loop() {
					ctx, cancel := context.WithTimeout(b.Context(), 2*time.Second)
					var err error
					s, err = Solve(ctx, p)
					cancel()
					if err != nil {
						b.Skip(err)
					}
				}
				requireCoordinated(b, p, s)
				b.ReportMetric(100*s.Gap, "gap-%")
				b.ReportMetric(s.TotalS, "total-s")
				b.ReportMetric(float64(s.Nodes), "nodes")
			})
		}
	}
}

func TestAMarginMayBeKeptExactly(t *testing.T) {
	for _, p := range []Problem{{MaxTMS: 1, TMSStep: 0.1}, {MaxTMS: 0.5, TMSStep: 0.1}} {
		p.Curve, p.MarginS, p.PlugsA, p.MinTMS = protection.IECVery, 0.3, []float64{1}, 0.1
		p.Relays = []Relay{{"R1", 200, 2000}, {"R2", 200, 2000}, {"R3", 200, 2000}}
		p.Pairs = []Pair{{2, 1, 2000, 2000}, {1, 0, 2000, 2000}}
		s, err := Solve(t.Context(), &p)
		require.NoError(t, err)
		require.True(t, s.Optimal)
		require.InDelta(t, 1.35, s.TotalS, 1e-9)
	}
}
