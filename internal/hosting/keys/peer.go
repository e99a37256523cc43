package keys

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// Peer returns a peer's key, which is zero for a stranger.
func (r *Ring) Peer(id node.ID) Public { return r.peers[id] }
