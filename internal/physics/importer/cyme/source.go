package cyme

import (
	"cmp"
	"math"
	"math/cmplx"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// addSources adds each source, and then the equivalent of each feeder that none of those reaches. It gives the buses their voltages.
//
// A source is read at phase A's operating voltage. So is the source equivalent of a feeder that no source reaches.
//
//reference:cyme What is read
func (b *builder) addSources() {
	spread := b.Spreader(b.ratedKV)
	for _, r := range b.tables["SOURCE"] {
		kind := r.equipment("SourceID", "SUBSTATION")
		kind.choice(kind.column("Conn", "Connection"), grounded)
		kv := cmp.Or(math.Sqrt(3)*r.numberOr("OperatingVoltageA", 0), r.numberOr("DesiredVoltage", 0), kind.numberOr("KVLLdesired", 0), kind.positive("KVLL"))
		levels := []*row{kind}
		for _, equivalent := range b.findAll("SOURCE EQUIVALENT", "NodeID", r.text("NodeID")) {
			if unit := strings.ToUpper(equivalent.text("ImpedanceUnit")); slices.Contains([]string{"", "0", "OHMS"}, unit) && equivalent.numberOr("Voltage", 0) == kind.positive("KVLL") {
				levels = append(levels, equivalent)
			}
		}
		spread(b.addSource(r, levels, kind.positive("KVLL"), grid.Source{KV: kv, AngleDeg: kind.numberOr("PhaseAngle", 0)}), kind.positive("KVLL"))
	}
	for _, r := range b.tables["SOURCE EQUIVALENT"] {
		if bus := b.bus(r, "NodeID"); b.Buses[bus].KV == 0 {
			kv := cmp.Or(math.Sqrt(3)*r.numberOr("OperatingVoltage1", 0), r.positive("Voltage"))
			spread(b.addSource(r, b.findAll(r.table, "NodeID", r.text("NodeID")), r.positive("Voltage"), grid.Source{KV: kv, AngleDeg: r.numberOr("OperatingAngle1", 0)}), r.positive("Voltage"))
		}
	}
	for _, r := range b.tables["LOAD EQUIVALENT"] {
		if slices.ContainsFunc(grid.ThreePhase(), func(phase grid.Node) bool { return r.numberOr("Value1"+letterOf(phase), 0) != 0 }) {
			b.LeaveOut("as it stands for a network whose own loads are read if it was exported", "the equivalent load at "+r.text("NodeID"))
		}
	}
}

// addSource completes a source with the impedances that some rows hold, and returns its bus.
//
// Where a source has two levels, or equivalents at its node that differ, it has the strongest in each sequence. The weakest is its `outage`.
//
//reference:cyme What is read
func (b *builder) addSource(r *row, strengths []*row, ratedKV float64, source grid.Source) int {
	const idealOhm = 1e-4i
	source.Name, source.Bus, source.KV = b.Unique("source", r.text("NodeID")), b.bus(r, "NodeID"), draft.Round(source.KV)
	usesSecond := func(r *row) bool { return r.flag("UseSecondLevelImpedance") }
	second := usesSecond(r) || slices.ContainsFunc(strengths, usesSecond)
	positive, zero := levelsOf(strengths, second, "1", "Positive"), levelsOf(strengths, second, "0", "Zero")
	z1, z0, weak1, weak0 := positive[0], zero[0], positive[len(positive)-1], zero[len(zero)-1]
	hasOutage := weak1 != z1 || weak0 != z0
	if b.supplied.SourceMVA > 0 {
		z1, z0 = b.SuppliedStrength(b.supplied, source.Name, ratedKV, draft.Earthing(z1, z0))
		hasOutage = hasOutage && cmplx.Abs(weak1) > cmplx.Abs(z1)
	}
	if z0 == 0 && z1 != 0 {
		strengths[0].failf("R0", "it has no zero sequence (supply --source-mva)")
	} else if z1 == 0 && z0 != 0 {
		strengths[0].failf("R1", "it has no positive sequence (supply --source-mva)")
	}
	if hasOutage {
		source.Outage = &grid.Sequences{R1Ohm: real(weak1), X1Ohm: imag(weak1), R0Ohm: real(weak0), X0Ohm: imag(weak0)}
	}
	draft.SetImpedance(&source, cmp.Or(z1, idealOhm), cmp.Or(z0, idealOhm))
	b.Sources = append(b.Sources, source)
	return source.Bus
}

// levelsOf lists a source's impedances in one sequence, the smallest first. The level in use always counts. Any other does where it is
// filled, and differs by more than a rounding.
func levelsOf(rows []*row, usesSecond bool, sequence, name string) (ohms []complex128) {
	const rounding = 1e-4
	add := func(r *row, reactance string, z complex128, inUse bool) {
		switch {
		case slices.ContainsFunc(ohms, func(other complex128) bool { return cmplx.Abs(z-other) <= rounding*cmplx.Abs(z) }):
		case inUse || imag(z) != 0:
			ohms = append(ohms, z)
		case z != 0:
			r.failf(reactance, "it has a resistance and no reactance")
		}
	}
	for i, r := range rows {
		r.choice("ImpedanceUnit", "OHMS")
		first, second := r.column("X"+sequence, "FirstLevelX"+sequence, name+"SequenceReactance"), "SecondLevelX"+sequence
		add(r, first, r.impedance(r.column("R"+sequence, "FirstLevelR"+sequence, name+"SequenceResistance"), first), i == 0 && !usesSecond)
		add(r, second, complex(r.numberOr("SecondLevelR"+sequence, 0), r.numberOr(second, 0)), i == 0 && usesSecond)
	}
	slices.SortFunc(ohms, func(a, b complex128) int { return cmp.Compare(cmplx.Abs(a), cmplx.Abs(b)) })
	return ohms
}
