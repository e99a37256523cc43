package service

import "github.com/epochrelay/epochrelay/internal/hosting/disk"

// These bound the threads that a process's nodes have in the disk. Chores are the copying of records and the care of folders.
//
// A disk that hangs holds about a hundred of a process's threads at most, however many nodes run in it.
//
//reference:deployment Processes and reloads
var recordWrites, searches, chores = disk.NewGate(), disk.NewGate(), disk.NewGate()

// behind returns a Go whose work first passes a gate.
func (n *Node) behind(gate disk.Gate) func(work func()) {
	return func(work func()) { n.Go(func() { gate.Pass(work) }) }
}
