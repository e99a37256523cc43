package truegrid

import (
	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// place turns a fault's draws into a point, evenly along the protected lines (those behind
// the relay that it was aimed at, if any), a type and a resistance up to the plan's reach.
func (g *Grid) place(w *waitingFault) *burningFault {
	var spots []burningFault
	var lengths []float64
	model := g.part.Grid
	g.setState()
	live := g.reached(g.roots())
	dead := func(bus int) bool { return !live[grid.Local(g.part.Buses, bus)] }
	for i := range g.tree.Sections {
		section := &g.tree.Sections[i]
		zone, near := g.supply(i)
		if near == grid.None || w.below != nil && !g.behind(i, w.below) {
			continue
		}
		for _, index := range section.Lines {
			// Lines behind a service transformer have fuses of their own.
			if line := &model.Lines[index]; line.LengthKm > 0 && !dead(line.From) && !dead(line.To) && model.Buses[line.From].KV == model.Buses[near].KV && len(fault.TypesOn(line)) > 0 {
				spots, lengths = append(spots, burningFault{Fault: fault.Fault{Line: index}, section: i, zone: zone}), append(lengths, line.LengthKm)
			}
		}
	}
	if len(spots) == 0 {
		return nil
	}
	spot, along := pick(lengths, w.Place)
	f := &spots[spot]
	types := fault.TypesOn(&model.Lines[f.Line])
	shares := make([]float64, len(types))
	for i, t := range types {
		shares[i] = t.Likelihood()
	}
	chosen, _ := pick(shares, w.Type)
	f.At, f.Type, f.Ohm = along, types[chosen], w.Resistance*model.Limits.PhaseFaultOhm
	if f.Type.Grounded() {
		f.Ohm = w.Resistance * model.Limits.GroundFaultOhm
	}
	return f
}

// supply gives the zone and the bus of the relay or the island's battery that protects a section. With neither, the bus is grid.None.
func (g *Grid) supply(section int) (zone, bus int) {
	if relay := g.tree.Sections[section].Relay; relay != grid.None {
		bus, _ = g.part.Grid.Ends(relay)
		return g.relay(relay).id.Zone(), bus
	}
	for _, index := range g.state.Islands {
		if island := &g.part.Grid.Islands[index]; g.tree.OfBus(island.Bus) == section {
			return g.zoneOf(island.Feeder), island.Bus
		}
	}
	return 0, grid.None
}

func (g *Grid) behind(section int, r *relay) bool {
	for ; section != grid.None; section = g.tree.Sections[section].Parent {
		if g.tree.Sections[section].Relay == r.index {
			return true
		}
	}
	return false
}

// pick lays positive weights end to end, and returns which one a draw from 0 to 1 falls
// in, and how far along it.
func pick(weights []float64, draw float64) (index int, along float64) {
	var total float64
	for _, w := range weights {
		total += w
	}
	left := draw * total
	for ; index < len(weights)-1 && left >= weights[index]; index++ {
		left -= weights[index]
	}
	return index, min(1, left/weights[index])
}
