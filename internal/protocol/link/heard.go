package link

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// LastHeard is when a peer's newest message arrived, or 0.
func (l *Link) LastHeard(from node.ID) node.Time {
	if p := l.peers[from]; p != nil {
		return p.stampArrived
	}
	return 0
}
