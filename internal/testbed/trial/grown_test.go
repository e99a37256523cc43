package trial_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// grower builds feeders piece by piece, from the equipment that public models have and the generator lacks.
type grower struct {
	*grid.Grid
	*rand.Rand
	feeder int
	// crowding multiplies the chances of capacitors, grounding banks and sites.
	crowding float64
}

// end is a bus, and the phases that reach it.
type end struct {
	bus   int
	nodes []grid.Node
}

// grown returns a substation of one or two such feeders. A few are no valid grid.
func grown(_ testing.TB, seed uint64) *grid.Grid { return grow("grown", seed, 1) }

// crowded has three times as much that feeds faults.
func crowded(_ testing.TB, seed uint64) *grid.Grid { return grow("crowded", seed, 3) }

func grow(name string, seed uint64, crowding float64) *grid.Grid {
	w := &grower{Grid: &grid.Grid{Name: fmt.Sprint(name, " from seed ", seed), Limits: grid.DefaultLimits()}, Rand: rand.New(rand.NewPCG(seed, 3)), crowding: crowding}
	w.Limits.GroundFaultOhm, w.Limits.PhaseFaultOhm = 16*w.Float64()*w.Float64(), w.between(0, 2)
	if w.chance(0.6) {
		w.Limits.PrimaryS, w.Limits.BackupS = 4, 8
	}
	busbar, x := w.bus(oneOf(w, 12.47, 12.47, 24.9), grid.ThreePhase()), w.between(0.4, 2.5)
	w.Sources = []grid.Source{{
		Name: "source", KV: 1.02 * w.kv(busbar), R1Ohm: x * w.between(0.05, 0.3), X1Ohm: x, R0Ohm: x / 5, X0Ohm: x * oneOf(w, 0.8, 1, 3), OutageFactor: oneOf(w, 0, 1.8),
	}}
	var tails []end
	var heads []int
	for w.feeder = range 1 + w.IntN(2) {
		w.Feeders = append(w.Feeders, grid.Feeder{Name: fmt.Sprint("F", w.feeder), Agents: 3, FireRisk: w.chance(0.3)})
		heads, tails = append(heads, len(w.Lines)), append(tails, w.trunk(busbar))
	}
	if len(tails) == 2 && w.chance(0.6) {
		tie := w.Lines[0]
		tie.Name, tie.From, tie.To, tie.Open = "tie", tails[0].bus, tails[1].bus, true
		w.Transfers = []grid.Transfer{{Name: "transfer", From: 0, To: 1, Open: heads[0], Close: len(w.Lines), Restoration: w.chance(0.5)}}
		w.Lines = append(w.Lines, tie)
	}
	if w.chance(0.2) {
		w.Islands = []grid.Island{grid.NewIsland("island", 0, heads[0], oneOf(w, w.Lines[0].To, tails[0].bus), w.between(3000, 9000), w.kv(busbar))}
	}
	return w.Grid
}

func oneOf[T any](w *grower, choices ...T) T { return choices[w.IntN(len(choices))] }

func (w *grower) chance(p float64) bool { return w.Float64() < p }

func (w *grower) between(least, most float64) float64 { return least + (most-least)*w.Float64() }

func (w *grower) kv(at end) float64 { return w.Buses[at.bus].KV }

func (w *grower) bus(kv float64, nodes []grid.Node) end {
	w.Buses = append(w.Buses, grid.Bus{Name: fmt.Sprint("b", len(w.Buses)), KV: kv})
	return end{len(w.Buses) - 1, nodes}
}

func (w *grower) trunk(at end) end {
	for i := range 3 + w.IntN(4) {
		if at = w.line(at, at.nodes, 2.5, i == 0 || w.chance(0.35)); w.chance(0.25) {
			at = w.line(at, at.nodes, 0, false)
		}
		if w.furnish(at); w.chance(0.5) {
			w.lateral(at)
		}
		if w.chance(0.12) {
			at = w.regulator(at)
		}
	}
	return at
}

func (w *grower) lateral(at end) {
	if w.chance(0.15) {
		at = w.bank(at, w.kv(at)*oneOf(w, 0.53, 0.334), 3000, oneOf(w, grid.Delta(), grid.Wye(grid.Ground)), grid.Wye(grid.Ground))
	} else if w.chance(0.2) {
		at = w.line(at, at.nodes, 0, false)
	}
	for i := range 1 + w.IntN(3) {
		nodes := at.nodes
		for len(nodes) > 1 && w.chance(0.35) {
			drop := w.IntN(len(nodes))
			nodes = slices.Delete(slices.Clone(nodes), drop, drop+1)
		}
		at = w.line(at, nodes, 1.5, w.chance(0.4/float64(1+i)))
		w.furnish(at)
	}
}

