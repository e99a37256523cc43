package importer

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

const (
	// Four relays in series take about 1.3 s of grading, which leaves room under a 2 s limit.
	usualDepth, deepest   = 4, 6
	usualRelays, zoneSize = 20, 60

	// Switches and jumpers within about ten metres of line are part of the busbar, and hold no feeder's head.
	busbarOhmPerKV = 0.0004
	// leastGain is the share of a feeder's exposure that one more relay must remove.
	leastGain = 0.005
)

// proposal places relays: first where faults would otherwise be out of reach, then where they most cut exposure.
// That is the sum, over sections, of the length on which a fault trips the section's relay times the load lost.
type proposal struct {
	*draft.Draft
	*tree
	levelKV, pickupRatio float64
	// kva is the load beyond each bus. The tree's order lists a bus and all beyond it together: size buses.
	kva, capacitorKVA, weakestA []float64
	size                        []int
}

func newProposal(d *draft.Draft, t *tree) *proposal {
	p := &proposal{Draft: d, tree: t, levelKV: feederLevel(d.Grid)}
	// A little weight on length serves a model with no loads.
	p.kva = t.sumBeyond(func(bus int) float64 { return p.km(bus) / 1000 })
	for bus, kva := range through(d.Grid, t) {
		p.kva[bus] += kva
	}
	shunts := make([]float64, len(d.Buses))
	for _, shunt := range d.Shunts {
		if kv := d.Buses[shunt.Bus].KV; shunt.XOhm < 0 {
			if slices.Contains(shunt.Legs[0][:], grid.Ground) || slices.Contains(shunt.Legs[0][:], grid.Neutral) {
				kv /= math.Sqrt(3)
			}
			shunts[shunt.Bus] += 1000 * kv * kv * float64(len(shunt.Legs)) / math.Hypot(shunt.ROhm, shunt.XOhm)
		}
	}
	p.capacitorKVA = t.sumBeyond(func(bus int) float64 { return shunts[bus] })
	for _, buses := range t.sumBeyond(func(int) float64 { return 1 }) {
		p.size = append(p.size, int(buses))
	}
	return p
}

// placeRelays puts a relay at the head of each feeder that has none, and more along it if the model has only fuses.
func (p *proposal) placeRelays(options Options) {
	given, guarded, ohm := len(p.Relays), p.protectors(p.Relays), make([]float64, len(p.Buses))
	headsOnly := options.CurrentsOnly || slices.ContainsFunc(p.Relays, func(r grid.Relay) bool { return !isFuse(r) })
	if !headsOnly {
		network := *p.Grid
		network.Relays = nil
		p.weakestA = weakestFaults(&network)
	}
	for i := 0; i < len(p.order); i++ {
		bus := p.order[i]
		if guarded[bus] != grid.None || !p.suits(bus) {
			continue
		}
		if ohm[bus] = ohm[p.parent[bus]] + p.ohm(p.line[bus]); ohm[bus] < busbarOhmPerKV*p.Buses[bus].KV {
			continue
		}
		if p.add(bus); !headsOnly {
			buses := p.order[i : i+p.size[bus]]
			needed := p.extendReach(buses, cmp.Or(options.MaxRelays, zoneSize)-1, cmp.Or(options.MaxDepth, deepest))
			p.cutExposure(buses, cmp.Or(options.MaxRelays, usualRelays)-1-needed, cmp.Or(options.MaxDepth, usualDepth))
		}
		i += p.size[bus] - 1
	}
	if added := len(p.Relays) - given; added > 0 {
		p.Notes = append(p.Notes, fmt.Sprintf("%d relay positions are proposed, each named after its line (supply --relays to give the real ones)", added))
	}
}

// add puts a relay on the line into a bus.
func (p *proposal) add(bus int) {
	p.Relays = append(p.Relays, grid.Relay{Name: p.Lines[p.line[bus]].Name, Line: p.line[bus]})
}

