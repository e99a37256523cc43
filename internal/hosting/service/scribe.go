package service

import (
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// scribing is how a node with no writer stores its facts as a rule. It belongs to the loop.
type scribing struct {
	// scribe is made at the first write that finds the slots open.
	scribe *disk.Scribe
	// facts are those that it is writing.
	facts map[node.Fact]uint64
}

// storeFacts starts a write of the node's memory, on the loop.
func (n *Node) storeFacts(facts map[node.Fact]uint64) {
	alone := n.memory.writer == nil && n.Config.World == nil
	if !alone || !n.beginScribing(facts) {
		n.storeOffLoop(facts)
	}
}

func (n *Node) storeOffLoop(facts map[node.Fact]uint64) {
	n.memory.write(n.Config.Node, n.keyring.own, facts, func(worked bool) {
		n.Post(func(node.Time) { n.Setup.Memory.Stored(worked) })
	})
}

func (n *Node) beginScribing(facts map[node.Fact]uint64) bool {
	s := n.memory
	if s.failing || !s.own.TryLock() {
		return false
	}
	defer s.own.Unlock()
	if s.slots == nil || n.hireScribe() != nil {
		return false
	}
	s.facts = facts
	stored := s.stored(n.keyring.own, facts, ticket{})
	return s.scribe.Begin(s.slots, stored.encode())
}

func (n *Node) hireScribe() error {
	if n.memory.scribe != nil {
		return nil
	}
	scribe, err := disk.NewScribe()
	if err != nil {
		return err
	}
	if err := n.Loop().Watch(scribe.FD(), n.endScribing); err != nil {
		n.Loop().Unwatch(scribe.FD())
		scribe.Close()
		return err
	}
	n.memory.scribe = scribe
	return nil
}

func (n *Node) endScribing() {
	ended, worked := n.memory.scribe.End()
	switch {
	case worked:
		n.Do(func(node.Time) { n.Setup.Memory.Stored(true) })
	case ended:
		n.storeOffLoop(n.memory.facts)
	}
}

// stopScribing takes the scribe off the loop, so that another goroutine may close it.
func (n *Node) stopScribing() {
	if n.memory != nil && n.memory.scribe != nil {
		n.Loop().Unwatch(n.memory.scribe.FD())
	}
}
