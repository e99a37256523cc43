package fault_test

import (
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

func substation(t testing.TB, seed uint64) *grid.Grid {
	t.Helper()
	g, err := generate.Utility(generate.Shape{Feeders: 4, Relays: 160, Sites: 44, Seed: seed})
	require.NoError(t, err)
	return g
}

func solverFor(g *grid.Grid, state fault.State) *fault.Solver {
	s := fault.NewNetwork(g.Parts()[0]).NewSolver()
	s.Set(state)
	return s
}

func randomState(g *grid.Grid, random *rand.Rand) fault.State {
	state := fault.State{Load: random.Float64(), SourcePU: 0.95 + random.Float64()/10, Outage: random.IntN(4) == 0}
	for _, site := range g.Sites {
		output := math.Pow(random.Float64(), float64(1+3*random.IntN(2)))
		if site.Kind == grid.Battery && random.IntN(2) == 0 {
			output = -output
		}
		state.Sites = append(state.Sites, fault.SiteState{Connected: random.IntN(5) > 0, Output: output})
	}
	if random.IntN(2) == 0 {
		state.Transfers = []int{random.IntN(len(g.Transfers))}
	}
	if random.IntN(4) == 0 {
		state.Tripped = []int{random.IntN(len(g.Relays))}
	}
	return state
}

func randomFault(g *grid.Grid, random *rand.Rand) fault.Fault {
	return fault.Fault{
		Type: fault.Types()[random.IntN(10)], Line: random.IntN(len(g.Lines)),
		At: random.Float64(), Ohm: float64(random.IntN(2)) * 20 * random.Float64(),
	}
}

// eachCase solves random faults in random states, on a substation that has a machine too.
func eachCase(t *testing.T, count int, visit func(*grid.Grid, *fault.Solver, fault.State, fault.Fault)) {
	t.Helper()
	g := substation(t, 1)
	g.Sites[3].Kind, g.Sites[3].XPU, g.Sites[3].RPU, g.Sites[3].X0PU = grid.Machine, 0.2, 0.01, 0.1
	s, random := solverFor(g, fault.State{}), rand.New(rand.NewPCG(1, 2))
	for range count {
		state := randomState(g, random)
		s.Set(state)
		visit(g, s, state, randomFault(g, random))
	}
}

func accumulate(sum *[3]complex128, amps [3]complex128, factor complex128) {
	for phase := range sum {
		sum[phase] += factor * amps[phase]
	}
}

func requireClose(t *testing.T, want, got [3]complex128, within float64, what ...any) {
	t.Helper()
	for phase := range want {
		if !(cmplx.Abs(want[phase]-got[phase]) <= within) {
			require.Equal(t, want, got, what...)
		}
	}
}

func TestCurrentsBalanceAtEveryBusAndInTheFaultedLine(t *testing.T) {
	eachCase(t, 300, func(g *grid.Grid, s *fault.Solver, state fault.State, f fault.Fault) {
		r := s.Solve(f)
		net := make([][3]complex128, len(g.Buses))
		for i, line := range g.Lines {
			accumulate(&net[line.From], r.Line(i), 1)
			accumulate(&net[line.To], r.LineAtTo(i), 1)
		}
		for _, load := range g.Loads {
			siemens := complex(load.KW, -load.KVAr) * complex(state.Load/(3000*load.LegKV*load.LegKV), 0)
			v := r.Voltage(load.Bus)
			accumulate(&net[load.Bus], [3]complex128{2*v[0] - v[1] - v[2], 2*v[1] - v[2] - v[0], 2*v[2] - v[0] - v[1]}, siemens)
		}
		for i, site := range g.Sites {
			accumulate(&net[site.Bus], r.Site(i), -1)
		}
		accumulate(&net[g.Sources[0].Bus], r.Source(0), -1)
		for bus := range net {
			requireClose(t, [3]complex128{}, net[bus], 1e-3, "bus %d, %+v", bus, f)
		}
		entering := r.Line(f.Line)
		accumulate(&entering, r.LineAtTo(f.Line), 1)
		requireClose(t, r.Fault, entering, 1e-3)
	})
}

func TestSharesAddUpToTheFault(t *testing.T) {
	eachCase(t, 200, func(g *grid.Grid, s *fault.Solver, _ fault.State, f fault.Fault) {
		r := s.Solve(f)
		sum := r.SourceShare(0)
		for site := range g.Sites {
			accumulate(&sum, r.SiteShare(site), 1)
		}
		requireClose(t, r.Fault, sum, 1e-3)
	})
}

func TestLinearPiecesAddUpToTheSolution(t *testing.T) {
	eachCase(t, 60, func(g *grid.Grid, s *fault.Solver, _ fault.State, f fault.Fault) {
		r := s.Solve(f)
		injected := make([]complex128, len(g.Sites))
		for i, site := range g.Sites {
			if !site.Rotating() {
				injected[i] = r.Site(i)[0]
			}
		}
		want := make([][3]complex128, len(g.Relays))
		for relay := range want {
			want[relay] = r.Phasors(relay).I
		}
		pieces := s.Linear(f)
		for relay := range want {
			sum := pieces.Base(relay)
			for site, amps := range injected {
				accumulate(&sum, pieces.Gain(relay, site), amps)
			}
			requireClose(t, want[relay], sum, 1e-3)
		}
		flow := s.Flow()
		pu, wantPU := s.LinearFlow().SiteVoltage(0), flow.SiteVoltage(0)
		for i, site := range g.Sites {
			if !site.Rotating() {
				pu += s.VoltageGain(0, i) * flow.Site(i)[0]
			}
		}
		require.InDelta(t, 0, cmplx.Abs(pu-wantPU), 1e-6)
	})
}

// An inverter that follows its output gives `min(limit_pu, output / voltage)` times its rated current, at the voltage during the
// fault. The angle is that of its voltage before the fault, or the opposite when it is charging.
func TestInvertersHoldTheirPowerUpToTheirLimit(t *testing.T) {
	eachCase(t, 3000, func(g *grid.Grid, s *fault.Solver, state fault.State, f fault.Fault) {
		r := s.Solve(f)
		for i, site := range g.Sites {
			if site.Rotating() || site.Support || cmplx.Abs(s.Flow().SiteVoltage(i)) < 0.5 || state.Tripped != nil {
				continue
			}
			want, amps := 0.0, r.Site(i)
			if state.Sites[i].Connected {
				want = min(1.2, state.Sites[i].Output/cmplx.Abs(r.SiteVoltage(i)))
			}
			require.InDelta(t, want, cmplx.Abs(amps[0])/site.RatedA(), 1e-4, "%s in %+v", site.Name, f)
			require.InDelta(t, 0, cmplx.Abs(amps[0]+amps[1]+amps[2]), 1e-9, "zero sequence")
		}
	})
}

func TestAFaultOnTheGridLeavesAnIslandAsItWas(t *testing.T) {
	g, err := generate.Utility(generate.Shape{Mixed: true, Feeders: 2, Relays: 24, Sites: 8, Seed: 1, Islands: new(1.0), Machines: new(0.0)})
	require.NoError(t, err)
	for i := range g.Sites {
		g.Sites[i].Support = true
	}
	s := solverFor(g, fault.State{Load: 1, SourcePU: 1, Islands: []int{0}, Sites: slices.Repeat([]fault.SiteState{{Connected: true, Output: 0.3}}, len(g.Sites))})
	r := s.Solve(fault.Fault{Type: fault.ABC, Line: g.Islands[1].Boundary, At: 1})
	require.Greater(t, cmplx.Abs(r.Fault[0]), 1000.0)
	for i, relay := range g.Relays {
		if relay.Feeder == g.Islands[0].Feeder {
			requireClose(t, s.Flow().Line(relay.Line), r.Line(relay.Line), 0.01, i)
		}
	}
}

func TestAnswersDoNotDependOnWhatWasSolvedBefore(t *testing.T) {
	eachCase(t, 30, func(g *grid.Grid, s *fault.Solver, state fault.State, f fault.Fault) {
		require.Equal(t, solverFor(g, state).Solve(f).Phasors(0), s.Solve(f).Phasors(0))
	})
}

func TestSweepAgreesWithSingleFaults(t *testing.T) {
	g := substation(t, 2)
	for _, sites := range []fault.SiteState{{}, {Connected: true}, {Connected: true, Output: 0.5}} {
		s := solverFor(g, fault.State{
			Load: 1, SourcePU: 1, Closed: []int{g.Transfers[0].Close}, Sites: slices.Repeat([]fault.SiteState{sites}, len(g.Sites)),
		})
		for _, kind := range append(fault.Types(), fault.AllPhase) {
			for bus, amps := range s.Sweep(kind, 0.5) {
				requireClose(t, s.SolveBus(bus, kind, 0.5).Fault, amps, 1e-4)
			}
		}
	}
}

func TestRelaysBetweenSourceAndFaultSeeItInTheirOwnDirection(t *testing.T) {
	reversed := 0
	eachCase(t, 1000, func(g *grid.Grid, s *fault.Solver, state fault.State, f fault.Fault) {
		if state.Tripped != nil || !g.InService(f.Line, state.Transfers) {
			return
		}
		tree, err := g.Parts()[0].Tree(state.Transfers...)
		require.NoError(t, err)
		f.Ohm /= 10
		r := s.Solve(f)
		for at := tree.OfLine(f.Line); tree.Sections[at].Relay != grid.None; at = tree.Sections[at].Parent {
			seen := r.Relay(tree.Sections[at].Relay)
			if tree.Sections[at].Reversed {
				seen.Phase, seen.Ground = seen.ReversePhase, seen.ReverseGround
				reversed++
			}
			require.Greater(t, seen.Phase, 300.0, "%+v", f)
			if f.Type.Grounded() {
				require.Greater(t, seen.Ground, 200.0, "%+v", f)
			}
		}
	})
	require.Positive(t, reversed)
}

func BenchmarkSubstation(b *testing.B) {
	g, random := substation(b, 1), rand.New(rand.NewPCG(1, 2))
	state := randomState(g, random)
	s := solverFor(g, state)
	b.Run("new load and flow", func(b *testing.B) {
		for b.Loop() {
			state.Load = random.Float64()
			s.Set(state)
			s.Flow()
		}
	})
	b.Run("fault", func(b *testing.B) {
		for b.Loop() {
			s.Solve(randomFault(g, random))
		}
	})
	b.Run("read 160 relays", func(b *testing.B) {
		r := s.Solve(fault.Fault{Line: 5, At: 0.5})
		for b.Loop() {
			for relay := range g.Relays {
				r.Relay(relay)
			}
		}
	})
	b.Run("linear pieces of one relay", func(b *testing.B) {
		for b.Loop() {
			pieces := s.Linear(randomFault(g, random))
			pieces.Base(0)
			for site := range g.Sites {
				pieces.Gain(0, site)
			}
		}
	})
}
