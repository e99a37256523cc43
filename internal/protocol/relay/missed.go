package relay

import (
	"cmp"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// briefGap covers a restart of a zone's agents, and the time between two grants.
const briefGap = 2 * time.Second

// noteGrant takes in any agent's.
func (n *Node) noteGrant(now node.Time) {
	if now-n.ledAt > briefGap {
		n.missed.Led = wire.Point{}
	}
	n.ledAt = now
}

func (n *Node) noteEpoch() {
	at := wire.Point{Term: n.leader.Term, Epoch: n.epoch}
	n.missed.Since, n.missed.Led = cmp.Or(n.missed.Since, at), cmp.Or(n.missed.Led, at)
}

// hearMissed keeps an API's warning for the zone's next leader. It needs no disk, since a node that restarts vouches for no earlier time.
func (n *Node) hearMissed(now node.Time, from node.ID, word *wire.Missed) {
	if word.Warned {
		n.missed = wire.Missed{Warned: true, Said: max(n.missed.Said, word.Said)}
	} else if word.Said >= n.missed.Said {
		n.missed.Said = 0
	}
	n.link.Send(now, from, &n.missed)
}
