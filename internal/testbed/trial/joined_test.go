package trial_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// joiner builds a small grid of two substations, with ties between their feeders.
type joiner struct {
	*rand.Rand
	g *grid.Grid
	// trunks has each feeder's spans.
	trunks [][]span
}

// span is a line, and the bus at its far end.
type span struct{ line, bus int }

const joinedKV, joinedLegKV = 12.47, 7.2

// joined draws what gives a grid many states: transfers that reach other feeders and can be made together, rings,
// couplers, outages of any shape, and ground sources that come and go.
func joined(_ testing.TB, seed uint64) *grid.Grid {
	j := &joiner{Rand: rand.New(rand.NewPCG(seed, 43)), g: &grid.Grid{Name: fmt.Sprint("joined from seed ", seed), Limits: grid.DefaultLimits()}}
	j.g.Limits.GroundFaultOhm, j.g.Limits.PhaseFaultOhm, j.g.Limits.ColdLoad = 4*j.Float64(), 2*j.Float64(), float64(1+j.IntN(2))
	capacitor := complex(0, -10-20*j.Float64())
	j.g.Conductors = []grid.Conductor{grid.Transposed("wire", 0.19+0.39i, 0.49+1.2i), grid.Transposed("capacitor", capacitor, capacitor)}
	busbars := slices.Concat(j.substation(), j.substation())
	for f := range 3 + j.IntN(4) {
		j.feeder(f, busbars[j.IntN(len(busbars))])
	}
	for i := range 1 + j.IntN(3) {
		feeders := j.Perm(len(j.trunks))
		from, to := j.trunks[feeders[0]], j.trunks[feeders[1]]
		tie := j.line(to[j.IntN(len(to))].bus, from[len(from)-1].bus, 0.3)
		j.g.Lines[tie].Open = true
		j.g.Transfers = append(j.g.Transfers, grid.Transfer{
			Name: fmt.Sprint("T", i), From: feeders[0], To: feeders[1], Open: from[j.IntN(len(from))].line, Close: tie, Restoration: j.one(3),
		})
	}
	return j.g
}

func (j *joiner) one(in int) bool { return j.IntN(in) == 0 }

func (j *joiner) bus() int {
	j.g.Buses = append(j.g.Buses, grid.Bus{Name: fmt.Sprint("b", len(j.g.Buses)), KV: joinedKV})
	return len(j.g.Buses) - 1
}

func (j *joiner) line(from, to int, km float64) int {
	j.g.Lines = append(j.g.Lines, grid.Line{Name: fmt.Sprint("l", len(j.g.Lines)), From: from, To: to, LengthKm: km, Nodes: grid.ThreePhase()})
	return len(j.g.Lines) - 1
}

// substation gives the sections of its busbar. The second may have a source of its own.
func (j *joiner) substation() []int {
	buses := []int{j.bus(), j.bus()}
	j.line(buses[0], buses[1], 0.001)
	for _, bus := range buses[:1+j.IntN(4)/3] {
		x := 0.6 + 2*j.Float64()
		source := grid.Source{Name: fmt.Sprint("s", bus), Bus: bus, KV: joinedKV, R1Ohm: x / 10, X1Ohm: x, R0Ohm: x / 10, X0Ohm: x + float64(10*j.IntN(2))*j.Float64(), OutageFactor: 1.5}
		if j.one(3) {
			source.OutageFactor, source.Outage = 0, &grid.Sequences{R1Ohm: x / 8, X1Ohm: x * (1 + j.Float64()), R0Ohm: x / 8, X0Ohm: x + 8*j.Float64()}
		}
		j.g.Sources = append(j.g.Sources, source)
	}
	return buses
}

func (j *joiner) feeder(f, bus int) {
	j.g.Feeders = append(j.g.Feeders, grid.Feeder{Name: fmt.Sprint("F", f), Agents: 3, FireRisk: j.one(5)})
	var trunk []span
	for i := range 1 + j.IntN(3) {
		end := j.bus()
		line := j.line(bus, end, 0.3+2.5*j.Float64())
		if trunk = append(trunk, span{line, end}); i == 0 || !j.one(4) {
			j.relay(f, line)
		}
		j.equip(end)
		if bus = end; j.one(20) {
			bus = j.bus()
			j.g.Lines[j.line(end, bus, 0.1)].Conductor = 1
		}
	}
	j.trunks = append(j.trunks, trunk)
}

func (j *joiner) relay(f, line int) {
	usual := grid.DefaultType()
	relay := grid.Relay{Name: fmt.Sprint("R", len(j.g.Relays)), Feeder: f, Line: line, CTRatio: 80, Groups: usual.Groups, SwitchTime: usual.Blind, NonDirectional: j.one(6)}
	if j.one(4) {
		relay.OpenS = []float64{0.5, 0.5}
	} else if j.one(6) {
		relay.Type = new(*usual)
		relay.Type.Name, relay.Type.Reset = "disk of "+relay.Name, protection.Disk
	}
	j.g.Relays = append(j.g.Relays, relay)
}

