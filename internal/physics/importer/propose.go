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
	// secondary marks the buses behind service transformers, whose lines are left to their fuses.
	secondary []bool
	// headsOnly is set if no relays were placed along the feeders.
	headsOnly bool
}

func newProposal(d *draft.Draft, t *tree) *proposal {
	p := &proposal{Draft: d, tree: t, levelKV: feederLevel(d.Grid), secondary: make([]bool, len(d.Buses))}
	if p.levelKV > grid.LowVoltageKV { // or the low-voltage network is what is studied
		for _, part := range d.Parts() {
			for _, service := range part.Services() {
				for _, bus := range service.Buses {
					p.secondary[bus] = true
				}
			}
		}
	}
	for _, line := range d.Lines {
		for _, bus := range []int{line.From, line.To} {
			endsProtectedLine := t.line[bus] != grid.None && d.Lines[t.line[bus]].Unprotected == ""
			if line.Unprotected != "" && !endsProtectedLine {
				p.secondary[bus] = true
			}
		}
	}
	// A little weight on length serves a model with no loads.
	p.kva = t.sumBeyond(func(bus int) float64 { return p.km(bus) / 1000 })
	for bus, kva := range through(d.Grid, t) {
		p.kva[bus] += kva
	}
	shunts := make([]float64, len(d.Buses))
	for _, shunt := range d.Shunts {
		if kv := d.Buses[shunt.Bus].KV; shunt.XOhm < 0 {
			if !shunt.Legs[0].BetweenPhases() {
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

// propose adds the relays that the model lacks and, with a planner, alters them until it succeeds.
// It returns the tree of the grid as it leaves it.
func (p *proposal) propose(options Options) *tree {
	given := slices.Clone(p.Relays)
	if options.RelayList == "" {
		p.placeRelays(options)
	}
	if options.Planner != nil && len(p.Relays) > 0 {
		p = fitWithWires(p, given, options)
	}
	if added := len(p.Relays) - len(given); added > 0 {
		p.Notes = append(p.Notes, fmt.Sprintf("%d relay positions are proposed, each named after its line (supply --relays to give the real ones)", added))
	}
	return p.tree
}

// placeRelays puts a relay on the first line from each source, and from each transformer to another voltage.
// If the model has only fuses, it adds more along the feeders that start there.
func (p *proposal) placeRelays(options Options) {
	p.headsOnly = options.CurrentsOnly || slices.ContainsFunc(p.Relays, func(r grid.Relay) bool { return !isFuse(r) && !p.isTransformers(r) })
	feeders := p.addHeads()
	if len(p.Relays) == 0 && !options.CurrentsOnly {
		p.addFirstLines()
	}
	if !p.headsOnly {
		p.placeAlong(feeders, options)
	}
}

// If the model has no relays or reclosers, some are proposed where a relay or its backup would not see the weakest fault, up to 6 in
// series and 60 on a feeder. Others go where they most cut line length times load interrupted, up to 4 in series and 20 on a feeder.
// `--max-depth` and `--max-relays` replace those bounds.
//
//reference:import Proposed relays
func (p *proposal) placeAlong(feeders [][]int, options Options) {
	p.weakestA = p.weakestFaults(hasGroundedLoad(p.Grid))
	p.Applies(draft.MaxDepth, p.Name)
	p.Applies(draft.MaxRelays, p.Name)
	for _, buses := range feeders {
		needed := p.extendReach(buses, cmp.Or(options.MaxRelays, options.restraint.relays, zoneSize)-1, cmp.Or(options.MaxDepth, deepest))
		p.cutExposure(buses, cmp.Or(options.MaxRelays, options.restraint.relays, usualRelays)-1-needed, cmp.Or(options.MaxDepth, usualDepth))
	}
}

// isTransformers reports whether a relay sits on a switch that feeds no line.
func (p *proposal) isTransformers(r grid.Relay) bool {
	far := p.beyond[r.Line]
	at := slices.Index(p.order, far)
	return p.Lines[r.Line].LengthKm <= draft.JumperKm && p.size[far] > 1 &&
		!slices.ContainsFunc(p.order[at+1:at+p.size[far]], func(bus int) bool { return p.km(bus) > 0 })
}

// addHeads adds a relay wherever a line has none at its own voltage, and returns the buses beyond the
// first on each path that is at a feeder's voltage.
//
// Without `--relays`, the first line from each source gets a relay, and so does the first behind each transformer to another
// voltage. A service transformer's secondary gets none, unless the model has no line above 1 kV. Jumpers at the source count as
// busbar, unless there is nothing else.
//
//reference:import Proposed relays
func (p *proposal) addHeads() (feeders [][]int) {
	guard, ohm := p.protectors(p.Relays), make([]float64, len(p.Buses))
	guardedKV, inFeeder := make([]float64, len(p.Buses)), make([]bool, len(p.Buses))
	for i, bus := range p.order {
		parent, line, kv := p.parent[bus], p.line[bus], p.Buses[bus].KV
		if parent == grid.None {
			continue
		}
		guardedKV[bus], inFeeder[bus] = guardedKV[parent], inFeeder[parent]
		switch {
		case line == grid.None:
		case guard[bus] != grid.None && p.Relays[guard[bus]].Line == line:
			guardedKV[bus] = kv
		case guardedKV[bus] == kv || p.secondary[bus] || p.beyond[line] != bus:
		case p.suits(bus) && ohm[parent]+p.ohm(line) < busbarOhmPerKV*kv:
			ohm[bus] = ohm[parent] + p.ohm(line)
		case p.suits(bus) || p.Lines[line].LengthKm > 2*draft.JumperKm && p.ohm(line) >= busbarOhmPerKV*kv:
			if p.add(bus); !inFeeder[bus] && p.suits(bus) {
				feeders, inFeeder[bus] = append(feeders, p.order[i:i+p.size[bus]]), true
			}
			guardedKV[bus] = kv
		}
	}
	return feeders
}

// addFirstLines is for a model whose lines are all short enough to pass for a busbar.
func (p *proposal) addFirstLines() {
	for i := 0; i < len(p.order); i++ {
		if bus := p.order[i]; p.line[bus] != grid.None && p.beyond[p.line[bus]] == bus && !p.secondary[bus] {
			p.add(bus)
			i += p.size[bus] - 1
		}
	}
}

// add puts a relay on the line into a bus.
func (p *proposal) add(bus int) { p.Relays = append(p.Relays, p.relayBefore(bus)) }

func (p *proposal) relayBefore(bus int) grid.Relay {
	return grid.Relay{Name: p.Lines[p.line[bus]].Name, Line: p.line[bus]}
}

// feederLevel is the voltage with the most line: a medium voltage if there is any.
func feederLevel(g *grid.Grid) float64 {
	km, best := map[float64]float64{}, 0.0
	medium := func(kv float64) bool { return kv > 1 && kv < highVoltageKV }
	for _, line := range g.Lines {
		kv := g.Buses[line.From].KV
		if km[kv] += line.LengthKm; km[kv] <= draft.JumperKm && best != 0 {
			continue
		}
		if km[best] <= draft.JumperKm && km[kv] > km[best] || medium(kv) && !medium(best) || medium(kv) == medium(best) && km[kv] > km[best] {
			best = kv
		}
	}
	return best
}

// km is the length of the line into a bus, if it is at a feeder's voltage.
func (p *proposal) km(bus int) float64 {
	if p.line[bus] == grid.None || p.secondary[bus] {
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
