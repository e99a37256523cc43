package bounds

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// steps bounds how far each of a backup's currents moves when any of the sites trip, in any fault beyond its primary. No machine may be running.
//
// A site acts on a fault through the impedance that their ways from the source share. Its strength is its own current over that
// of a bolted fault there, from the weakest source. It feeds the fault by at most that share, and below the backup it blinds that by as much.
func (t *topology) steps(primary, backup int) (steps [2]grading.Step) {
	kv, root := t.kv(backup), &t.sections[t.root(backup)]
	if len(root.inverters)+len(root.machines) == 0 {
		return steps
	}
	junction := t.junctions(primary)
	for _, i := range slices.Concat(root.inverters, root.machines) {
		site, below := t.site(i), t.hasSite(backup, i)
		bus := junction(site.Bus)
		boltedA, amps := t.boltedA(bus, kv), limitA(site, kv)
		// Export raises the voltage and offsets what is drawn through the backup, but for the angle by which it may turn.
		against := 1.0
		if t.follows(i) {
			against = math.Sin(followerSpread)
		}
		injected := grading.Step{Up: grading.Swing{Share: against * amps / boltedA}, Down: grading.Swing{Share: amps / boltedA}}
		for _, kind := range study.Kinds() {
			step := injected
			if below && (kind == study.Phase || site.Leg != nil) {
				step.Up.Amps, step.Down.Amps = amps, against*amps
			}
			if below && kind == study.Ground { // a residual is of any direction
				step.Down.Amps = step.Up.Amps
			}
			if steps[kind] = then(steps[kind], step); site.Rotating() {
				steps[kind] = then(steps[kind], t.machineStep(i, bus, kv, kind, below))
			}
		}
	}
	return steps
}

// machineStep is what the loss of a machine's impedances does. It joins the fault's way at a bus.
func (t *topology) machineStep(i, bus int, backupKV float64, kind study.Kind, below bool) (step grading.Step) {
	site, kv := t.site(i), t.g.Buses[bus].KV
	baseOhm := 1e3 * kv * kv / site.KVA
	if site.Leg != nil {
		baseOhm /= 3
	}
	ownOhm := baseOhm * math.Hypot(site.RPU, site.XPU)
	positive, zero := 1e3*kv/math.Sqrt(3)/t.boltedA(bus, kv)/ownOhm, 0.0
	if t.grounds(i) {
		zero = t.zeroOhm(bus) / (baseOhm * cmp.Or(site.X0PU, site.XPU))
	}
	switch {
	case !below:
		step.Down.Share = max(positive, zero)
	case kind == study.Ground:
		// Lines that are not transposed turn a little of a heavy fault between phases into residual, which the machine returns.
		inducedA := (guard - 1) * t.boltedA(bus, backupKV) * zero / (1 + zero)
		step.Up, step.Down = grading.Swing{Share: zero, Amps: inducedA}, grading.Swing{Share: positive, Amps: inducedA}
	default:
		step.Up.Share, step.Down.Share = max(positive, zero), positive
	}
	return step
}

// widened adds the guard to a step, if there is one. It also allows for a standing current that opposes the fault's:
// a share applies to the fault's alone, which is larger by that much.
func widened(step grading.Step, standingA float64) grading.Step {
	if step == (grading.Step{}) {
		return step
	}
	for _, swing := range [...]*grading.Swing{&step.Up, &step.Down} {
		swing.Share = guard*(1+swing.Share) - 1
		swing.Amps += standingA * swing.Share / (1 + swing.Share)
	}
	return step
}

// then returns one step after another.
func then(a, b grading.Step) grading.Step {
	both := func(a, b grading.Swing) grading.Swing {
		return grading.Swing{Share: (1+a.Share)*(1+b.Share) - 1, Amps: a.Amps + b.Amps}
	}
	return grading.Step{Up: both(a.Up, b.Up), Down: both(a.Down, b.Down)}
}

// junctions gives each of the part's buses the last that its way from the source can share with that of a fault beyond a primary.
func (t *topology) junctions(primary int) func(bus int) int {
	shared := slices.Repeat([]int{grid.None}, len(t.Part.Buses))
	at := func(bus int) *int { return &shared[grid.Local(t.Part.Buses, bus)] }
	first, _ := t.g.Ends(t.tree.Sections[primary].Relay)
	for bus := first; bus != grid.None; bus = t.wiring.Feed(bus).Parent {
		*at(bus), first = bus, bus
	}
	var find func(bus int) int
	find = func(bus int) int {
		switch {
		case bus == grid.None:
			return first
		case *at(bus) != grid.None:
		case !t.secondary[bus] && t.below(t.tree.OfBus(bus), primary):
			*at(bus) = bus
		default:
			*at(bus) = find(t.wiring.Feed(bus).Parent)
		}
		return *at(bus)
	}
	return find
}

// zeroOhm is the zero-sequence impedance behind a bus, from the weakest source. Where phases are missing, it is that of the whole loop.
func (t *topology) zeroOhm(bus int) float64 {
	if t.wiring.Feed(bus).Live != [3]bool{true, true, true} {
		return 1e3 * t.g.Buses[bus].KV * math.Sqrt(3) / t.boltedA(bus, t.g.Buses[bus].KV)
	}
	during := t.weak.LinearBus(bus, fault.AG, 0).Silent()
	return protection.Magnitude(phases(during.Voltage(bus)).residual()) / max(1, phases(during.Fault).largest())
}
