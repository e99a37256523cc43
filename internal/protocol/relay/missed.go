package relay

import (
	"cmp"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func (n *Node) noteEpoch() {
	n.missed.Since = cmp.Or(n.missed.Since, wire.Point{Term: n.leader.Term, Epoch: n.epoch})
}

// hearMissed keeps an API's warning for the zone's leader. It needs no disk, since a node that restarts vouches for no earlier time.
func (n *Node) hearMissed(now node.Time, from node.ID, word *wire.Missed) {
	for _, order := range word.Orders {
		if !word.Warned {
			n.missed.Drop(order)
			continue
		}
		news := n.missed.Add(order)
		if news {
			n.missed.Since = wire.Point{}
		}
	}
	n.link.Send(now, from, &n.missed)
}
