package fault_test

import (
	"math"
	"math/cmplx"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

func TestTypeThreeWindFeedsAsAMachineDoesEvenWhenIdle(t *testing.T) {
	farm := grid.Site{Kind: grid.Wind, Bus: 1, KVA: 6000, KV: 12.47, XPU: 0.2}
	r := solverFor(radial(farm), running(0)).SolveBus(1, fault.ABC, 0)
	requireAmps(t, 1389, r.Site(0)[0])
	require.InDelta(t, 5, r.Infeed(0).Phase, 1e-3)
	require.InDelta(t, 0, r.Infeed(0).Voltage, 1e-3)
}

func TestAMachineKeepsFeedingBehindAnOpenBreaker(t *testing.T) {
	state := running(0)
	s := solverFor(radial(machine()), state)
	require.True(t, s.OnGrid(0))
	require.InDelta(t, 1, s.Flow().Infeed(0).Voltage, 1e-3)
	state.Tripped = []int{0}
	s.Set(state)
	require.False(t, s.OnGrid(0))
	f := fault.Fault{Type: fault.ABC, Line: 0, At: 1}
	requireAmps(t, complex(5*5000/root3/12.47, 0), s.Solve(f).Fault[0])
	state.Sites[0].Connected = false
	s.Set(state)
	require.Zero(t, s.Solve(f).Fault, "it is cleared when the last source stops")
}

func TestAGroundingBankPassesZeroSequenceAlone(t *testing.T) {
	g := radial()
	g.Groundings = []grid.Grounding{{Bus: 1, R0Ohm: 1, X0Ohm: 6}}
	s := solverFor(g, fault.State{SourcePU: 1})
	const z1, z0 = sourceZ1 + 3*perKmZ1, sourceZ0 + 3*perKmZ0
	requireAmps(t, phaseVolts/z1, s.SolveBus(1, fault.ABC, 0).Fault[0])
	requireAmps(t, 3*phaseVolts/(2*z1+1/(1/z0+1/(1+6i))), s.SolveBus(1, fault.AG, 0).Fault[0])
}

// stepDown adds a 1 MVA bank of 5% to 4.16 kV, whose base is 17.3 ohms.
func stepDown(g *grid.Grid, primary, secondary grid.Node) *grid.Transformer {
	g.Buses = append(g.Buses[:3], grid.Bus{KV: 4.16})
	g.Transformers = append(g.Transformers, grid.Transformer{KVA: 1000, XPercent: []float64{5}, Windings: []grid.Winding{
		{Bus: 0, Legs: grid.Wye(primary), CoilKV: 12.47 / root3}, {Bus: 3, Legs: grid.Wye(secondary), CoilKV: 4.16 / root3},
	}})
	return &g.Transformers[len(g.Transformers)-1]
}

func TestABankMayHaveItsOwnZeroSequence(t *testing.T) {
	g := radial()
	bank := stepDown(g, grid.Ground, grid.Ground)
	bank.OwnZero, bank.ZeroGround = true, &grid.Impedance{XPercent: 30}
	bank.Windings[0].Zero, bank.Windings[1].Zero = &grid.Impedance{XPercent: 3}, &grid.Impedance{RPercent: 1, XPercent: 1}
	const percent, turns = 4.16 * 4.16 / 100, 4.16 * 4.16 / (12.47 * 12.47)
	const z1 = sourceZ1*turns + 5i*percent
	const z0 = (1+1i)*percent + 1/(1/(30i*percent)+1/(3i*percent+sourceZ0*turns))
	s := solverFor(g, fault.State{SourcePU: 1})
	requireAmps(t, 4160/root3/z1, s.SolveBus(3, fault.ABC, 0).Fault[0])
	requireAmps(t, 3*4160/root3/(2*z1+z0), s.SolveBus(3, fault.AG, 0).Fault[0])
}

func TestStarPointsOnOneBusAreSeparate(t *testing.T) {
	amps := func(star grid.Node) float64 {
		g := radial()
		stepDown(g, grid.Neutral, grid.Ground)
		idle := *stepDown(g, star, grid.Ground)
		g.Buses = append(g.Buses, grid.Bus{KV: 4.16})
		idle.Windings[1] = grid.Winding{Bus: 4, Legs: grid.Delta(), CoilKV: 4.16}
		return cmplx.Abs(solverFor(g, fault.State{SourcePU: 1}).SolveBus(3, fault.AG, 0).Fault[0])
	}
	require.Greater(t, amps(grid.Neutral), 1000.0, "the other bank's delta holds a shared star point")
	require.Less(t, amps(grid.Neutral+1), 1.0)
}

func TestTheOutageCaseMayHaveItsOwnImpedancesAndHotWires(t *testing.T) {
	g := radial()
	g.Sources[0].Outage, g.Conductors[0].OutageRFactor = &grid.Sequences{X1Ohm: 2, X0Ohm: 9}, 1.5
	s, f := solverFor(g, fault.State{SourcePU: 1, Outage: true}), fault.Fault{Type: fault.AG, At: 0.5}
	requireAmps(t, 3*phaseVolts/(13i+1.5*(2*(0.3+0.4i)+0.75+1.2i)), s.Solve(f).Fault[0])
	s.Set(fault.State{SourcePU: 1})
	requireAmps(t, 3*phaseVolts/(2*sourceZ1+sourceZ0+1.5*(2*perKmZ1+perKmZ0)), s.Solve(f).Fault[0])
}

func TestABatteryStandsByUntilItsIslandForms(t *testing.T) {
	g := radial(inverter())
	g.Islands = []grid.Island{grid.NewIsland("", 0, 0, 2, 4000, 12.47)}
	requireAmps(t, 3*phaseVolts/(2*sourceZ1+sourceZ0+6*(2*perKmZ1+perKmZ0)), solverFor(g, fault.State{SourcePU: 1}).SolveBus(2, fault.AG, 0).Fault[0])

	s := solverFor(g, fault.State{SourcePU: 1, Islands: []int{0}})
	r := s.SolveBus(1, fault.ABC, 0)
	requireAmps(t, complex(1.2*4000/root3/12.47, 0), r.Fault[0])
	require.InEpsilon(t, cmplx.Abs(r.Fault[0]), r.Relay(1).ReversePhase, 1e-4)
	require.InDelta(t, 1, g.Islands[0].Trips.Time(r.IslandInfeed(0)), 0)
	require.True(t, s.OnGrid(0))
	require.True(t, math.IsInf(g.Islands[0].Trips.Time(s.Flow().IslandInfeed(0)), 1))

	tree, err := g.Parts()[0].TreeWith(nil, []int{0})
	require.NoError(t, err)
	require.Equal(t, grid.Section{Relay: 1, Reversed: true, Parent: 1, Depth: 1, Buses: []int{1}, Sites: []int{0}}, tree.Sections[2])

	g.Sites[0].Name, g.Islands[0].Site = "store", "store"
	state := running(1)
	state.Islands = []int{0}
	require.Zero(t, solverFor(g, state).Flow().Site(0), "it cannot follow and form at once")
}

// The mixed utility has single-phase laterals, ties, machines and islands.
func TestEveryFaultOfTheMixedUtilityIsFiniteAndAddsUp(t *testing.T) {
	g, err := generate.Utility(generate.Shape{Mixed: true, Feeders: 2, Relays: 60, Sites: 22, Seed: 4, Islands: new(1.0), Machines: new(0.5)})
	require.NoError(t, err)
	s, random := solverFor(g, fault.State{}), rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		state := randomState(g, random)
		if state.Transfers == nil && random.IntN(3) > 0 {
			state.Islands = [][]int{{0}, {1}, {0, 1}}[random.IntN(3)]
		}
		s.Set(state)
		r := s.Solve(randomFault(g, random))
		sum := r.SourceShare(0)
		for site := range g.Sites {
			accumulate(&sum, r.SiteShare(site), 1)
		}
		for island := range g.Islands {
			accumulate(&sum, r.IslandShare(island), 1)
			require.LessOrEqual(t, r.IslandInfeed(island).Phase, 1.2+1e-6)
		}
		requireClose(t, r.Fault, sum, 0.01, state)
		for relay := range g.Relays {
			seen := r.Relay(relay)
			require.Less(t, seen.Phase+seen.Ground+seen.ReversePhase+seen.ReverseGround, 1e5)
		}
	}
}
