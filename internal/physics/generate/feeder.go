package generate

import (
	"fmt"
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

const (
	spansPerSection = 3
	spursPerLateral = 3
	// keptSections of a trunk stay on their own feeder in a transfer. The other one or two move.
	keptSections = 2
	powerFactor  = 0.97
	largestKVA   = 2500
	// storageKVA is the most that a feeder's batteries add up to. From about 3,300 kVA, their
	// charging and support can leave no pickup between the load and the weakest fault.
	storageKVA = 2500
)

const trunkCT, lateralCT, spurCT = 600 / 5, 200 / 5, 100 / 5

// route is where a trunk runs. It bows to one side of its heading: 1 is left, -1 right.
type route struct {
	busbar                  int
	lengthKm, heading, side float64
}

// feeder is a feeder under construction.
type feeder struct {
	*builder
	index int
	name  string
	// buses starts with the trunk's, from the substation outward.
	buses      []int
	trunkBuses int
	relays     int
	// parting is the line that a transfer opens.
	parting int
	peakKW  float64
}

func (f *feeder) end() int { return f.buses[f.trunkBuses-1] }

func (b *builder) startFeeder(substation string) *feeder {
	index := len(b.grid.Feeders)
	f := &feeder{builder: b, index: index, name: fmt.Sprintf("F%d", index+1)}
	b.grid.Feeders = append(b.grid.Feeders, grid.Feeder{Name: f.name, Substation: substation, Agents: b.shape.Agents})
	return f
}

func (b *builder) feeder(substation string, r route) *feeder {
	f := b.startFeeder(substation)
	relays, sections := share(b.shape.Relays, b.shape.Feeders, f.index), 4
	if relays < 8 || b.random.IntN(4) == 0 {
		sections = 3
	}
	spans := f.trunk(r, sections*spansPerSection)
	for span := 0; span < len(spans); span += spansPerSection {
		f.protect(spans[span], trunkCT)
	}
	f.parting = spans[keptSections*spansPerSection]
	f.laterals(relays - sections)
	f.peakKW = b.between(3500, 5500)
	f.loads()
	f.sites(f.buses)
	return f
}

// extend adds a line from a bus to a new one, and returns the line.
func (f *feeder) extend(from, conductor int, lengthKm, heading float64) int {
	number := len(f.buses) + 1
	to := f.bus(fmt.Sprintf("%s.B%d", f.name, number), f.place(from)+cmplx.Rect(lengthKm, heading))
	f.buses = append(f.buses, to)
	return f.line(grid.Line{
		Name: fmt.Sprintf("%s.L%d", f.name, number), From: from, To: to, Conductor: conductor, LengthKm: lengthKm,
	})
}

// The plain utility's relays are directional, and of the type `wide-range`.
//
//reference:generated The plain utility
func (f *feeder) protect(line int, ctRatio float64) *grid.Relay {
	f.relays++
	f.grid.Relays = append(f.grid.Relays, grid.Relay{
		Name: fmt.Sprintf("%s.R%d", f.name, f.relays), Feeder: f.index, Line: line, CTRatio: ctRatio,
		Type: grid.WideRangeType(), Groups: f.shape.Groups, SwitchTime: f.shape.SwitchTime,
	})
	relay := &f.grid.Relays[len(f.grid.Relays)-1]
	if f.shape.Mixed {
		relay.Type = grid.DefaultType()
	}
	return relay
}

// A trunk is 4.5 to 8.8 km of 336 ACSR, in four protected sections. It has three on a quarter of the feeders, and on those with
// under 8 relays.
//
//reference:generated The plain utility
func (f *feeder) trunk(r route, spans int) (lines []int) {
	f.trunkBuses = spans
	from := r.busbar
	for span := range f.trunkBuses {
		along := (float64(span) + 0.5) / float64(f.trunkBuses)
		heading := r.heading + r.side*(0.75-1.4*along)
		line := f.extend(from, trunkWire, r.lengthKm/float64(f.trunkBuses)*f.between(0.7, 1.3), heading)
		from, lines = f.grid.Lines[line].To, append(lines, line)
	}
	return lines
}

// A lateral is 0.4 to 1.5 km of 4/0 ACSR, with up to three spurs of 0.3 to 1 km of 1/0 ACSR. Each has a relay, so a tree is 4 to 6
// deep. All lines are three-phase.
//
//reference:generated The plain utility
func (f *feeder) laterals(relays int) {
	var vacant []int // a lateral's end, once for each spur that it can still take
	for i := range relays {
		heading := f.between(0, 2*math.Pi)
		if len(vacant) > 0 && f.random.Float64() < 0.65 {
			pick := f.random.IntN(len(vacant))
			f.protect(f.extend(vacant[pick], spurWire, f.between(0.3, 1), heading), spurCT)
			vacant = slices.Delete(vacant, pick, pick+1)
			continue
		}
		tap := f.buses[f.random.IntN(f.trunkBuses)]
		if i == 0 {
			tap = f.end() // so that even a small feeder is four relays deep
		}
		line := f.extend(tap, lateralWire, f.between(0.4, 1.5), heading)
		f.protect(line, lateralCT)
		vacant = append(vacant, slices.Repeat([]int{f.grid.Lines[line].To}, spursPerLateral)...)
	}
}

// split draws a total into shares in proportion to the weights, each varied by up to a half.
func (f *feeder) split(total float64, weights []float64) []float64 {
	sum := 0.0
	for i := range weights {
		weights[i] *= f.between(0.5, 1.5)
		sum += weights[i]
	}
	for i := range weights {
		weights[i] *= total / sum
	}
	return weights
}

// A feeder has 3.5 to 5.5 MW of balanced load at peak, at a power factor of 0.97, spread over every bus. It lies behind delta
// windings, so it draws no zero sequence. It has no cold load and no inrush.
//
//reference:generated The plain utility
func (f *feeder) loads() {
	for i, kw := range f.split(f.peakKW, slices.Repeat([]float64{1}, len(f.buses))) {
		f.grid.Loads = append(f.grid.Loads, grid.Load{
			Name: f.grid.Buses[f.buses[i]].Name, Bus: f.buses[i], Legs: grid.Delta(),
			KW: round(kw, 10), KVAr: kvarOf(kw),
			LegKV: nominalKV,
		})
	}
}

func kvarOf(kw float64) float64 { return round(kw*math.Tan(math.Acos(powerFactor)), 10) }

// sites spreads the feeder's sites over some buses, of which the trunk's come first.
//
// A feeder's sites come to 80 to 120% of its peak load, and none is above 2.5 MVA. With 11 of them, the mean is about 400 kVA. By
// number, 75% are solar, 10% wind and 15% batteries. Batteries give reactive support, and a feeder has at most 2.5 MVA of them.
//
//reference:generated The plain utility
func (f *feeder) sites(among []int) {
	count, totalKVA := share(f.shape.Sites, f.shape.Feeders, f.index), f.peakKW*f.between(0.8, 1.2)
	buses, weights := make([]int, count), make([]float64, count)
	for i := range buses {
		pick := f.random.IntN(len(among))
		buses[i], weights[i] = among[pick], 1
		if pick < f.trunkBuses {
			weights[i] = 3 // large sites connect where the wire is heavy
		}
	}
	storedKVA := 0.0
	for i, kva := range f.split(totalKVA, weights) {
		kva = math.Ceil(min(kva, largestKVA))
		kind := grid.Solar
		switch draw := f.random.Float64(); {
		case draw < 0.10:
			kind = grid.Wind
		case draw < 0.25 && storedKVA+kva <= storageKVA:
			kind, storedKVA = grid.Battery, storedKVA+kva
		}
		f.grid.Sites = append(f.grid.Sites, grid.Site{
			Name: fmt.Sprintf("%s.%s%d", f.name, kind, i+1), Kind: kind, Bus: buses[i],
			KVA: kva, KV: nominalKV, Control: f.shape.Control,
			LimitPU: grid.InverterLimitPU, Support: kind == grid.Battery,
		})
	}
}
