package relay

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// mayComplete reports whether the node may add the followers' signatures to a certificate. The leader must have
// signed it, or three agents could lose the entry. It must also have shown a whole one in this term: five agents can
// lose the entry even so, and the number of a term's first would then be used again.
func (n *Node) mayComplete(from node.ID, c *node.Certificate) bool {
	fromLeader := from == n.leader.Leader && c.Leader == from.Index()
	return fromLeader && c.Term == n.leader.Term && c.SignedBy(c.Leader)
}
