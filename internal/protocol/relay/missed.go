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
	if word.Warned {
		n.missed.Add(*word)
	} else if word.Said >= n.missed.Said {
		n.missed.Said = 0
	}
	n.link.Send(now, from, &n.missed)
}
