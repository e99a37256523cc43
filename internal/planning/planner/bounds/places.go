package bounds

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// place is where a fault lies: on a line or, if bus is set, on the bus at that end of it.
type place struct {
	fault.Fault
	bus int
}

func (p place) solve(solver *fault.Solver) *fault.Linear {
	if p.bus != grid.None {
		return solver.LinearBus(p.bus, p.Type, p.Ohm)
	}
	return solver.Linear(p.Fault)
}

// beside returns the place next to a section's relay, on the side away from the source or towards it.
func (t *topology) beside(section int, beyond bool) place {
	relay := t.relay(section)
	p := place{fault.Fault{Line: relay.Line}, grid.None}
	if relay.AtTo {
		p.At = 1
	}
	if beyond == t.tree.Sections[section].Reversed {
		p.bus, _ = t.g.Ends(t.tree.Sections[section].Relay)
	}
	return p
}

// typesAt lists the types of fault to solve at a place.
func (t *topology) typesAt(p place) []fault.Type {
	if p.bus != grid.None {
		return t.typesWith(t.wiring.Feed(p.bus).Live)
	}
	return t.typesWith(t.wiring.Live(p.Line))
}

func (b *builder) typesWith(live [3]bool) []fault.Type {
	types, known := b.types[live]
	if !known {
		if types = study.TypesWith(live); b.balanced && len(types) > 0 {
			types = []fault.Type{fault.ABC, fault.AB, fault.ABG, fault.AG}
		}
		b.types[live] = types
	}
	return types
}

// impedance is about the impedance behind a place.
func (t *topology) impedance(p place) float64 {
	bus := p.bus
	if bus == grid.None {
		bus = t.g.Lines[p.Line].From
	}
	p.Type, p.Ohm = fault.AllPhase, 0
	return t.g.Buses[bus].KV * 1e3 / math.Sqrt(3) / max(1, phases(p.solve(t.strong).Silent().Fault).largest())
}

// ownLines are those that a relay must protect: all that are live, but for service transformers' secondaries.
func (t *topology) ownLines(section int) []int {
	return slices.DeleteFunc(slices.Clone(t.tree.Sections[section].Lines), func(index int) bool {
		line := &t.g.Lines[index]
		return t.secondary[line.From] || line.Unprotected != "" || t.wiring.Live(index) == [3]bool{}
	})
}

// hasNeighbours says whether any line is not ahead of a section's relay.
func (t *topology) hasNeighbours(section int) bool {
	here := &t.tree.Sections[section]
	return here.Depth > 1 || len(t.tree.Sections[here.Parent].Children) > 1 || len(t.ownLines(here.Parent)) > 0
}

// placesBehind lists where a fault that is not ahead of a relay disturbs it most. The residual voltage
// is mostly greatest just behind it or at the busbar. A machine also answers to the negative sequence, which
// each place on the way divides differently, and a bank turns one pattern into another.
func (t *topology) placesBehind(section int) []place {
	fed := t.feedsBack(section)
	places := []place{t.beside(section, false)}
	for at := t.tree.Sections[section].Parent; t.tree.Sections[at].Relay != grid.None; at = t.tree.Sections[at].Parent {
		if fed || t.tree.Sections[at].Depth == 1 || t.kv(at) != t.kv(section) {
			places = append(places, t.beside(at, false))
		}
	}
	for i := 0; i < len(t.wiring.Order) && fed; i++ {
		bus := t.wiring.Order[i]
		if t.wiring.Feed(bus).Transformer != grid.None && !t.secondary[bus] && !t.below(t.tree.OfBus(bus), section) {
			places = append(places, place{bus: bus})
		}
	}
	if fed {
		places = append(places, t.atReactors(section)...)
	}
	// Just beyond a series capacitor, a fault can pull the busbar further than one on the busbar does.
	places = append(places, endsOf(slices.DeleteFunc(slices.Clone(t.sections[t.root(section)].compensated), func(line int) bool {
		return slices.Contains(t.sections[section].compensated, line)
	}))...)
	near, _ := t.g.Ends(t.tree.Sections[section].Relay)
	for bus := near; !fed && t.tree.OfBus(bus) != t.root(section); bus = t.wiring.Feed(bus).Parent {
		if t.wiring.Feed(bus).Transformer != grid.None {
			places = append(places, place{bus: bus})
		}
	}
	return places
}

