package bounds

import (
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// Cables, capacitors and reactors carry zero sequence too. Where the source is poorly grounded they decide what a ground fault draws,
// and any share of them may be switched off. With a reactor in the neutral, the least current lies between all and none, at resonance.

// side says where something lies for a relay: below it or aside. What is on its way from the source cannot be lost.
type side int

const (
	onTheWay side = iota
	aside
	beyond
)

// kinds selects what is lost on one side.
type kinds struct{ capacitive, inductive bool }

var everything = kinds{true, true}

// measureTuning marks the busbars whose ground faults depend on what can be switched off, there or behind a bank.
func (t *topology) measureTuning() {
	var probes []int
	for s, section := range t.tree.Sections {
		if section.Relay != grid.None && !slices.ContainsFunc(probes, func(other int) bool { return t.groundedAt(other) == t.groundedAt(s) }) {
			probes = append(probes, s)
		}
	}
	var banks []int
	for i, bank := range t.banks {
		if !bank.feeds && t.tree.Sections[t.tree.OfBus(bank.bus)].Depth > 0 {
			banks = append(banks, i)
		}
	}
	draws := func(lost loss) (amps []complex128) {
		lost.banks = banks
		solver := t.without(&lost).NewSolver()
		solver.Set(t.conditions(false, 0, nil))
		for _, s := range probes {
			amps = append(amps, t.groundFault(solver, t.groundedAt(s)).Silent().Fault[t.livePhase(t.groundedAt(s))])
		}
		return amps
	}
	var whole []complex128
	for _, lost := range [...]loss{t.shed(grid.None, kinds{capacitive: true}, kinds{}), t.shed(grid.None, kinds{inductive: true}, kinds{})} {
		if lost.equal(&loss{}) {
			continue
		}
		if whole == nil {
			whole = draws(loss{})
		}
		for i, amps := range draws(lost) {
			if ratio := amps / whole[i]; max(cmplx.Abs(ratio), 1/cmplx.Abs(ratio)) > guard || math.Abs(cmplx.Phase(ratio)) > math.Acos(1/guard) {
				t.sections[t.root(probes[i])].tuned = true
			}
		}
	}
}

// groundedAt is the bus from which a relay's lines get their ground: the first beyond the last bank, or the source's.
func (t *topology) groundedAt(section int) int {
	bus, _ := t.g.Ends(t.tree.Sections[section].Relay)
	for ; t.wiring.Feed(bus).Parent != grid.None; bus = t.wiring.Feed(bus).Parent {
		if feed := t.wiring.Feed(bus); feed.Transformer != grid.None && (!t.passesResidual(feed) || t.g.Buses[bus].KV != t.g.Buses[feed.Parent].KV) {
			break
		}
	}
	return bus
}

func (t *topology) livePhase(bus int) int {
	return max(0, slices.Index(t.wiring.Feed(bus).Live[:], true))
}

func (t *topology) groundFault(solver *fault.Solver, bus int) *fault.Linear {
	return solver.LinearBus(bus, fault.AG+fault.Type(t.livePhase(bus)), 0)
}

// sideOf says where a bus lies for a section's relay. With no section, everything lies aside.
func (t *topology) sideOf(bus, section int) side {
	switch at := t.tree.OfBus(bus); {
	case section == grid.None:
		return aside
	case t.below(at, section):
		return beyond
	case t.root(at) == t.root(section) && (!t.below(section, at) || t.switchedOff(bus, section)):
		return aside
	}
	return onTheWay
}

// sideBelow is beyond for a bus below a relay only if a further device can cut it off.
func (t *topology) sideBelow(bus, section int) side {
	for own := t.relay(section).Line; t.tree.OfBus(bus) == section; bus = t.wiring.Feed(bus).Parent {
		if line := t.wiring.Feed(bus).Line; line == own {
			return onTheWay
		} else if line != grid.None && isSwitch(t.Part, t.wiring, line) {
			break
		}
	}
	return beyond
}

// farEnd is the bus that a line feeds, or either end if it closes a loop.
func (t *topology) farEnd(line int) int {
	if bus := t.wiring.Beyond(line); bus != grid.None {
		return bus
	}
	return t.g.Lines[line].To
}

// shed loses some kinds of what lies aside, and of what lies below. A switched shunt can be lost wherever it is,
// and a cable wherever it is not the relay's own line, or its way from the source.
func (t *topology) shed(section int, ofAside, ofBelow kinds) (lost loss) {
	of := [...]kinds{aside: ofAside, beyond: ofBelow}
	way := map[int]bool{}
	if section != grid.None {
		for bus := t.wiring.Beyond(t.relay(section).Line); bus != grid.None; bus = t.wiring.Feed(bus).Parent {
			way[t.wiring.Feed(bus).Line] = true
		}
	}
	for _, index := range t.Part.Lines {
		line := &t.g.Lines[index]
		if t.g.Conductors[line.Conductor].BMicroSPerKm == nil || way[index] || t.wiring.Live(index) == [3]bool{} {
			continue
		}
		at := aside
		if section != grid.None && t.below(t.tree.OfBus(t.farEnd(index)), section) {
			at = beyond
		}
		if of[at].capacitive {
			lost.cables = append(lost.cables, index)
		}
	}
	for _, index := range t.Part.Shunts {
		shunt := &t.g.Shunts[index]
		if shunt.Open || !slices.Contains(shunt.Legs[0][:], grid.Ground) || !slices.ContainsFunc(shunt.Legs[0][:], grid.Node.IsPhase) {
			continue
		}
		at := t.sideOf(shunt.Bus, section)
		if shunt.Switched {
			at = max(at, aside)
		} else if at == beyond {
			at = t.sideBelow(shunt.Bus, section)
		}
		if shunt.XOhm < 0 && of[at].capacitive || shunt.XOhm >= 0 && of[at].inductive {
			lost.shunts = append(lost.shunts, index)
		}
	}
	return lost
}

// retunings lists the losses that bound what a relay sees on a tuned busbar: the extremes on each side of it, and steps between them.
//
// Where cables, capacitors or reactors change a busbar's ground faults by over 2%, any share of those beside a relay may be off, and all
// the cables beyond it, with or without a switch. That includes resonance with a neutral reactor, whether or not some set of open
// devices gives it exactly.
//
//reference:planning The states
func (t *topology) retunings(section int) []loss {
	losses, known := t.retuned[section]
	if known || !t.sections[t.root(section)].tuned {
		return losses
	}
	each := [...]kinds{{}, {capacitive: true}, {inductive: true}}
	for _, ofBelow := range each {
		some := t.resonances(section, ofBelow)
		for _, ofAside := range each {
			some = append(some, t.shed(section, ofAside, ofBelow))
		}
		for _, lost := range some {
			if !lost.equal(&loss{}) && !slices.ContainsFunc(losses, func(other loss) bool { return lost.equal(&other) }) {
				losses = append(losses, lost)
			}
		}
	}
	t.retuned[section] = losses
	return losses
}

// resonances has a stand-in take the place of all that lies aside, with none of its damping. It steps the angle of the admittance behind the relay
// through the range that any share of those can give, and brings the whole network to resonance if that is in the range too.
func (t *topology) resonances(section int, ofBelow kinds) (losses []loss) {
	const step = math.Pi / 12 // half of it changes a current near resonance by under 1%
	bus := t.groundedAt(section)
	if t.wiring.Feed(bus).Live != [3]bool{true, true, true} {
		return nil
	}
	bare, leading, lagging := t.shed(section, everything, ofBelow), t.shed(section, kinds{inductive: true}, ofBelow), t.shed(section, kinds{capacitive: true}, ofBelow)
	for i, bank := range t.banks {
		if t.sideOf(bank.bus, section) == aside {
			bare.banks = append(bare.banks, i)
		}
	}
	leading.banks = bare.banks
	behind, whole := t.admittances(section, bus, &bare)
	_, most := t.admittances(section, bus, &leading)
	_, least := t.admittances(section, bus, &lagging)
	added := []float64{-imag(whole)}
	for i := -5.0; i <= 5; i++ {
		added = append(added, real(behind)*math.Tan(i*step)-imag(behind))
	}
	for _, siemens := range added {
		if imag(least-whole) < siemens && siemens < imag(most-whole) && siemens != 0 {
			bare.standIn = grid.Grounding{Bus: bus, X0Ohm: -1 / siemens}
			losses = append(losses, bare)
		}
	}
	return losses
}

// admittances gives those in zero sequence of what lies behind a relay and of the whole network, as seen from the bus that grounds it.
func (t *topology) admittances(section, bus int, lost *loss) (behind, whole complex128) {
	solver := t.without(lost).NewSolver()
	solver.Set(t.conditions(true, 0, nil))
	flow := solver.LinearFlow()
	volts, amps := phases(flow.Silent().Voltage(bus)).residual(), t.onward(section, flow).residual()
	during := t.groundFault(solver, bus)
	volts = phases(during.Silent().Voltage(bus)).residual() - volts
	whole = -phases(during.Silent().Fault).residual() / volts
	return whole - (t.onward(section, during).residual()-amps)/volts, whole
}
