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
	// DefaultDepth relays in series take about 1.3 s of grading, which leaves room under a 2 s limit.
	DefaultDepth = 4
	deepest      = 6
	// DefaultRelays is the most that are proposed for one feeder.
	DefaultRelays = 20
	zoneSize      = 60

	// A jumper is part of the busbar, and holds no feeder's head.
	jumperKm, jumperOhm = 0.005, 0.002
	// leastGain is the share of a feeder's exposure that one more relay must remove.
	leastGain = 0.005
)

// proposal places relays where they most cut exposure: the sum, over sections, of the length
// on which a fault trips the section's relay times the load that this interrupts.
type proposal struct {
	*draft.Draft
	*tree
	levelKV float64
	// kva is the load beyond each bus, and depthLimit the most relays in series.
	kva        []float64
	depthLimit int
}

// proposeRelays puts a relay at the head of each feeder that has none, and more along it if it has only fuses.
func proposeRelays(d *draft.Draft, t *tree, options Options) {
	p := &proposal{Draft: d, tree: t, levelKV: feederLevel(d.Grid), depthLimit: cmp.Or(options.MaxDepth, DefaultDepth)}
	p.weigh()
	given := len(d.Relays)
	hasRelays := slices.ContainsFunc(d.Relays, func(r grid.Relay) bool { return !isFuse(r) })
	guarded := p.protectors(d.Relays)
	// Buses come depth first, so a feeder is a run of them that starts beyond its head.
	size := t.sumBeyond(func(int) float64 { return 1 })
	for i := 0; i < len(t.order); i++ {
		if bus := t.order[i]; guarded[bus] == grid.None && p.suits(bus) && !p.isJumper(t.line[bus]) {
			d.Relays = append(d.Relays, grid.Relay{Name: d.Lines[t.line[bus]].Name, Line: t.line[bus]})
			if !hasRelays {
				p.divide(t.order[i:i+int(size[bus])], cmp.Or(options.MaxRelays, DefaultRelays)-1)
			}
			i += int(size[bus]) - 1
		}
	}
	if added := len(d.Relays) - given; added > 0 {
		d.Notes = append(d.Notes, fmt.Sprintf("%d relay positions are proposed, each named after its line (supply --relays to give the real ones)", added))
	}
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

// weigh finds the load beyond each bus. A little weight on length serves a model with no loads.
func (p *proposal) weigh() {
	p.kva = p.sumBeyond(func(bus int) float64 { return p.km(bus) / 1000 })
	for bus, kva := range through(p.Grid, p.tree) {
		p.kva[bus] += kva
	}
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

func (p *proposal) isJumper(index int) bool {
	line := p.Lines[index]
	c := p.Conductors[line.Conductor]
	return line.LengthKm < jumperKm || math.Hypot(c.ROhmPerKm[0][0], c.XOhmPerKm[0][0])*line.LengthKm < jumperOhm
}

// divide adds up to count relays among a feeder's buses, the best first.
func (p *proposal) divide(buses []int, count int) {
	var first float64
	for i := range count {
		best, gain, exposure := p.bestPlace(buses)
		if i == 0 {
			first = exposure
		}
		if gain <= leastGain*first {
			return
		}
		p.Relays = append(p.Relays, grid.Relay{Name: p.Lines[p.line[best]].Name, Line: p.line[best]})
	}
}

// bestPlace returns the bus before which one more relay gains most, that gain, and the feeder's exposure now.
func (p *proposal) bestPlace(buses []int) (best int, gain, exposure float64) {
	type tally struct {
		// km lies beyond the bus but before the next devices; above and below count relays in series.
		km           float64
		above, below int
		fused        bool
	}
	guard, at := p.protectors(p.Relays), make(map[int]*tally, len(buses))
	holds := func(bus int) bool { return p.beyond[p.Relays[guard[bus]].Line] == bus }
	for i, bus := range buses {
		at[bus] = &tally{km: p.km(bus)}
		if i > 0 {
			at[bus].above, at[bus].fused = at[p.parent[bus]].above, at[p.parent[bus]].fused
		}
		if holds(bus) {
			at[bus].above, at[bus].fused = at[bus].above+1, at[bus].fused || isFuse(p.Relays[guard[bus]])
		}
	}
	for _, bus := range slices.Backward(buses[1:]) {
		here, up := at[bus], at[p.parent[bus]]
		interrupted := p.kva[p.beyond[p.Relays[guard[bus]].Line]]
		exposure += p.km(bus) * interrupted
		if holds(bus) {
			up.below = max(up.below, here.below+1)
			continue
		}
		up.km, up.below = up.km+here.km, max(up.below, here.below)
		if saved := here.km * (interrupted - p.kva[bus]); saved > gain && p.suits(bus) && !here.fused && here.above+1+here.below <= p.depthLimit {
			best, gain = bus, saved
		}
	}
	return best, gain, exposure
}
