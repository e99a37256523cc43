package relay

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// chosenFact is the group that the log last had a person to have left the relay on. Only a new log is told of it.
const chosenFact node.Fact = "chosen_in_log"

// witness takes from a leader's word what must outlive the agents' disks. It does so whether or not the node serves its relay,
// since agents on old disks, or with a new log, may hear no other node.
func (n *Node) witness(g *wire.Grant) {
	if c := g.Certificate; c != nil && g.Ordered {
		n.ordered = max(n.ordered, c.Epoch)
		n.leader.Told(c.Epoch, true)
	}
	n.hearOut(g, n.cfg.Memory)
	if g.Chosen != plan.Inactive || !g.Unknown {
		n.cfg.Memory.Set(chosenFact, uint64(g.Chosen))
	}
	if n.cfg.Paired && g.Certificate != nil {
		n.cfg.Memory.Set(ledFact, n.planTag())
	}
}

// witnessed is the newest epoch that the node knows its zone to have reached.
func (n *Node) witnessed() uint64 { return max(n.epoch, n.ordered) }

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
