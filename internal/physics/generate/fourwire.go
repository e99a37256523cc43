package generate

import (
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

const (
	trunkRelays    = 3
	spansPerRelay  = 4
	secondaryKV    = 0.416
	onePhaseOffset = 2 // from a lateral's or a spur's conductor to its single-phase one
)

// fourWire is a feeder of the mixed utility under construction.
//
// Feeders are four-wire, and ground faults are cleared up to 10 Ω. Relays are of the type `default`.
//
//reference:generated The mixed utility
type fourWire struct {
	*feeder
	rural bool
	// phase gives the one phase of each bus on a single-phase lateral.
	phase map[int]grid.Node
}

func (b *builder) mixedSubstation(name string, place complex128, s station, keepsTie []bool) []*feeder {
	faultKA, reachKm, heading := b.between(8, 12), b.between(5, 8), b.between(0, 2*math.Pi)
	if s.rural {
		faultKA = ruralFaultKA
	}
	busbar := b.busbar(name, place, faultKA)
	feeders := make([]*feeder, s.count)
	for i := range feeders {
		f := fourWire{feeder: b.startFeeder(name), rural: s.rural, phase: map[int]grid.Node{}}
		lengthKm := reachKm * b.between(0.9, 1.1)
		if f.peakKW = b.between(3500, 5500); s.rural {
			lengthKm, f.peakKW, b.grid.Feeders[f.index].Rural = ruralTrunkKm, ruralPeakKW, true
		}
		f.mainLine(routeOf(busbar, i, s.count, heading, lengthKm))
		relays := share(b.shape.Relays, b.shape.Feeders, f.index) - trunkRelays
		if keepsTie[f.index] {
			relays--
		}
		if b.shape.Fused {
			f.fusedLaterals(relays)
			f.sizeLinks(f.customers())
		} else {
			f.branches(relays)
			f.customers()
		}
		f.sites(f.siteBuses())
		feeders[i] = f.feeder
	}
	return feeders
}

// siteBuses are those with three phases. No site stands behind a fuse, whose link would have to carry its export.
func (f *fourWire) siteBuses() []int {
	if f.shape.Fused {
		return f.buses[:f.trunkBuses]
	}
	return slices.DeleteFunc(slices.Clone(f.buses), func(bus int) bool { return f.phase[bus] != grid.Ground })
}

// mainLine adds a trunk of exactly the route's length, with a head breaker and two reclosers.
//
// A trunk has a head breaker and two reclosers. They are directional, with three shots, none of them fast.
//
//reference:generated The mixed utility
func (f *fourWire) mainLine(r route) {
	spans := f.trunk(r, trunkRelays*spansPerRelay)
	drawnKm := 0.0
	for _, line := range spans {
		drawnKm += f.grid.Lines[line].LengthKm
	}
	for i, line := range spans {
		f.grid.Lines[line].LengthKm = round(f.grid.Lines[line].LengthKm*r.lengthKm/drawnKm, 1000)
		if i%spansPerRelay == 0 {
			relay := f.protect(line, trunkCT)
			relay.OpenS, relay.Fuses = []float64{2, 10}, grid.BlowFuses
		}
	}
	f.parting = spans[0]
}

// A third of the laterals are single-phase, and their relays are not directional. Those off the last section have no spurs, so at
// most four relays are in series.
//
//reference:generated The mixed utility
func (f *fourWire) branches(relays int) {
	var vacant []int // a lateral's end, once for each spur that it can still take
	laterals := 0
	for range relays {
		if len(vacant) > 0 && f.random.Float64() < 0.65 {
			pick := f.random.IntN(len(vacant))
			f.branch(vacant[pick], spurWire, f.between(0.3, 1), spurCT, f.phase[vacant[pick]])
			vacant = slices.Delete(vacant, pick, pick+1)
			continue
		}
		tap, phase := f.random.IntN(f.trunkBuses), grid.Ground
		if laterals++; (laterals+f.index)%3 == 0 {
			phase = f.lightestPhase()
		}
		end := f.branch(f.buses[tap], lateralWire, f.between(0.4, 1.5), lateralCT, phase)
		if tap < (trunkRelays-1)*spansPerRelay {
			vacant = append(vacant, slices.Repeat([]int{end}, spursPerLateral)...)
		}
	}
}

func (f *fourWire) lightestPhase() grid.Node {
	var buses [3]int
	for _, phase := range f.phase {
		buses[phase-grid.A]++
	}
	return grid.A + grid.Node(slices.Index(buses[:], slices.Min(buses[:])))
}

// branch adds a protected line of one phase, or of three for Ground, and returns its end.
func (f *fourWire) branch(from, conductor int, lengthKm, ctRatio float64, phase grid.Node) int {
	index := f.tap(from, conductor, lengthKm, phase)
	f.protect(index, ctRatio).NonDirectional = true
	return f.grid.Lines[index].To
}

// tap adds such a line without its relay, and returns the line.
func (f *fourWire) tap(from, conductor int, lengthKm float64, phase grid.Node) int {
	index := f.extend(from, conductor, lengthKm, f.between(0, 2*math.Pi))
	line := &f.grid.Lines[index]
	if phase != grid.Ground {
		line.Conductor, line.Nodes, f.phase[line.To] = conductor+onePhaseOffset, []grid.Node{phase}, phase
	}
	return index
}

// customers gives each bus its share of the load, in grounded wye, behind service transformers.
// It returns the rating of the largest of their links on each bus.
//
// Load is in grounded wye, behind service transformers of 2.3% impedance, with links of at most 25K, or 15K on a rural feeder. Cold
// load and inrush have their defaults.
//
//reference:generated The mixed utility
func (f *fourWire) customers() (linksA map[int]float64) {
	linksA = map[int]float64{}
	legs, weights := make([][]grid.Leg, len(f.buses)), make([]float64, len(f.buses))
	for i, bus := range f.buses {
		if legs[i] = grid.Wye(grid.Ground); f.phase[bus] != grid.Ground {
			legs[i] = []grid.Leg{{f.phase[bus], grid.Ground}}
		}
		weights[i] = float64(len(legs[i]))
	}
	// The largest link still carries one and a half times the rating of the largest unit.
	unitsKVA, linkA := []float64{10, 15, 25, 37.5, 50, 75, 100}, 25.0
	if f.rural {
		unitsKVA, linkA = unitsKVA[:5], 15
	}
	for i, kw := range f.split(f.peakKW, weights) {
		phases := float64(len(legs[i]))
		neededKVA := kw / powerFactor / phases
		banks := math.Ceil(neededKVA / slices.Max(unitsKVA))
		size, _ := slices.BinarySearch(unitsKVA[:len(unitsKVA)-1], neededKVA/banks)
		for bank := range int(banks) {
			t := f.service(f.buses[i], bank, legs[i], unitsKVA[size]*phases, kw/banks)
			t.Link = protection.LinkFor(min(2*f.grid.RatedA(t), linkA))
			linksA[f.buses[i]] = max(linksA[f.buses[i]], t.Link.RatingA())
		}
	}
	return linksA
}

func (f *fourWire) service(bus, number int, legs []grid.Leg, kva, kw float64) *grid.Transformer {
	name := fmt.Sprintf("%s.T%d", f.grid.Buses[bus].Name, number+1)
	secondary := f.bus(name, f.place(bus))
	f.grid.Buses[secondary].KV = secondaryKV
	f.grid.Loads = append(f.grid.Loads, grid.Load{Name: name, Bus: secondary, Legs: legs, KW: round(kw, 10), KVAr: kvarOf(kw), LegKV: 0.24})
	f.grid.Transformers = append(f.grid.Transformers, grid.Transformer{
		Name: name, KVA: kva, XPercent: []float64{2}, Service: new(true),
		Windings: []grid.Winding{{Bus: bus, Legs: legs, CoilKV: 7.2, RPercent: 0.6}, {Bus: secondary, Legs: legs, CoilKV: 0.24, RPercent: 0.6}},
	})
	return &f.grid.Transformers[len(f.grid.Transformers)-1]
}
