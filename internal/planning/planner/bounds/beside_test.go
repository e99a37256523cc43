package bounds

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// tied has two substations. Each transfer brings a feeder of the second to one of the first, with a load, a capacitor
// or a machine. The first feeder, which has two relays, is no party to any.
func tied(t *testing.T, transfers int) *grid.Part {
	const kv, legKV = 12.47, 7.2
	g := &grid.Grid{Limits: grid.DefaultLimits(), Conductors: []grid.Conductor{grid.Transposed("wire", 0.19+0.39i, 0.49+1.2i)}}
	bus := func() int {
		g.Buses = append(g.Buses, grid.Bus{Name: fmt.Sprint("b", len(g.Buses)), KV: kv})
		return len(g.Buses) - 1
	}
	line := func(from, to int) int {
		g.Lines = append(g.Lines, grid.Line{Name: fmt.Sprint("l", len(g.Lines)), From: from, To: to, LengthKm: 1, Nodes: grid.ThreePhase()})
		return len(g.Lines) - 1
	}
	section := func(from int) (end int) {
		end = bus()
		g.Relays = append(g.Relays, grid.Relay{Name: fmt.Sprint("R", len(g.Relays)), Feeder: len(g.Feeders) - 1, Line: line(from, end), CTRatio: 80, Groups: 1})
		return end
	}
	feeder := func(busbar int) (end int) {
		g.Feeders = append(g.Feeders, grid.Feeder{Name: fmt.Sprint("F", len(g.Feeders)), Agents: 3})
		return section(busbar)
	}
	load := func(at int, kw float64) {
		g.Loads = append(g.Loads, grid.Load{Name: fmt.Sprint("load", at), Bus: at, Legs: grid.Wye(grid.Ground), KW: kw, KVAr: kw / 2, LegKV: legKV})
	}
	for range 2 {
		g.Sources = append(g.Sources, grid.Source{Name: fmt.Sprint("s", len(g.Sources)), Bus: bus(), KV: kv, R1Ohm: 0.2, X1Ohm: 2, R0Ohm: 0.2, X0Ohm: 2, OutageFactor: 1.5})
	}
	load(section(feeder(0)), 1000)
	for i := range transfers {
		to, from, name := feeder(0), feeder(1), fmt.Sprint("T", i)
		tie := line(to, from)
		g.Transfers, g.Lines[tie].Open = append(g.Transfers, grid.Transfer{Name: name, To: 2*i + 1, From: 2*i + 2, Open: tie - 1, Close: tie}), true
		switch i {
		case 1, 3:
			g.Shunts = append(g.Shunts, grid.Shunt{Name: name, Bus: from, Legs: grid.Wye(grid.Ground), XOhm: -100})
		case 5:
			g.Sites = append(g.Sites, grid.Site{Name: name, Kind: grid.Machine, Bus: from, KVA: 2000, KV: kv, Control: grid.Permit, XPU: 0.2})
		default:
			load(from, 2500)
		}
	}
	require.NoError(t, g.Validate())
	return g.Parts()[0]
}

func firstFeedersStates(t *testing.T, part *grid.Part) []state {
	states, err := statesOf(part, study.Normal, []int{0})
	require.NoError(t, err)
	return states
}

// A feeder is not asked about other feeders' transfers, so all of its groups suit every set of them that can be made at once. One
// between feeders of one busbar counts only if it moves that busbar's voltage or fault currents by over 0.5%.
func TestEverySetOfAFewTransfersIsSolved(t *testing.T) {
	require.Len(t, firstFeedersStates(t, tied(t, 6)), 1<<6)
}

// If there are over 64 such sets, their effects are taken to add at the busbar. The sets that most raise and lower each of its
// voltages and fault currents are then solved. So is each transfer alone, each two if there are up to eight, and each with as many
// more as can be made.
func TestTheChosenSetsOfManyTransfersCoverEverySet(t *testing.T) {
	const transfers = 7
	// The bound on a weak fault's phase current is a product of worst cases, and is not quite monotone in the capacitors.
	// So it is also held against the true currents, with no allowance.
	const within = 1 + (guard-1)/4
	chosen := firstFeedersStates(t, tied(t, transfers))
	require.Less(t, len(chosen), 1<<transfers/2)
	every := chosen[:1:1]
	for bits := 1; bits < 1<<transfers; bits++ {
		s := chosen[1]
		s.others = slices.DeleteFunc(slices.Clone(s.part.Transfers), func(transfer int) bool { return bits>>transfer&1 == 0 })
		every = append(every, s)
	}
	duties := func(states []state) [][]study.Duty {
		s, err := overStates(states, (*topology).withDuties, widenStudy)
		require.NoError(t, err)
		return s.Duties
	}
	needed, asked := duties(every), duties(chosen)
	for relay, u := range [...]study.Unit{study.UnitOf(0, false), study.UnitOf(1, false)} {
		all, own := needed[u][0], asked[u][0]
		require.Equal(t, all.Standing, own.Standing)
		require.Len(t, own.Links, len(all.Links))
		for i, link := range all.Links {
			require.Equal(t, []*study.Bound{link.Through, link.Excess}, []*study.Bound{own.Links[i].Through, own.Links[i].Excess})
		}
		for _, ride := range all.Rides {
			require.True(t, slices.ContainsFunc(own.Rides, func(r study.Ride) bool {
				return r.Kind == ride.Kind && r.Seconds >= ride.Seconds && r.UpToA >= ride.UpToA
			}), "%+v", ride)
		}
		for _, weak := range all.Weakest {
			require.True(t, slices.ContainsFunc(own.Weakest, func(w study.Weak) bool {
				return w.AsBackup == weak.AsBackup && w.Amps[study.Phase] <= within*weak.Amps[study.Phase] && w.Amps[study.Ground] <= weak.Amps[study.Ground]
			}), "%+v is not among %+v", weak, own.Weakest)
		}
		requireWholeGuard(t, every, relay, own.Weakest)
	}
}

// requireWholeGuard solves each of a relay's weakest faults in every state.
func requireWholeGuard(t *testing.T, every []state, relay int, weakest []study.Weak) {
	part := every[0].part
	solver, limits := fault.NewNetwork(part).NewSolver(), part.Grid.Limits
	require.NotEmpty(t, weakest)
	for _, s := range every {
		for _, load := range [...]float64{0, limits.MaxLoad} {
			solver.Set(fault.State{Load: load, SourcePU: limits.MinSourcePU, Outage: true, Transfers: s.others})
			for _, weak := range weakest {
				amps := phases(solver.Solve(weak.Fault).Phasors(relay).I).largest()
				require.True(t, slices.ContainsFunc(weakest, func(w study.Weak) bool {
					return w.AsBackup == weak.AsBackup && w.Fault.Type.Grounded() == weak.Fault.Type.Grounded() && guard*w.Amps[study.Phase] <= amps+1e-6
				}), "%v gives %v A with %v: %v", weak.Fault, amps, s.others, weakest)
			}
		}
	}
}