// line adds an overhead line or a cable, or with no length a switch.
func (w *grower) line(from end, nodes []grid.Node, mostKm float64, guarded bool) end {
	to, name := w.bus(w.kv(from), nodes), fmt.Sprint("l", len(w.Lines))
	wire := grid.Transposed(name, complex(w.between(0.15, 0.6), 0.42), complex(w.between(0.6, 0.9), 1.3))
	if wire.BMicroSPerKm = grid.Balanced(3.5, 1.5); w.chance(0.2) {
		wire = grid.Transposed(name, 0.2+0.12i, 0.7+0.3i)
		wire.BMicroSPerKm = grid.Balanced(113, 113)
	} else if w.chance(0.5) { // on a crossarm, and not transposed
		wire.XOhmPerKm[0][2], wire.XOhmPerKm[2][0] = 0.23, 0.23
	}
	for _, matrix := range []*[][]float64{&wire.ROhmPerKm, &wire.XOhmPerKm, &wire.BMicroSPerKm} {
		*matrix = (*matrix)[:len(nodes)]
		for i, row := range *matrix {
			(*matrix)[i] = row[:len(nodes)]
		}
	}
	w.Lines = append(w.Lines, grid.Line{
		Name: name, From: from.bus, To: to.bus, Conductor: len(w.Conductors), LengthKm: max(0.0003, mostKm*w.between(0.1, 1)), Nodes: nodes,
	})
	if w.Conductors = append(w.Conductors, wire); guarded {
		w.relay(mostKm < 2)
	}
	return to
}

// relay guards the last line.
func (w *grower) relay(lateral bool) {
	relay := grid.Relay{Name: fmt.Sprint("R", len(w.Relays)), Feeder: w.feeder, Line: len(w.Lines) - 1}
	if w.chance(0.4) && w.Lines[relay.Line].From != 0 {
		relay.NoBackup = "a long feeder"
	}
	if lateral && w.chance(0.3) {
		relay.Fixed, _ = oneOf[protection.Link](w, "65T", "100T", "100K").Settings()
		w.Relays = append(w.Relays, relay)
		return
	}
	relay.CTRatio, relay.Groups, relay.SwitchTime, relay.NonDirectional = 80, 6, oneOf[time.Duration](w, 4, 4, 15, 100)*time.Millisecond, w.chance(0.3)
	if w.chance(0.3) {
		if relay.OpenS = []float64{2, 5}; w.chance(0.5) {
			relay.FastShots, relay.Fuses = 1, oneOf(w, grid.SaveFuses, grid.BlowFuses)
		}
	}
	if w.chance(0.25) {
		kind := *grid.DefaultType()
		kind.Name, kind.Reset, kind.Stages, kind.LongestTime = relay.Name, oneOf(w, protection.Disk, protection.Instant), 1+w.IntN(2), w.chance(0.5)
		relay.Type = &kind
	}
	w.Relays = append(w.Relays, relay)
}

// regulator is three units, each on a tap of its own.
func (w *grower) regulator(from end) end {
	to, coilKV := w.bus(w.kv(from), from.nodes), w.kv(from)/math.Sqrt(3)
	for _, leg := range grid.Wye(grid.Ground) {
		w.transformer(3000, []float64{0.1}, winding(from, coilKV, leg), winding(to, coilKV*oneOf(w, 1, 1.025, 1.05, 1.1), leg))
	}
	return to
}

func winding(at end, coilKV float64, legs ...grid.Leg) grid.Winding {
	return grid.Winding{Bus: at.bus, Legs: legs, CoilKV: coilKV, RPercent: 0.5}
}

func (w *grower) transformer(kva float64, xPercent []float64, windings ...grid.Winding) {
	w.Transformers = append(w.Transformers, grid.Transformer{Name: fmt.Sprint("t", len(w.Transformers)), KVA: kva, XPercent: xPercent, Windings: windings})
}

func (w *grower) bank(from end, kv, kva float64, high, low []grid.Leg) end {
	to := w.bus(kv, from.nodes)
	w.transformer(kva, []float64{w.between(2, 6)}, winding(from, w.kv(from)*high[0].Share(), high...), winding(to, kv*low[0].Share(), low...))
	return to
}

// leg is one that a bus has, to ground or between phases.
func (w *grower) leg(at end) grid.Leg {
	first := w.IntN(len(at.nodes))
	if len(at.nodes) > 1 && w.chance(0.25) {
		return grid.Leg{at.nodes[first], at.nodes[(first+1)%len(at.nodes)]}
	}
	return grid.Leg{at.nodes[first], grid.Ground}
}

