package bounds

import "slices"

// batch is the work that needs the solvers with one set of machines running. Machines are part
// of the network's matrix, so each change of them is costly and is made once.
type batch struct {
	machines []int
	work     []func()
}

// withEachMachineSet queues work for the machines below a relay and the others each on and off.
// The most and the least current through that relay are among these.
func (t *topology) withEachMachineSet(section int, work func()) {
	var below, others []int
	for _, machine := range t.machines {
		if slices.Contains(t.sections[section].sites, machine) {
			below = append(below, machine)
		} else {
			others = append(others, machine)
		}
	}
	sets := [][]int{nil}
	if len(t.machines) > 0 {
		sets = append(sets, t.machines)
	}
	if len(below) > 0 && len(others) > 0 {
		sets = append(sets, below, others)
	}
	for _, machines := range sets {
		i := slices.IndexFunc(t.batches, func(b batch) bool { return slices.Equal(b.machines, machines) })
		if i < 0 {
			i, t.batches = len(t.batches), append(t.batches, batch{machines: machines})
		}
		t.batches[i].work = append(t.batches[i].work, work)
	}
}

// afterwards queues work that uses the results of every set.
func (t *topology) afterwards(work func()) { t.finishing = append(t.finishing, work) }

func (t *topology) runQueued() {
	for _, b := range t.batches {
		t.set(b.machines)
		for _, work := range b.work {
			work()
		}
	}
	for _, work := range t.finishing {
		work()
	}
}
