package grid

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// LowVoltageKV is the highest voltage at which customers are supplied through a service transformer.
const LowVoltageKV = 1

// Service is a service transformer, with the secondary that is left to its link.
type Service struct {
	Transformer int
	// Bus is the one on its primary side.
	Bus int
	// Buses and Lines lie behind it, in rising order.
	Buses, Lines []int
	// Link is the band of its primary fuse: the one stated, or else the usual one.
	Link protection.Element
}

// Primary is the winding with the highest bus voltage.
func (g *Grid) Primary(t *Transformer) *Winding {
	primary := &t.Windings[0]
	for i := range t.Windings {
		if g.Buses[t.Windings[i].Bus].KV > g.Buses[primary.Bus].KV {
			primary = &t.Windings[i]
		}
	}
	return primary
}

// IsRegulator says whether a transformer only moves the voltage a little. Its windings are alike, and it has next to no reactance,
// being an autotransformer with a small core.
func (g *Grid) IsRegulator(t *Transformer) bool {
	const mostXPercent = 2
	first := &t.Windings[0]
	return t.XPercent[0] <= mostXPercent && !slices.ContainsFunc(t.Windings, func(w Winding) bool {
		return g.Buses[w.Bus].KV != g.Buses[first.Bus].KV || w.Legs[0].BetweenPhases() != first.Legs[0].BetweenPhases()
	})
}

// RatedA is the current in each of a transformer's primary leads at its rating.
func (g *Grid) RatedA(t *Transformer) float64 {
	w := g.Primary(t)
	amps := t.KVA / float64(len(w.Legs)) / w.CoilKV
	if len(w.Legs) > 1 && w.Legs[0].BetweenPhases() {
		amps *= math.Sqrt(3)
	}
	return amps
}

// LinkOf is a transformer's link or, if it states none, the K link for twice its rated current.
func (g *Grid) LinkOf(t *Transformer) protection.Link {
	if t.Link != "" {
		return t.Link
	}
	return protection.LinkFor(2 * g.RatedA(t))
}

// Services lists the part's service transformers. One that does not say is such if it steps down
// to low voltage, and no relay, source, tie or higher voltage lies behind it.
func (p *Part) Services() []Service {
	g := p.Grid
	candidate := func(t *Transformer) bool {
		if t.Service != nil {
			return *t.Service
		}
		primary := g.Primary(t)
		return g.Buses[primary.Bus].KV > LowVoltageKV && !slices.ContainsFunc(t.Windings, func(w Winding) bool {
			return w.Bus != primary.Bus && g.Buses[w.Bus].KV > LowVoltageKV
		})
	}
	pieces := newSets(len(p.Buses))
	piece := func(bus int) int { return pieces.first(Local(p.Buses, bus)) }
	for _, line := range p.Lines {
		pieces.join(piece(g.Lines[line].From), piece(g.Lines[line].To))
	}
	var services []Service
	var behind []int // a bus on the secondary of each
	for _, index := range p.Transformers {
		t := &g.Transformers[index]
		first, primary, service := None, g.Primary(t).Bus, candidate(t)
		for _, w := range t.Windings {
			if service && w.Bus == primary {
				continue
			}
			if first == None {
				first = w.Bus
			}
			pieces.join(piece(first), piece(w.Bus))
		}
		if service && first != None {
			link, _ := g.LinkOf(t).Element() // Validate has read it
			services, behind = append(services, Service{Transformer: index, Bus: primary, Link: link}), append(behind, first)
		}
	}

	network := make([]bool, len(p.Buses))
	for _, source := range p.Sources {
		network[piece(g.Sources[source].Bus)] = true
	}
	for _, relay := range p.Relays {
		network[piece(g.Lines[g.Relays[relay].Line].From)] = true
	}
	declared := make([]bool, len(p.Buses))
	for i, s := range services {
		declared[piece(behind[i])] = declared[piece(behind[i])] || g.Transformers[s.Transformer].Service != nil
	}
	buses, lines := make([][]int, len(p.Buses)), make([][]int, len(p.Buses))
	for _, bus := range p.Buses {
		add(&buses[piece(bus)], bus)
		network[piece(bus)] = network[piece(bus)] || g.Buses[bus].KV > LowVoltageKV && !declared[piece(bus)]
	}
	for _, line := range p.Lines {
		at := piece(g.Lines[line].From)
		add(&lines[at], line)
		network[at] = network[at] || g.Lines[line].Open
	}
	kept := services[:0]
	for i, s := range services {
		if at := piece(behind[i]); !network[at] {
			s.Buses, s.Lines = buses[at], lines[at]
			kept = append(kept, s)
		}
	}
	return kept
}
