package relay

import (
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// keeping is an epoch that the leader waits to hear is stored, and the write that will have it.
type keeping struct {
	answer *wire.Keep
	write  uint64
}

// keepEpoch takes one request at a time, so that a stream of them cannot put every answer off.
func (n *Node) keepEpoch(from node.ID, k wire.Keep) {
	if from == n.leader.Leader && k.Term == n.leader.Term && n.keeping.answer == nil {
		n.leader.Store(&n.cfg, k.Epoch)
		n.keeping = keeping{&k, n.cfg.Memory.Next()}
	}
}

func (n *Node) tellKept(now node.Time) {
	if k, memory := n.keeping, n.cfg.Memory; k.answer != nil && (memory.Kept() || memory.Last() >= k.write) {
		n.link.Send(now, n.leader.Leader, k.answer)
		n.keeping = keeping{}
	}
}
