package importer

import (
	"fmt"
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

const (
	// A fault is one that overcurrent relays must clear if, at the busbar, it draws this many times the peak load.
	faultOverLoad = 6
	// A relay's pickup comes to about this many times the current of its load and capacitors, with its margins.
	// Grading raises it further on a feeder that needs many relays.
	pickupOverLoad, gradedOverLoad = 2.5, 4
	// Trying a place walks all that lies beyond it. Past mostSteps in all, only some places are tried.
	mostSteps = 2_000_000
)

// loadA is the peak current into a bus and all beyond it.
func (p *proposal) loadA(bus int) float64 { return p.kva[bus] / (math.Sqrt(3) * p.Buses[bus].KV) }

// Faults must be cleared up to 2 ohms between phases and 20 to ground, or else up to the resistance that draws six times the
// heaviest feeder's peak load, if that is less. The ground limit stays at 20 ohms if no load is grounded, and is at most 2 ohms in a
// low-voltage network.
//
//reference:import Fault resistance and damage
func (p *proposal) limitReach(options Options) {
	ohm := math.Inf(1)
	for _, bus := range p.order {
		if p.suits(bus) && p.Buses[bus].KV >= min(p.levelKV, grid.LowVoltageKV) {
			ohm = min(ohm, math.Floor(1000*p.Buses[bus].KV/math.Sqrt(3)/(faultOverLoad*p.loadA(bus))*100)/100)
		}
	}
	p.setReach("phase", &p.Limits.PhaseFaultOhm, options.PhaseFaultOhm, ohm, options.restraint)
	if p.levelKV <= grid.LowVoltageKV { // 20 ohms would draw 11 A
		ohm = min(ohm, grid.DefaultLimits().PhaseFaultOhm)
	} else if !hasGroundedLoad(p.Grid) {
		ohm = math.Inf(1)
	}
	p.setReach("ground", &p.Limits.GroundFaultOhm, options.GroundFaultOhm, ohm, options.restraint)
}

func (p *proposal) setReach(kind string, limit, given *float64, mostOhm float64, r restraint) {
	if given != nil {
		*limit = *given
	} else if r.ohm > 0 && r.ohm < min(mostOhm, *limit) {
		*limit = r.ohm // which fitForFire reports
	} else if mostOhm < *limit {
		*limit = mostOhm
		p.Notes = append(p.Notes, fmt.Sprintf("%s faults must be cleared up to %g ohm, which draws at least %d times the heaviest feeder's load (supply --%[1]s-fault-ohm)",
			kind, mostOhm, faultOverLoad))
	}
}

// hasGroundedLoad reports whether ground elements, like phase elements, must be set above load.
func hasGroundedLoad(g *grid.Grid) bool {
	return slices.ContainsFunc(g.Loads, func(l grid.Load) bool { return slices.Contains(l.Legs[0][:], grid.Ground) })
}

// weakestFaults returns, for each bus, the least current of the phase or the ground faults that must be cleared.
func (p *proposal) weakestFaults(ground bool) []float64 {
	g := *p.Grid
	g.Relays = nil
	kinds, ohm := []fault.Type{fault.AB, fault.BC, fault.CA}, g.Limits.PhaseFaultOhm
	if ground {
		kinds, ohm = []fault.Type{fault.AG, fault.BG, fault.CG}, g.Limits.GroundFaultOhm
	}
	least := slices.Repeat([]float64{math.Inf(1)}, len(g.Buses))
	for _, part := range g.Parts() {
		solver := fault.NewNetwork(part).NewSolver()
		solver.Set(fault.State{SourcePU: g.Limits.MinSourcePU, Outage: true})
		for phase, kind := range kinds {
			for i, currents := range solver.Sweep(kind, ohm) {
				if bus, amps := part.Buses[i], cmplx.Abs(currents[phase]); amps > 0 {
					least[bus] = min(least[bus], amps)
				}
			}
		}
	}
	return least
}

// extendReach adds up to count relays among a feeder's buses until each fault is seen by its relay and that
// relay's backup, or no relay would help.
func (p *proposal) extendReach(buses []int, count, depthLimit int) (added int) {
	first := len(p.Relays)
	for _, p.pickupRatio = range []float64{pickupOverLoad, gradedOverLoad} {
		p.Relays = p.Relays[:first]
		if p.fillForReach(buses, count, depthLimit); len(p.Relays)-first < usualRelays {
			break
		}
	}
	return len(p.Relays) - first
}

// fillForReach adds the best relay each time. Early choices use up the depth, so each is then made again in turn.
func (p *proposal) fillForReach(buses []int, count, depthLimit int) {
	const passes = 4
	first := len(p.Relays)
	for range passes {
		for len(p.Relays) < first+count && p.addForReach(buses, depthLimit) {
		}
		for range len(p.Relays) - first {
			p.Relays = slices.Delete(p.Relays, first, first+1)
			p.addForReach(buses, depthLimit)
		}
	}
}

// addForReach adds the relay that helps most, and reports whether any does.
func (p *proposal) addForReach(buses []int, depthLimit int) bool {
	s := p.survey(buses)
	best, gain, steps := 0, 0.0, 0
	for _, bus := range buses {
		steps += p.size[bus]
	}
	for i := 1; i < len(buses); i += 1 + steps/mostSteps {
		if s.allows(buses[i], depthLimit) {
			if seen := s.newlySeen(buses[i : i+p.size[buses[i]]]); seen > gain {
				best, gain = buses[i], seen
			}
		}
	}
	if gain > 0 {
		p.add(best)
	}
	return gain > 0
}

// newlySeen is how much a relay before the first of a subtree's buses would cut the shortfall of their fault currents.
func (s *survey) newlySeen(buses []int) (gain float64) {
	here, above := buses[0], s.head(buses[0])
	for i := 0; i < len(buses); i++ {
		bus := buses[i]
		switch head := s.head(bus); {
		case head == above: // the new relay takes over as primary, and the old one becomes the backup
			gain += s.shortfall(bus, s.backup(above)) - s.shortfall(bus, here)
		case s.backup(head) == above:
			gain += s.shortfall(bus, above) - s.shortfall(bus, here)
		default:
			i += s.size[bus] - 1
		}
	}
	return gain
}

// shortfall weighs the line into a bus by how far its weakest fault is from the pickup of the relay before another bus.
func (s *survey) shortfall(bus, relayAt int) float64 {
	if s.Buses[bus].KV != s.Buses[relayAt].KV { // a transformer has its own protection
		return 0
	}
	standingA := (s.kva[relayAt] + s.capacitorKVA[relayAt]) / (math.Sqrt(3) * s.Buses[relayAt].KV)
	short := max(0, 1-s.weakestA[bus]/(s.pickupRatio*standingA))
	return s.km(bus) * short * short // squared, since the worst place decides whether there is a plan
}