func (j *joiner) load(bus int) {
	legs := grid.Wye(grid.Ground)
	if j.one(4) {
		legs = legs[j.IntN(3):][:1]
	}
	kw := 250 * float64(len(legs)) * j.Float64()
	j.g.Loads = append(j.g.Loads, grid.Load{Name: fmt.Sprint("load", bus), Bus: bus, Legs: legs, KW: kw, KVAr: kw * j.Float64() / 2, LegKV: joinedLegKV})
}

func (j *joiner) equip(bus int) {
	g, name := j.g, fmt.Sprint("at", bus)
	j.load(bus)
	switch j.IntN(14) {
	case 0:
		g.Groundings = append(g.Groundings, grid.Grounding{Name: name, Bus: bus, R0Ohm: 1, X0Ohm: 10 + 50*j.Float64()})
	case 1:
		g.Sites = append(g.Sites, grid.Site{Name: name, Kind: grid.Machine, Bus: bus, KVA: 500 + 4000*j.Float64(), KV: joinedKV, Control: grid.Permit, XPU: 0.18})
	case 2, 3:
		g.Sites = append(g.Sites, grid.Site{Name: name, Kind: grid.Solar, Bus: bus, KVA: 500 + 4000*j.Float64(), KV: joinedKV, Control: grid.Permit, LimitPU: 1.2})
	case 4, 5:
		g.Shunts = append(g.Shunts, grid.Shunt{Name: name, Bus: bus, Legs: grid.Wye(grid.Ground), XOhm: float64(1-2*j.IntN(2)) * (150 + 300*j.Float64()), Switched: j.one(2)})
	case 6:
		near, far := j.bus(), j.bus()
		j.line(bus, near, 0.001)
		j.line(near, far, 1+4*j.Float64())
		j.line(bus, far, 1+4*j.Float64())
		j.load(far)
	case 7:
		j.bank(bus)
	}
}

// bank adds an isolating one, or one with a delta tertiary, and a line behind it.
func (j *joiner) bank(bus int) {
	low, end := j.bus(), j.bus()
	wye := func(bus int) grid.Winding {
		return grid.Winding{Bus: bus, Legs: grid.Wye(grid.Ground), CoilKV: joinedLegKV, RPercent: 0.4}
	}
	delta := func(bus int) grid.Winding {
		return grid.Winding{Bus: bus, Legs: grid.Delta(), CoilKV: joinedKV, RPercent: 0.4}
	}
	bank := grid.Transformer{Name: fmt.Sprint("bank", bus), KVA: 5000, XPercent: []float64{5}, Windings: []grid.Winding{delta(bus), wye(low)}}
	if j.one(2) {
		bank.XPercent, bank.Windings = []float64{4, 60, 55}, []grid.Winding{wye(bus), wye(low), delta(j.bus())}
	}
	j.g.Transformers = append(j.g.Transformers, bank)
	j.line(low, end, 0.5)
	j.load(end)
}

// `joined` has two substations with ties between them, rings, couplers, series capacitors and outages of any shape.
func TestJoinedSubstationsHoldOnTheTrueGrid(t *testing.T) {
	require.Greater(t, searchFamily(t, joined, 0, sweeptest.Size[uint64](24, 2), 3000), sweeptest.Size(10, 0))
}

// Each of these was once proven, and failed.
func TestJoinedCornersHoldOnTheTrueGrid(t *testing.T) {
	for name, seed := range map[string]uint64{
		"a bank carries the imbalance that another feeder's breaker leaves": 75,
		"solar elsewhere drives current into a machine":                     380,
		"a transfer brings a series capacitor nearer to its busbar":         657,
		"an open feeder moves the star point in a cold start":               841,
		"the outage moves it further":                                       5425,
	} {
		t.Run(name, func(t *testing.T) {
			sweeptest.OneIn(t, 3)
			t.Parallel()
			require.Equal(t, 1, searchFamily(t, joined, seed, 1, 30_000))
		})
	}
}

// Such lines have lost their supply, so the trial lists those trips apart, and the proof names them as left out.
func TestTripsOnLinesThatOnlyMachinesFeedAreNoFailureOfTheProof(t *testing.T) {
	sweeptest.Long(t)
	g := joined(t, 86)
	v := search(t, g, planned(t, g, planner.Leases), 30_000)
	require.Empty(t, v.Findings)
	require.Contains(t, strings.Join(v.Unproven, "\n"), "which only machines feed")
}
