package cim

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
)

// placed is a wire in its place.
type placed struct {
	wire
	place *object
}

func namesNeutral(phases []*object) bool {
	return slices.ContainsFunc(phases, func(phase *object) bool { return phase.phase("phase") == grid.Neutral })
}

// placeWires gives each of a line's wires the place of its number.
//
// Places that no wire names are empty, with a note. But OpenDSS names only the first of a line's neutrals. So if the wires take the first
// places and end in a neutral, the rest are neutrals too, provided that there are then no more neutrals than phases.
//
//reference:cim What is read
func (b *builder) placeWires(line, spacing *object, phases []*object) (strung []placed) {
	places := spacing.parts("WirePosition", "sequenceNumber")
	numbers := numbersOf(places, "sequenceNumber")
	if len(phases) == 0 || len(places) < len(phases) || (len(places) > len(phases) && !namesNeutral(phases)) {
		line.failf("it has %d wires, and its %.100s has %d places", len(phases), spacing, len(places))
		return nil
	}
	live := 0
	for _, w := range b.matchWires(line, phases, spacing, numbers) {
		if w.node.IsPhase() {
			live++
		}
		strung = append(strung, placed{w, places[w.at]})
	}
	if strung == nil {
		return nil
	}
	last := strung[len(strung)-1]
	takesTheFirst := last.at == len(strung)-1
	switch {
	case len(places) == len(strung):
	case takesTheFirst && last.node == grid.Neutral && len(places) <= 2*live:
		b.Note("these lines name one of their neutrals' wires, and the others are taken to be the same", line.name())
		for _, place := range places[len(strung):] {
			strung = append(strung, placed{last.wire, place})
		}
	case !last.has("sequenceNumber"):
		last.failf("sequenceNumber is missing, and %.100s has more places than the line has wires", spacing)
	default:
		b.Note("these lines name no wire for some places of their spacing, which are taken to be empty", line.name())
		for _, place := range places {
			place.pair("xCoord", "yCoord") // so that they do not count as unread
		}
	}
	return strung
}

// Wires are worked out by Carson's equations at `rAC25`, and at `rAC75` in the weakest case. CIM does not give the earth's resistivity,
// so it is 100 Ω·m. The frequency is 60 Hz, unless there is a `BaseFrequency`.
//
//reference:cim What is read
func (b *builder) byWires(line, spacing *object, phases []*object) (c construction, nodes []grid.Node) {
	const usualHz, usualOhmM = 60, 100
	c.name = spacing.name()
	if spacing.numberOr("phaseWireCount", 1) > 1 {
		spacing.failf("bundles are not supported")
	}
	var strung []wires.Wire
	for _, each := range b.placeWires(line, spacing, phases) {
		kind := each.one("OverheadWireInfo", "ConcentricNeutralCableInfo", "TapeShieldCableInfo")
		wire, covering := b.readWire(kind)
		wire.X, wire.Height = each.place.number("xCoord"), each.place.number("yCoord")
		strung, nodes, c.name = append(strung, wire), append(nodes, each.node), c.name+" "+kind.name()
		hotFactor := kind.numberOr("rAC75", 0) / wire.ACOhmPerM
		if ka := draft.WithstandKA(1000*wire.DCOhmPerM, covering); each.node.IsPhase() {
			c.withstandKA, c.hotFactor = min(ka, cmp.Or(c.withstandKA, ka)), max(c.hotFactor, hotFactor)
		}
	}
	if b.flawed {
		return c, nodes
	}
	earth := wires.Earth{ResistivityOhmM: usualOhmM, FrequencyHz: cmp.Or(b.frequencyHz, usualHz)}
	b.Note(fmt.Sprintf("these lines are worked out from their wires at %g Hz, over earth of %d ohm metres", earth.FrequencyHz, usualOhmM), line.name())
	z, farads, err := earth.Constants(strung)
	if err != nil {
		spacing.failf("%v", err)
	}
	c.z, c.y = z, farads.Scaled(complex(0, 2*math.Pi*earth.FrequencyHz))
	return c, nodes
}

func (b *builder) readWire(o *object) (wires.Wire, draft.Covering) {
	const usualPermittivity, usualLapPercent = 2.3, 20
	w := wires.Wire{Radius: o.positive("radius"), GMR: o.positive("gmr"), ACOhmPerM: o.positive("rAC25")}
	w.DCOhmPerM = cmp.Or(o.numberOr("rDC20", 0), w.ACOhmPerM)
	if o.class == "OverheadWireInfo" {
		o.text("insulationThickness") // a covering hardly alters its capacitance
		return w, draft.Bare
	}
	farads := wires.InsulationFaradsPerM(o.numberOr("relativePermittivity", usualPermittivity), o.positive("diameterOverInsulation")/2, o.positive("insulationThickness"))
	if o.class == "TapeShieldCableInfo" {
		o.choice("shieldMaterial", "copper")
		if !o.has("tapeLap") {
			b.Note(fmt.Sprintf("these cables have no tapeLap, and it is taken to be %d%%", usualLapPercent), o.name())
		}
		tape := o.positive("tapeThickness")
		w.Screen = wires.Tape(o.positive("diameterOverScreen")+2*tape, tape, o.numberOr("tapeLap", usualLapPercent), farads)
	} else {
		o.text("diameterOverScreen") // the strands' own data say where they lie, and what they are made of
		o.text("shieldMaterial")
		radius := o.positive("diameterOverNeutral")/2 - o.positive("neutralStrandRadius")
		w.Screen = wires.Concentric(int(o.positive("neutralStrandCount")), radius, o.positive("neutralStrandGmr"), o.positive("neutralStrandRDC20"), farads)
	}
	return w, draft.Polymer
}