// feederLevel is the voltage with the most line: a medium voltage if there is any.
func feederLevel(g *grid.Grid) float64 {
	km, best := map[float64]float64{}, 0.0
	medium := func(kv float64) bool { return kv > 1 && kv < 52 }
	for _, line := range g.Lines {
		kv := g.Buses[line.From].KV
		km[kv] += line.LengthKm
		if medium(kv) && !medium(best) || medium(kv) == medium(best) && km[kv] > km[best] {
			best = kv
		}
	}
	return best
}

// km is the length of the line into a bus, if it is at a feeder's voltage.
func (p *proposal) km(bus int) float64 {
	if p.line[bus] == grid.None || p.Buses[bus].KV < min(p.levelKV, 1) {
		return 0
	}
	return p.Lines[p.line[bus]].LengthKm
}

// suits reports whether the line into a bus could hold a relay.
func (p *proposal) suits(bus int) bool {
	return p.km(bus) > 0 && p.beyond[p.line[bus]] == bus && p.Buses[bus].KV <= p.levelKV*1.5
}

func (p *proposal) ohm(index int) float64 {
	line := p.Lines[index]
	c := p.Conductors[line.Conductor]
	return math.Hypot(c.ROhmPerKm[0][0], c.XOhmPerKm[0][0]) * line.LengthKm
}

// cutExposure adds up to count relays among a feeder's buses, the best first.
func (p *proposal) cutExposure(buses []int, count, depthLimit int) {
	var exposure float64
	for _, bus := range buses {
		exposure += p.km(bus) * p.kva[buses[0]]
	}
	for range count {
		s := p.survey(buses)
		best, gain := grid.None, leastGain*exposure
		for _, bus := range buses {
			if saved := s.at[bus].km * (p.kva[s.head(bus)] - p.kva[bus]); saved > gain && s.allows(bus, depthLimit) {
				best, gain = bus, saved
			}
		}
		if best == grid.None {
			return
		}
		p.add(best)
	}
}

// survey is a feeder with the devices that it has so far.
type survey struct {
	*proposal
	guard []int
	at    []tally
}

type tally struct {
	// km lies beyond the bus but before the next devices; above and below count devices in series.
	km           float64
	above, below int
	fused        bool
}

func (p *proposal) survey(buses []int) *survey {
	s := &survey{p, p.protectors(p.Relays), make([]tally, len(p.Buses))}
	for _, bus := range buses {
		up, here := s.at[p.parent[bus]], &s.at[bus]
		if *here = (tally{km: p.km(bus), above: up.above, fused: up.fused}); s.head(bus) == bus {
			here.above, here.fused = up.above+1, up.fused || isFuse(p.Relays[s.guard[bus]])
		}
	}
	for _, bus := range slices.Backward(buses[1:]) {
		if up, here := &s.at[p.parent[bus]], s.at[bus]; s.head(bus) == bus {
			up.below = max(up.below, here.below+1)
		} else {
			up.km, up.below = up.km+here.km, max(up.below, here.below)
		}
	}
	return s
}

// head returns the first bus of a bus's section, or grid.None on a busbar.
func (s *survey) head(bus int) int {
	if s.guard[bus] == grid.None {
		return grid.None
	}
	return s.beyond[s.Relays[s.guard[bus]].Line]
}

// backup returns the first bus of the section before the one that starts at a bus.
// A feeder's first relay has none, and stands in for it.
func (s *survey) backup(head int) int {
	if before := s.head(s.parent[head]); before != grid.None {
		return before
	}
	return head
}

// allows reports whether a relay may be added on the line into a bus.
func (s *survey) allows(bus, depthLimit int) bool {
	here := s.at[bus]
	return s.head(bus) != bus && s.suits(bus) && s.Buses[bus].KV == s.Buses[s.head(bus)].KV && !here.fused && here.above+1+here.below <= depthLimit
}