func (w *grower) legs(at end) []grid.Leg {
	if len(at.nodes) < 3 || w.chance(0.25) {
		return []grid.Leg{w.leg(at)}
	}
	return oneOf(w, grid.Delta(), grid.Wye(grid.Ground), grid.Wye(grid.Ground))
}

func (w *grower) load(at end, kw, legKV float64, legs ...grid.Leg) {
	w.Loads = append(w.Loads, grid.Load{Name: fmt.Sprint("load", len(w.Loads)), Bus: at.bus, Legs: legs, KW: kw, KVAr: kw * w.between(0.1, 0.5), LegKV: legKV})
}

// furnish puts loads, service transformers, capacitors and sites on a bus.
func (w *grower) furnish(at end) {
	if legs := w.legs(at); w.chance(0.5) {
		w.load(at, float64(len(legs))*w.between(15, 120), w.kv(at)*legs[0].Share(), legs...)
	}
	if w.chance(0.45) {
		w.service(at)
	}
	if w.chance(0.1 * w.crowding) {
		legs := w.legs(at)
		w.Shunts = append(w.Shunts, grid.Shunt{
			Name: fmt.Sprint("cap", len(w.Shunts)), Bus: at.bus, Legs: legs, XOhm: -1e3 * math.Pow(w.kv(at)*legs[0].Share(), 2) / oneOf(w, 100., 200, 400),
		})
	}
	if len(at.nodes) == 3 && w.chance(0.015*w.crowding) {
		w.Groundings = append(w.Groundings, grid.Grounding{Name: fmt.Sprint("zigzag", at.bus), Bus: at.bus, R0Ohm: 1, X0Ohm: w.between(10, 70)})
	}
	if w.chance(0.2 * w.crowding) {
		w.site(at, oneOf(w, 50., 200, 500, 2000))
	}
}

func (w *grower) service(at end) {
	switch leg := w.leg(at); {
	case len(at.nodes) == 3 && w.chance(0.6):
		kva, legs := oneOf(w, 75., 150, 300, 500), oneOf(w, grid.Delta(), grid.Wye(grid.Ground), grid.Wye(grid.Ground))
		high := oneOf(w, grid.Delta(), grid.Delta(), legs, legs, legs, grid.Wye(grid.Ground))
		low := w.bank(at, 0.48, kva, high, legs)
		if w.load(low, 0.7*kva, 0.48*legs[0].Share(), legs...); !legs[0].BetweenPhases() && w.chance(0.2*w.crowding) {
			w.site(low, kva*w.between(0.2, 1))
		}
	case len(at.nodes) > 1 && w.chance(0.3): // open wye to open delta
		low := w.bus(0.48, grid.ThreePhase())
		for i, node := range at.nodes[:2] {
			w.transformer(50, []float64{2}, winding(at, w.kv(at)/math.Sqrt(3), grid.Leg{node, grid.Ground}), winding(low, 0.48, grid.Delta()[i]))
		}
		w.load(low, 50, 0.48, grid.Delta()...)
	default:
		low, kva := w.bus(0.208, nil), oneOf(w, 25., 50, 75)
		w.transformer(kva, []float64{2.04, 2.04, 1.36},
			winding(at, w.kv(at)*leg.Share(), leg), winding(low, 0.12, grid.Leg{grid.A, grid.Ground}), winding(low, 0.12, grid.Leg{grid.Ground, grid.B}))
		w.load(low, 0.7*kva, 0.24, grid.Leg{grid.A, grid.B})
	}
}

func (w *grower) site(at end, kva float64) {
	site := grid.Site{
		Name: fmt.Sprint("site", len(w.Sites)), Kind: oneOf(w, grid.Solar, grid.Solar, grid.Wind, grid.Battery), Bus: at.bus, KVA: kva, KV: w.kv(at),
		Control: oneOf(w, grid.Permit, grid.Permit, grid.Nameplate), LimitPU: oneOf(w, 1.2, 1.2, 1.1, 2), Support: w.chance(0.2),
	}
	if len(at.nodes) < 3 || w.chance(0.15) {
		site.Leg, site.KVA = new(w.leg(at)), kva/5
		site.KV *= site.Leg.Share()
	} else if w.chance(0.3) {
		site.Kind, site.LimitPU, site.Support, site.RPU, site.XPU, site.X0PU = grid.Machine, 0, false, 0.01, 0.2, oneOf(w, 0, 0, 0.3)
	}
	w.Sites = append(w.Sites, site)
}
