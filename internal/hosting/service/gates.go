package service

import (
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// These bound the threads that a process's nodes have in the disk. Chores are the copying of records and the care of folders.
//
// A disk that hangs holds about a hundred of a process's threads at most, however many nodes run, start or reload in it.
//
//reference:deployment Processes and reloads
var recordWrites, searches, chores = disk.NewGate(), disk.NewGate(), disk.NewGate()

// startsWidth is less than a gate's usual, since the others may be full too. Few nodes start or reload at once on a sound disk.
const startsWidth = 12

// startGates are for what nodes read and sync as they start or reload.
type startGates struct {
	// Agents have a gate of their own, so that those which wait for their files keep no relay from its node.
	agents, field disk.Gate
	// No revocation waits behind a start or a sync.
	reloads, syncs disk.Gate
}

func newStartGates() startGates {
	gate := func() disk.Gate { return make(disk.Gate, startsWidth) }
	return startGates{gate(), gate(), gate(), gate()}
}

func (g startGates) of(id node.ID) disk.Gate {
	if id.Role() == node.RoleAgent {
		return g.agents
	}
	return g.field
}

// behind returns a Go whose work first passes a gate.
func (n *Node) behind(gate disk.Gate) func(work func()) {
	return func(work func()) { n.Go(func() { gate.Pass(work) }) }
}
