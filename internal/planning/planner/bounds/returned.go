package bounds

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/planning/planner/wiring"
)

// A ground source below a relay carries a share of the imbalance of every feeder round it. That grows as the source weakens,
// and changes when a device opens anywhere.

// faintOhm is a ground fault that moves no voltage to speak of.
const faintOhm = 1000

// measureReturned adds to what each relay with a ground source below it may carry, with the machines that are running.
// The share of a device's residual that reaches the relay is that of a faint ground fault there.
func (t *topology) measureReturned() {
	var grounded []int
	for s, section := range t.tree.Sections {
		if section.Relay != grid.None && !t.balanced && t.groundedBelow(s) {
			grounded = append(grounded, s)
		}
	}
	if len(grounded) > 0 {
		t.addReturned(grounded, t.strong, t.loaded, 1)
		t.addReturned(grounded, t.weak, t.weakLoaded, t.g.Limits.MaxSourcePU/t.g.Limits.MinSourcePU)
	}
}

// Returned imbalance. Unbalanced load or generation elsewhere drives residual current through grounded transformers, machines and
// loads beyond a relay. Its pickup is set above that too. So is that of a ground element that looks the other way, since this
// current has no sure direction.
//
//reference:planning The checks
func (t *topology) addReturned(sections []int, idle, peak *fault.Solver, rise float64) {
	add := func(s int, amps span) {
		t.sections[s].returned = append(t.sections[s].returned, span{scaled(amps[0], rise), scaled(amps[1], rise)})
	}
	whole := make([]span, len(sections))
	for i, s := range sections {
		whole[i] = span{t.onward(s, idle.LinearFlow()).residual(), t.onward(s, peak.LinearFlow()).residual()}
		add(s, whole[i])
	}
	for _, bus := range t.devices {
		feed := t.wiring.Feed(bus)
		flow, phase := t.residualTo(bus, idle, peak), max(0, slices.Index(t.wiring.Feed(feed.Parent).Live[:], true))
		probe := peak.LinearBus(feed.Parent, fault.AG+fault.Type(phase), faintOhm)
		drawn := probe.Silent().Fault[phase]
		for i, s := range sections {
			var share complex128
			if drawn != 0 && !t.passes(t.wiring.Beyond(t.relay(s).Line), func(f *wiring.Feed) bool { return f == feed }) {
				share = (t.onward(s, probe).residual() - whole[i][1]) / drawn
			}
			add(s, whole[i].minus(span{share * flow[0], share * flow[1]}))
		}
	}
}

// residualTo is the residual current that a line carries to the bus that it feeds.
func (t *topology) residualTo(bus int, idle, peak *fault.Solver) (flow span) {
	line := t.wiring.Feed(bus).Line
	for i, solver := range [...]*fault.Solver{idle, peak} {
		if flow[i] = phases(solver.LinearFlow().Silent().Line(line)).residual(); t.g.Lines[line].From == bus {
			flow[i] = -flow[i]
		}
	}
	return flow
}

// measureShifted solves the most load with each case of the source, and the star point moved furthest each way.
// Loads in wye then return part of the imbalance of other feeders, which grows faster than the load does.
func (t *topology) measureShifted() {
	if t.balanced {
		return
	}
	limits, openings := &t.g.Limits, [][]int{nil}
	for _, line := range t.shifting() {
		openings = append(openings, []int{line})
	}
	state := t.conditions(true, limits.MaxLoad*max(1, limits.ColdLoad), nil)
	for _, state.Outage = range slices.Compact([]bool{false, t.Part.HasOutage()}) {
		for _, state.Opened = range openings {
			t.loaded.Set(state)
			for s, section := range t.tree.Sections {
				if sub := &t.sections[s]; section.Relay != grid.None {
					amps := t.onward(s, t.loaded.LinearFlow())
					for _, kind := range study.Kinds() {
						sub.shiftedA[kind] = max(sub.shiftedA[kind], guard*seen(kind, amps).largest())
					}
				}
			}
		}
	}
	t.set(nil)
}

// shifting lists the lines of the devices whose opening moves the star point furthest each way.
func (t *topology) shifting() (lines []int) {
	const ways = 6
	type best struct {
		line int
		amps float64
	}
	furthest := map[[2]int]best{}
	for _, bus := range t.devices {
		line, flow := t.wiring.Feed(bus).Line, t.residualTo(bus, t.strong, t.loaded)
		for way := range ways {
			key := [2]int{t.root(t.tree.OfBus(bus)), way}
			if amps := along(flow[1], 2*directions*way/ways); amps > max(1, furthest[key].amps) {
				furthest[key] = best{line, amps}
			}
		}
	}
	for _, b := range furthest {
		lines = append(lines, b.line)
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}
