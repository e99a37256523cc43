package disk

import "context"

// gateWidth is more calls than a sound disk gains by having at once.
const gateWidth = 32

// Gate bounds the goroutines of a whole process that are in one kind of work on the disk. Each takes a thread for as long as its
// system call lasts, so a disk that hangs would otherwise take some for every node, until the process may have no more and ends.
//
// A node has one or two goroutines inside a gate at most, so a few folders that hang hold up no others. Each kind of work has a gate
// of its own, so a long search delays no write.
type Gate chan struct{}

// NewGate returns one with nobody inside.
func NewGate() Gate { return make(Gate, gateWidth) }

// slotWrites is the gate of nodes' own slots.
var slotWrites = NewGate()

// Pass waits for room, and then does some work.
func (g Gate) Pass(work func()) { g.PassUnless(context.Background(), work) }

// PassUnless is Pass, but leaves the work undone if the context ends while it waits.
func (g Gate) PassUnless(ctx context.Context, work func()) {
	select {
	case g <- struct{}{}:
		defer func() { <-g }()
		work()
	case <-ctx.Done():
	}
}
