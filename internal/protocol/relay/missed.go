package relay

import (
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// hearMissed keeps an API's warning for the zone's next leader. It needs no disk, since a node that restarts vouches for no earlier time.
func (n *Node) hearMissed(now node.Time, from node.ID, word *wire.Missed) {
	if word.Warned {
		n.missed = wire.Missed{Warned: true}
	}
	n.link.Send(now, from, &n.missed)
}
