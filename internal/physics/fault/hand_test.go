package fault_test

import (
	"math"
	"math/cmplx"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

const (
	root3      = 1.7320508075688772
	phaseVolts = 12470 / root3
	sourceZ1   = 0.1 + 0.9i
	sourceZ0   = 0.1 + 0.7i
	perKmZ1    = 0.2 + 0.4i
	perKmZ0    = 0.5 + 1.2i
)

// radial is a source and two lines of 3 km in a row, each with a relay, and no load.
func radial(sites ...grid.Site) *grid.Grid {
	return &grid.Grid{
		Buses:      []grid.Bus{{KV: 12.47}, {KV: 12.47}, {KV: 12.47}},
		Conductors: []grid.Conductor{grid.Transposed("wire", perKmZ1, perKmZ0)},
		Sources:    []grid.Source{{KV: 12.47, R1Ohm: real(sourceZ1), X1Ohm: imag(sourceZ1), R0Ohm: real(sourceZ0), X0Ohm: imag(sourceZ0)}},
		Lines: []grid.Line{
			{From: 0, To: 1, LengthKm: 3, Nodes: grid.ThreePhase()},
			{From: 1, To: 2, LengthKm: 3, Nodes: grid.ThreePhase()},
		},
		Relays: []grid.Relay{{Line: 0}, {Line: 1}},
		Sites:  sites,
	}
}

func running(output float64) fault.State {
	return fault.State{SourcePU: 1, Sites: []fault.SiteState{{Connected: true, Output: output}}}
}

func inverter() grid.Site {
	return grid.Site{Kind: grid.Solar, Bus: 1, KVA: 5000, KV: 12.47, LimitPU: 1.2}
}

func machine() grid.Site {
	return grid.Site{Kind: grid.Machine, Bus: 1, KVA: 5000, KV: 12.47, XPU: 0.2}
}

func requireAmps(t *testing.T, want, got complex128, what ...any) {
	t.Helper()
	require.InEpsilon(t, cmplx.Abs(want), cmplx.Abs(got), 1e-4, what...)
}

func TestEveryTypeMatchesSymmetricalComponents(t *testing.T) {
	s := solverFor(radial(), fault.State{SourcePU: 1})
	for _, at := range []float64{0, 0.4, 1} {
		for _, ohm := range []float64{0, 7} {
			km, r := complex(3+3*at, 0), complex(ohm, 0)
			z1, z0 := sourceZ1+km*perKmZ1, sourceZ0+km*perKmZ0
			amps := func(kind fault.Type) [3]complex128 {
				result := s.Solve(fault.Fault{Type: kind, Line: 1, At: at, Ohm: ohm})
				requireClose(t, result.Fault, result.Phasors(0).I, 1e-3, "with no load, every relay carries it all")
				requireClose(t, result.Fault, result.Phasors(1).I, 1e-3)
				return result.Fault
			}
			for phase := range 3 {
				shift, next := fault.Type(phase), (phase+1)%3
				requireAmps(t, phaseVolts/(z1+r), amps(fault.ABC)[phase])
				requireAmps(t, phaseVolts/(z1+r), amps(fault.AllPhase)[phase])
				requireAmps(t, 3*phaseVolts/(2*z1+z0+3*r), amps(fault.AG + shift)[phase])
				requireAmps(t, root3*phaseVolts/(2*z1+r), amps(fault.AB + shift)[next])

				zg, a := z0+3*r, cmplx.Rect(1, 2*math.Pi/3)
				double := amps(fault.ABG + shift)
				requireAmps(t, root3*phaseVolts*(zg-a*z1)/(z1*(z1+2*zg)), double[phase])
				requireAmps(t, 3*phaseVolts/(z1+2*zg), double[phase]+double[next])
			}
		}
	}
}

func TestAnOutageWeakensTheSource(t *testing.T) {
	g := radial()
	g.Sources[0].OutageFactor = 2
	s := solverFor(g, fault.State{SourcePU: 0.95, Outage: true})
	requireAmps(t, 0.95*phaseVolts/(2*sourceZ1), s.SolveBus(0, fault.ABC, 0).Fault[0])
}

// A machine or a type-3 wind farm is a voltage behind its subtransient impedance, in the negative sequence too. That voltage is the
// one at its bus with no sites running, plus the drop that its output causes in the machine.
func TestAMachineFeedsInParallelAndBackwards(t *testing.T) {
	const machineZ, gridZ = 0.2i * 12.47 * 12.47 / 5, sourceZ1 + 3*perKmZ1
	s := solverFor(radial(machine()), running(0))
	require.Less(t, cmplx.Abs(s.Flow().Site(0)[0]), 1e-3, "an idle machine floats")

	total := phaseVolts / (gridZ*machineZ/(gridZ+machineZ) + 3*perKmZ1)
	r := s.SolveBus(2, fault.ABC, 0)
	requireAmps(t, total, r.Fault[0])
	requireAmps(t, total*machineZ/(gridZ+machineZ), r.Phasors(0).I[0])
	requireAmps(t, total*gridZ/(gridZ+machineZ), r.SiteShare(0)[0])

	require.InEpsilon(t, cmplx.Abs(phaseVolts/(machineZ+3*perKmZ1)), s.SolveBus(0, fault.ABC, 0).Relay(0).ReversePhase, 1e-4)

	state := running(0)
	state.Tripped = []int{0}
	s.Set(state)
	r = s.Solve(fault.Fault{Type: fault.ABC, Line: 0, At: 1.0 / 3})
	requireAmps(t, phaseVolts/(machineZ+2*perKmZ1), r.Fault[0], "it goes on feeding behind an open breaker")
	require.Zero(t, r.Relay(0))
}

func TestAnInverterBlindsTheRelayBehindIt(t *testing.T) {
	const gridZ, ratedA = sourceZ1 + 3*perKmZ1, 5000 / (root3 * 12.47)
	site := inverter()
	site.Support = true
	s := solverFor(radial(site), running(0))
	r := s.SolveBus(2, fault.ABC, 0)
	const injected = -1.2i * ratedA
	head := (phaseVolts - injected*3*perKmZ1) / (gridZ + 3*perKmZ1)
	requireAmps(t, head, r.Phasors(0).I[0])
	requireAmps(t, head+injected, r.Phasors(1).I[0])
}

func TestInfeedCountsInTheLeastFaultsToo(t *testing.T) {
	weakest := fault.Fault{Type: fault.AG, Line: 1, At: 1, Ohm: 20}
	without := solverFor(radial(inverter()), running(0)).Solve(weakest).Relay(0).Phase
	require.Less(t, solverFor(radial(inverter()), running(1)).Solve(weakest).Relay(0).Phase, without-200)
}

// An inverter gives nothing without a source or a machine to follow. A three-phase one gives positive-sequence current only.
func TestASiteThatIsOffOrIslandedGivesNothing(t *testing.T) {
	for _, site := range []grid.Site{inverter(), machine()} {
		s := solverFor(radial(site), running(1))
		require.NotZero(t, s.SolveBus(2, fault.ABC, 0).Site(0))
		s.Set(fault.State{SourcePU: 1, Sites: []fault.SiteState{{Output: 1}}})
		require.Zero(t, s.SolveBus(2, fault.ABC, 0).Site(0))
		require.Zero(t, s.Flow().Site(0), "a tripped site stays off when the voltage is back")
	}
	state := running(1)
	state.Tripped = []int{0}
	require.Zero(t, solverFor(radial(inverter()), state).Solve(fault.Fault{Line: 1}).Fault)
}

func TestBranchCurrentsFallAsResistanceRises(t *testing.T) {
	g := substation(t, 3)
	s := solverFor(g, fault.State{Load: 0.3, SourcePU: 1})
	for _, kind := range []fault.Type{fault.ABC, fault.BC, fault.CG} {
		last := math.Inf(1)
		for ohm := 0.0; ohm < 50; ohm += 0.25 {
			amps := s.Solve(fault.Fault{Type: kind, Line: 8, At: 0.5, Ohm: ohm}).Relay(0).Phase
			require.Less(t, amps, last, "%v at %g ohm", kind, ohm)
			last = amps
		}
	}
}

// behind puts a transformer of 5% on 1 MVA at the source's bus, and returns a solver.
func behind(windings ...grid.Winding) *fault.Solver {
	g := radial()
	g.Lines, g.Relays = g.Lines[:1], g.Relays[:1]
	g.Transformers = []grid.Transformer{{KVA: 1000, XPercent: []float64{5, 5, 4}[:2*len(windings)-3], Windings: windings}}
	return solverFor(g, fault.State{SourcePU: 1})
}

// The network is solved phase by phase, so unbalanced lines and any transformer connection are exact. Results are the symmetrical
// currents at inception, with no DC offset and no decay.
func TestTransformerConnections(t *testing.T) {
	const (
		ratio    = 12.47 / 0.48
		gridZ    = (sourceZ1 + 3*perKmZ1) / (ratio * ratio)
		leakageZ = 0.05i * 0.48 * 0.48
		volts    = 480 / root3
	)
	delta := grid.Winding{Bus: 1, Legs: grid.Delta(), CoilKV: 12.47}
	s := behind(delta, grid.Winding{Bus: 2, Legs: grid.Wye(grid.Ground), CoilKV: 0.48 / root3})
	require.InDelta(t, math.Pi/6, cmplx.Phase(s.Flow().Voltage(2)[0]), 1e-5, "the vector group")
	const groundA = 3 * volts / (2*gridZ + 3*leakageZ)
	r := s.SolveBus(2, fault.AG, 0)
	requireAmps(t, groundA, r.Fault[0])
	require.InEpsilon(t, cmplx.Abs(groundA)/ratio/root3, r.Relay(0).Phase, 1e-4)
	require.InDelta(t, 0, r.Relay(0).Ground, 1e-3, "a delta passes no zero sequence")
	requireClose(t, r.Line(0), r.Transformer(0), 0.01, "the bank takes all that the line brings")

	for _, ungrounded := range []grid.Winding{
		{Bus: 2, Legs: grid.Delta(), CoilKV: 0.48},
		{Bus: 2, Legs: grid.Wye(grid.Neutral), CoilKV: 0.48 / root3},
	} {
		s = behind(delta, ungrounded)
		requireAmps(t, volts, s.Flow().Voltage(2)[1])
		requireAmps(t, volts/(gridZ+leakageZ), s.SolveBus(2, fault.ABC, 0).Fault[0])
		require.Less(t, cmplx.Abs(s.SolveBus(2, fault.AG, 0).Fault[0]), 0.1)
	}
}

func TestACentreTappedSecondary(t *testing.T) {
	s := behind(
		grid.Winding{Bus: 1, Legs: []grid.Leg{{grid.C, grid.Ground}}, CoilKV: phaseVolts / 1000},
		grid.Winding{Bus: 2, Legs: []grid.Leg{{grid.A, grid.Ground}}, CoilKV: 0.12},
		grid.Winding{Bus: 2, Legs: []grid.Leg{{grid.Ground, grid.B}}, CoilKV: 0.12},
	)
	const gridPU = (2*sourceZ1 + sourceZ0 + 3*(2*perKmZ1+perKmZ0)) / 3 / (phaseVolts * phaseVolts / 1e6)
	requireAmps(t, 1e6/120/(gridPU+0.05i), s.SolveBus(2, fault.AG, 0).Fault[0])
	// The star equivalent is 3% in the primary and 2% in each half.
	requireAmps(t, 1e6/240/(gridPU+0.04i), s.SolveBus(2, fault.AB, 0).Fault[0])
	require.Zero(t, s.SolveBus(2, fault.CG, 0).Fault, "a missing phase draws nothing")
}

func TestASinglePhaseLateral(t *testing.T) {
	g := radial()
	g.Conductors = append(g.Conductors, grid.Conductor{ROhmPerKm: [][]float64{{0.8}}, XOhmPerKm: [][]float64{{0.9}}})
	g.Lines[1].Conductor, g.Lines[1].Nodes = 1, []grid.Node{grid.B}
	require.Equal(t, []fault.Type{fault.BG}, fault.TypesOn(&g.Lines[1]))
	s := solverFor(g, fault.State{SourcePU: 1})
	want := cmplx.Abs(phaseVolts / ((2*sourceZ1+sourceZ0+3*(2*perKmZ1+perKmZ0))/3 + 1.5*(0.8+0.9i)))
	for _, kind := range []fault.Type{fault.BG, fault.AllPhase} {
		seen := s.Solve(fault.Fault{Type: kind, Line: 1, At: 0.5}).Relay(1)
		require.InEpsilon(t, want, seen.Phase, 1e-4)
		require.InEpsilon(t, want, seen.Ground, 1e-4)
	}
	require.Zero(t, s.Solve(fault.Fault{Type: fault.BC, Line: 1}).Fault)
}

func TestASwitchAddsNothingEvenAtLowVoltage(t *testing.T) {
	g := radial()
	g.Buses, g.Conductors[0] = []grid.Bus{{KV: 0.208}, {KV: 0.208}, {KV: 0.208}}, grid.Transposed("switch", 0, 0)
	g.Sources[0] = grid.Source{KV: 0.208, R1Ohm: 0.001, R0Ohm: 0.001}
	s := solverFor(g, fault.State{SourcePU: 1})
	requireAmps(t, 208/root3/0.001, s.SolveBus(2, fault.AG, 0).Phasors(1).I[0])

	s.Set(fault.State{SourcePU: 1, Tripped: []int{0}})
	require.Zero(t, s.SolveBus(2, fault.AG, 0).Relay(1), "a dead piece gives zeros, not NaN")
}
