package relay

import (
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// owes reports whether a grant has yet to be answered.
func (n *Node) owes() bool { return n.waiting != nil || n.reportDue }

// reassure answers a leader that has had to ask again, so that it can tell a slow device from a dead link.
func (n *Node) reassure(now node.Time) {
	if n.askedAgain && n.spec.WriteBound > peer.QuickWrite {
		n.link.Send(now, n.leader.Leader, &wire.Working{Term: n.leader.Term, Number: n.newest})
	}
	n.askedAgain = false
}
