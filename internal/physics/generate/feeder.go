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
	// midpoint is the line that a transfer opens.
	midpoint int
}

func (f *feeder) end() int { return f.buses[f.trunkBuses-1] }

func (b *builder) feeder(substation string, r route) *feeder {
	index := len(b.grid.Feeders)
	f := &feeder{builder: b, index: index, name: fmt.Sprintf("F%d", index+1)}
	b.grid.Feeders = append(b.grid.Feeders, grid.Feeder{Name: f.name, Substation: substation, Agents: b.shape.Agents})

	relays, sections := share(b.shape.Relays, b.shape.Feeders, index), 4
	if relays < 8 || b.random.IntN(4) == 0 {
		sections = 3
	}
	f.trunk(r, sections)
	f.laterals(relays - sections)
	peakKW := b.between(3500, 5500)
	f.loads(peakKW)
	f.sites(share(b.shape.Sites, b.shape.Feeders, index), peakKW*b.between(0.8, 1.2))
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

func (f *feeder) protect(line int, ctRatio float64) {
	f.relays++
	f.grid.Relays = append(f.grid.Relays, grid.Relay{
		Name: fmt.Sprintf("%s.R%d", f.name, f.relays), Feeder: f.index, Line: line, CTRatio: ctRatio,
		Groups: f.shape.Groups, SwitchTime: f.shape.SwitchTime,
		Dwell: f.shape.Dwell, DailySwitches: f.shape.DailySwitches,
	})
}

func (f *feeder) trunk(r route, sections int) {
	f.trunkBuses = sections * spansPerSection
	from := r.busbar
	for span := range f.trunkBuses {
		along := (float64(span) + 0.5) / float64(f.trunkBuses)
		heading := r.heading + r.side*(0.75-1.4*along)
		line := f.extend(from, trunkWire, r.lengthKm/float64(f.trunkBuses)*f.between(0.7, 1.3), heading)
		if span%spansPerSection == 0 {
			f.protect(line, 600/5)
		}
		if span == keptSections*spansPerSection {
			f.midpoint = line
		}
		from = f.grid.Lines[line].To
	}
}

// laterals adds protected laterals off the trunk, and protected spurs off those.
func (f *feeder) laterals(relays int) {
	var vacant []int // a lateral's end, once for each spur that it can still take
	for i := range relays {
		heading := f.between(0, 2*math.Pi)
		if len(vacant) > 0 && f.random.Float64() < 0.65 {
			pick := f.random.IntN(len(vacant))
			f.protect(f.extend(vacant[pick], spurWire, f.between(0.3, 1), heading), 100/5)
			vacant = slices.Delete(vacant, pick, pick+1)
			continue
		}
		tap := f.buses[f.random.IntN(f.trunkBuses)]
		if i == 0 {
			tap = f.end() // so that even a small feeder is four relays deep
		}
		line := f.extend(tap, lateralWire, f.between(0.4, 1.5), heading)
		f.protect(line, 200/5)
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

// loads lie behind customers' delta-wye transformers, so they draw no zero sequence.
func (f *feeder) loads(peakKW float64) {
	for i, kw := range f.split(peakKW, slices.Repeat([]float64{1}, len(f.buses))) {
		f.grid.Loads = append(f.grid.Loads, grid.Load{
			Name: f.grid.Buses[f.buses[i]].Name, Bus: f.buses[i], Legs: grid.Delta(),
			KW: round(kw, 10), KVAr: round(kw*math.Tan(math.Acos(powerFactor)), 10),
			LegKV: nominalKV,
		})
	}
}

func (f *feeder) sites(count int, totalKVA float64) {
	buses, weights := make([]int, count), make([]float64, count)
	for i := range buses {
		pick := f.random.IntN(len(f.buses))
		buses[i], weights[i] = f.buses[pick], 1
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
