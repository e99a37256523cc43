package cyme

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// addSources adds each source, and then the equivalent of each feeder that none of those reaches. It gives the buses their voltages.
//
// A source is read at phase A's operating voltage. So is the source equivalent of a feeder that no source reaches.
//
//reference:cyme What is read
func (b *builder) addSources() {
	spread := b.spreader()
	for _, r := range b.tables["SOURCE"] {
		kind := r.equipment("SourceID", "SUBSTATION")
		kind.choice(kind.column("Conn", "Connection"), grounded)
		kv := cmp.Or(math.Sqrt(3)*r.numberOr("OperatingVoltageA", 0), r.numberOr("DesiredVoltage", 0), kind.numberOr("KVLLdesired", 0), kind.positive("KVLL"))
		spread(b.addSource(r, kind, kind.positive("KVLL"), grid.Source{KV: kv, AngleDeg: kind.numberOr("PhaseAngle", 0)}), kind.positive("KVLL"))
	}
	for _, r := range b.tables["SOURCE EQUIVALENT"] {
		if bus := b.bus(r, "NodeID"); b.Buses[bus].KV == 0 {
			kv := cmp.Or(math.Sqrt(3)*r.numberOr("OperatingVoltage1", 0), r.positive("Voltage"))
			spread(b.addSource(r, r, r.positive("Voltage"), grid.Source{KV: kv, AngleDeg: r.numberOr("OperatingAngle1", 0)}), r.positive("Voltage"))
		}
	}
	for _, r := range b.tables["LOAD EQUIVALENT"] {
		if slices.ContainsFunc(grid.ThreePhase(), func(phase grid.Node) bool { return r.numberOr("Value1"+letterOf(phase), 0) != 0 }) {
			b.LeaveOut("as it stands for a network whose own loads are read if it was exported", "the equivalent load at "+r.text("NodeID"))
		}
	}
}

// addSource completes a source with the impedance that another row may hold, and returns its bus.
func (b *builder) addSource(r, strength *row, ratedKV float64, source grid.Source) int {
	const idealOhm = 1e-4i
	strength.choice("ImpedanceUnit", "OHMS")
	ohm := func(sequence, name string) complex128 {
		return strength.impedance(strength.column("R"+sequence, "FirstLevelR"+sequence, name+"SequenceResistance"),
			strength.column("X"+sequence, "FirstLevelX"+sequence, name+"SequenceReactance"))
	}
	r.choice("UseSecondLevelImpedance", "FALSE")
	source.Name, source.Bus, source.KV = b.Unique("source", r.text("NodeID")), b.bus(r, "NodeID"), draft.Round(source.KV)
	z1, z0 := ohm("1", "Positive"), ohm("0", "Zero")
	if b.supplied.SourceMVA > 0 {
		z1, z0 = b.SuppliedStrength(b.supplied, source.Name, ratedKV, draft.Earthing(z1, z0))
	}
	draft.SetImpedance(&source, cmp.Or(z1, idealOhm), cmp.Or(z0, idealOhm))
	b.Sources = append(b.Sources, source)
	return source.Bus
}

// spreader returns a function that gives a voltage to a bus and to all that it feeds.
func (b *builder) spreader() func(bus int, kv float64) {
	type step struct {
		to int
		kv float64 // or 0 for the same
	}
	steps := map[int][]step{}
	join := func(one, other int, kv [2]float64) {
		steps[one], steps[other] = append(steps[one], step{other, kv[1]}), append(steps[other], step{one, kv[0]})
	}
	for _, line := range b.Lines {
		if !line.Open {
			join(line.From, line.To, [2]float64{})
		}
	}
	for i, t := range b.Transformers {
		join(t.Windings[0].Bus, t.Windings[1].Bus, b.ratedKV[i])
	}
	return func(bus int, kv float64) {
		for queue := []step{{bus, kv}}; len(queue) > 0; queue = queue[1:] {
			if at := queue[0]; b.Buses[at.to].KV == 0 {
				b.Buses[at.to].KV = at.kv
				for _, next := range steps[at.to] {
					queue = append(queue, step{next.to, cmp.Or(next.kv, at.kv)})
				}
			}
		}
	}
}
