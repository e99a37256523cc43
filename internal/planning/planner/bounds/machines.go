package bounds

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// batch is the work that needs the solvers with one set of machines running. Machines are part
// of the network's matrix, so each change of them is costly and is made once.
type batch struct {
	machines []int
	lost     loss
	// opened are lines that are isolated: one at most, if machines are running.
	opened []int
	work   []func()
}

// withEachMachineSet queues work for the machines below a relay and the others each on and off.
// The most and the least current through that relay are among these. Grounded machines take residual
// current from it while the others add to that, so each kind also runs alone.
func (t *topology) withEachMachineSet(section int, work func()) {
	t.inEachState(batch{}, section, work)
	t.withEachLoss(section, section, work)
}

// withEachLoss queues work for the retunings and the mixes of one section, with the machines and banks that matter to another.
func (t *topology) withEachLoss(of, section int, work func()) {
	for _, lost := range slices.Concat(t.retunings(of), t.mixes(of)) {
		t.inEachState(batch{lost: lost}, section, work)
	}
}

// inEachState is withEachMachineSet with the losses, and the line opened, of a batch.
func (t *topology) inEachState(state batch, section int, work func()) {
	var below, others []int
	all := t.sections[t.root(section)].machines
	for _, machine := range all {
		if t.hasSite(section, machine) {
			below = append(below, machine)
		} else {
			others = append(others, machine)
		}
	}
	sets := [][]int{nil}
	if len(all) > 0 {
		sets = append(sets, all)
	}
	if len(below) > 0 && len(others) > 0 {
		sets = append(sets, below, others)
	}
	if grounded := slices.DeleteFunc(slices.Clone(below), func(i int) bool { return !t.grounds(i) }); len(all) > 1 {
		floating := slices.DeleteFunc(slices.Clone(all), func(i int) bool { return t.grounds(i) })
		for _, machines := range [...][]int{grounded, floating} {
			if !slices.ContainsFunc(sets, func(set []int) bool { return slices.Equal(set, machines) }) {
				sets = append(sets, machines)
			}
		}
	}
	sets = t.byLeg(sets, below)
	losses := t.losses(section)
	if state.lost.standIn != (grid.Grounding{}) {
		losses = [][]int{state.lost.banks} // it stands for any of those too
	}
	for _, state.lost.banks = range losses {
		for _, state.machines = range sets {
			t.queue(state, work)
		}
	}
}

// byLeg adds to some sets of machines each with the single-phase ones of only one leg, and of all legs but one: together their residuals cancel.
// The single-phase ones below a relay also run with no others.
//
// Single-phase machines are on or off: those of each leg alone, and all but those.
//
//reference:planning The states
func (t *topology) byLeg(sets [][]int, below []int) [][]int {
	legs := map[int]grid.Leg{}
	var order []grid.Leg
	for i := range t.Part.Sites {
		if site := t.site(i); site.Rotating() && site.Leg != nil && t.tree.OfBus(site.Bus) != grid.None {
			legs[i] = t.atSource(site.Bus, []grid.Leg{*site.Leg})[0]
			if !slices.Contains(order, legs[i]) {
				order = append(order, legs[i])
			}
		}
	}
	if len(legs) == 0 {
		return sets
	}
	single := slices.DeleteFunc(slices.Clone(below), func(i int) bool { return t.site(i).Leg == nil })
	for _, whole := range append(slices.Clone(sets), single) {
		for _, leg := range order {
			for _, alone := range [...]bool{true, false} {
				some := slices.DeleteFunc(slices.Clone(whole), func(i int) bool { return t.site(i).Leg != nil && (legs[i] == leg) != alone })
				if !slices.ContainsFunc(sets, func(set []int) bool { return slices.Equal(set, some) }) {
					sets = append(sets, some)
				}
			}
		}
	}
	return sets
}

func (t *topology) queue(state batch, work func()) {
	i := slices.IndexFunc(t.batches, func(b batch) bool {
		return slices.Equal(b.machines, state.machines) && b.lost.equal(&state.lost) && slices.Equal(b.opened, state.opened)
	})
	if i < 0 {
		i, t.batches = len(t.batches), append(t.batches, state)
	}
	t.batches[i].work = append(t.batches[i].work, work)
}

// afterwards queues work that uses the results of every set.
func (t *topology) afterwards(work func()) { t.finishing = append(t.finishing, work) }

func (t *topology) runQueued() { t.runQueuedWith(t.set) }

func (t *topology) runQueuedWith(set func(machines []int)) {
	for _, b := range t.batches {
		t.lose(b.lost)
		t.opened = b.opened
		set(b.machines)
		for _, work := range b.work {
			work()
		}
	}
	t.lose(loss{})
	t.opened = nil
	for _, work := range t.finishing {
		work()
	}
	t.batches, t.finishing = nil, nil
}

// absorbedA is the most that the machines running below a relay draw through it when sites elsewhere move
// their voltage, and the most of that which is reactive.
func (t *topology) absorbedA(section int) (amps, reactiveA float64) {
	below := func(i int) bool { return t.hasSite(section, i) }
	if !slices.ContainsFunc(t.running, below) {
		return 0, 0
	}
	flow, relay := t.weak.LinearFlow(), t.tree.Sections[section].Relay
	volts := flow.Phasors(relay).V
	for _, i := range t.injectors(section) {
		if below(i) {
			continue
		}
		gains := relative(flow.Gain(relay, t.Part.Sites[i]), volts)
		amps += t.infeeds[i].amps * gains.largest()
		for phase := 0; phase < len(gains) && t.follows(i); phase++ {
			gains[phase] = complex(0, imag(gains[phase]*t.heading[i]))
		}
		reactiveA += t.infeeds[i].amps * gains.largest()
	}
	return amps, reactiveA
}
