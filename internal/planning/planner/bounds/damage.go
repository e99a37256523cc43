package bounds

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/planning/planner/wiring"
)

// damageStep is the ratio of the currents between which a damage curve is taken at its worse end.
const damageStep = 1.04

// exposure is what faults can do to one wire, and what a relay sees of that.
//
// Damage is left out for a conductor with no `withstand_ka`. It always is for neutrals and screens, and while a backup or an
// island's battery clears the fault.
//
//reference:planning What is left out
type exposure struct {
	line int
	// through are the places of those faults, if they lie beyond the wire's own section.
	through []place
	// The wire carries at most mostA, and at most ratio times the relay's current, each plus what inverters give.
	mostA, ratio float64
}

// addDamage asks a relay to clear each fault on a section's lines before the wire is damaged. Each shot heats it further,
// and the wires on the way there too, whose own relay may have fewer shots.
//
// Damage. A line's primary clears every fault before I²t reaches the square of `withstand_ka`. The time is that of the phase
// element's slowest shot and the breaker, once for each shot. A recloser does the same for the protected wires on its way from the
// source.
//
//reference:planning The checks
func (t *topology) addDamage(section, by int, duty *study.Duty) {
	t.addDamageUpTo(section, by, duty, t.g.Limits.PrimaryS)
}

// addDamageUpTo leaves out the currents at which the relay has so many seconds.
func (t *topology) addDamageUpTo(section, by int, duty *study.Duty, ampleS float64) {
	var wires []*exposure
	for _, line := range t.thinnest(section) {
		wires = append(wires, &exposure{line: line})
	}
	if study.Shots(t.relay(by)) > 1 {
		through := append([]place{t.beside(section, true)}, endsOf(t.sections[section].compensated)...)
		for _, line := range t.thinnestBefore(section) {
			wires = append(wires, &exposure{line: line, through: through})
		}
	}
	if len(wires) == 0 {
		return
	}
	t.withEachMachineSet(by, func() {
		for _, wire := range wires {
			t.expose(wire, by)
		}
	})
	t.afterwards(func() {
		relay, stairs := t.relay(by), map[int]study.Weak{}
		shots, breakerS := float64(study.Shots(relay)), cmp.Or(relay.BreakerS, grid.UsualBreakerS)
		if study.Melts(relay) {
			breakerS = 0
		}
		for _, wire := range wires {
			line := &t.g.Lines[wire.line]
			withstandA, invertersA := 1000*t.g.Conductors[line.Conductor].WithstandKA, 0.0
			for _, i := range t.sections[by].sites {
				if !t.site(i).Rotating() {
					invertersA += limitA(t.site(i), t.g.Buses[line.From].KV)
				}
			}
			for step := int(math.Log(wire.mostA/wire.ratio) / math.Log(damageStep)); step >= 0; step-- {
				amps := math.Pow(damageStep, float64(step))
				share := withstandA / (min(wire.mostA, wire.ratio*amps*damageStep) + invertersA)
				seconds := share*share/shots - breakerS
				if seconds >= ampleS {
					break
				}
				if other, found := stairs[step]; !found || seconds < other.WithinS {
					stairs[step] = study.Weak{Fault: fault.Fault{Type: fault.ABC, Line: wire.line}, Amps: [2]float64{amps}, Damage: true, WithinS: seconds}
				}
			}
		}
		for _, step := range slices.Sorted(maps.Keys(stairs)) {
			duty.Weakest = append(duty.Weakest, stairs[step])
		}
	})
}

// thinnest lists a section's lines that stand less than all before them, which carry their faults too.
func (t *topology) thinnest(section int) (lines []int) {
	withstand := func(line int) float64 { return t.g.Conductors[t.g.Lines[line].Conductor].WithstandKA }
	own := map[int]bool{}
	for _, line := range t.ownLines(section) {
		own[line] = true
	}
	// Beyond a machine or a series capacitor, a fault can draw more than any before it.
	fed := len(t.sections[t.root(section)].machines)+len(t.sections[section].compensated) > 0
	for _, line := range t.ownLines(section) {
		sheltered := withstand(line) == 0
		for before := line; !sheltered && !fed && t.wiring.Beyond(before) != grid.None; {
			if before = t.wiring.Feed(t.wiring.Feed(t.wiring.Beyond(before)).Parent).Line; !own[before] {
				break
			}
			sheltered = withstand(before) > 0 && withstand(before) <= withstand(line)
		}
		if !sheltered {
			lines = append(lines, line)
		}
	}
	return lines
}

// thinnestBefore lists the protected lines on a section's way from the source that stand less than all after them at their voltage.
func (t *topology) thinnestBefore(section int) (lines []int) {
	least := map[int]float64{}
	for bus := t.wiring.Feed(t.wiring.Beyond(t.relay(section).Line)).Parent; t.tree.Sections[t.tree.OfBus(bus)].Relay != grid.None; bus = t.wiring.Feed(bus).Parent {
		if feed := t.wiring.Feed(bus); feed.Line != grid.None {
			if withstand := t.g.Conductors[t.g.Lines[feed.Line].Conductor].WithstandKA; withstand > 0 && withstand < cmp.Or(least[feed.Level], math.Inf(1)) {
				least[feed.Level], lines = withstand, append(lines, feed.Line)
			}
		}
	}
	return lines
}

// expose widens a wire's exposure by the bolted faults at its ends and at series capacitors beyond it, with the machines that are running.
func (t *topology) expose(wire *exposure, by int) {
	lines := []int{wire.line}
	for _, line := range t.sections[by].compensated {
		if t.passes(t.g.Lines[line].From, func(feed *wiring.Feed) bool { return feed.Line == wire.line }) {
			lines = append(lines, line)
		}
	}
	places := wire.through
	if places == nil {
		places = endsOf(lines)
	}
	for _, p := range places {
		for _, p.Type = range t.typesAt(p) {
			for _, solver := range [...]*fault.Solver{t.strong, t.weak} {
				linear := p.solve(solver)
				relayA := t.onward(by, linear).largest()
				faultA := phases(linear.Silent().Fault).largest()
				if wire.through != nil {
					faultA = phases(linear.Silent().Line(wire.line)).largest()
				}
				wire.mostA, wire.ratio = max(wire.mostA, guard*faultA), max(wire.ratio, guard*faultA/max(1, relayA))
			}
		}
	}
}