// atReactors are the ends of the series reactors that are not below a relay. A fault there turns the voltages as no resistance does.
func (t *topology) atReactors(section int) (places []place) {
	const leastRatio, leastOhm = 8, 0.05
	for _, index := range t.Part.Lines {
		line := &t.g.Lines[index]
		wire, at := &t.g.Conductors[line.Conductor], t.tree.OfLine(index)
		if x := wire.XOhmPerKm[0][0]; x > leastRatio*wire.ROhmPerKm[0][0] && x*line.LengthKm > leastOhm &&
			at != grid.None && t.root(at) == t.root(section) && !t.below(at, section) && !t.secondary[line.From] {
			places = append(places, endsOf([]int{index})...)
		}
	}
	return places
}

// residualPeaks gives the bus on a relay's way from the source, if there is one, at which a ground fault
// leaves more residual voltage than at either end: before a reactor or a cable, say.
func (t *topology) residualPeaks(section int) (places []place) {
	near, _ := t.g.Ends(t.tree.Sections[section].Relay)
	if t.lacksPhases(section) {
		return nil // its residual is a phase's current
	}
	most := guard * max(t.residualPU(near), t.residualPU(busbar(t.g, t.tree, section)))
	for bus := near; t.tree.OfBus(bus) != t.root(section); bus = t.wiring.Feed(bus).Parent {
		if pu := t.residualPU(bus); pu > most {
			most, places = pu, []place{{bus: bus}}
		}
	}
	return places
}

// residualPU is the residual voltage at a bus during a bolted fault there, from one phase to ground.
func (t *topology) residualPU(bus int) float64 {
	pu, known := t.residuals[bus]
	if !known {
		during := place{fault.Fault{Type: fault.AG}, bus}.solve(t.strong).Silent()
		pu = protection.Magnitude(phases(during.Voltage(bus)).residual()) * math.Sqrt(3) / (1e3 * t.g.Buses[bus].KV)
		t.residuals[bus] = pu
	}
	return pu
}

// feedsBack says whether a running machine or a grounding bank lies below a relay.
func (t *topology) feedsBack(section int) bool {
	return slices.ContainsFunc(t.running, func(i int) bool { return t.hasSite(section, i) }) || t.bankBelow(section)
}

// servicesBehind lists the secondaries whose faults most disturb a relay that feeds back: the few
// of each size of bank with the most power, times the impedance that they share with it.
func (t *topology) servicesBehind(section int) (places []place) {
	const few = 4
	if len(t.services) == 0 || !t.feedsBack(section) {
		return nil
	}
	type scored struct {
		bus   int
		score float64
	}
	var byLegs [4][]scored
	p := t.beside(section, false)
	p.Type = fault.AllPhase
	before, during := t.weakLoaded.LinearFlow().Silent(), p.solve(t.weak).Silent()
	for _, service := range t.services {
		if bank := &t.g.Transformers[service.Transformer]; !t.below(t.tree.OfBus(service.Bus), section) {
			low := &bank.Windings[slices.IndexFunc(bank.Windings, func(w grid.Winding) bool { return w.Bus != service.Bus })]
			shared, legs := phases(before.Voltage(service.Bus)).minus(during.Voltage(service.Bus)).largest()/t.g.Buses[service.Bus].KV, min(len(low.Legs), 3)
			byLegs[legs] = append(byLegs[legs], scored{low.Bus, shared * bank.KVA / math.Hypot(bank.XPercent[0], 2*low.RPercent)})
		}
	}
	for _, all := range byLegs {
		slices.SortStableFunc(all, func(a, b scored) int { return cmp.Compare(b.score, a.score) })
		for _, one := range all[:min(few, len(all))] {
			places = append(places, place{bus: one.bus})
		}
	}
	return places
}

// below says whether a section is another, or lies beyond it.
func (t *topology) below(section, other int) bool {
	for section != grid.None && section != other {
		section = t.tree.Sections[section].Parent
	}
	return section == other
}
