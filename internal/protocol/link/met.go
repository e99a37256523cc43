package link

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// Met is when a peer's present boot was first heard from, or Never.
func (l *Link) Met(id node.ID) node.Time {
	if p := l.peers[id]; p != nil && p.boot != 0 {
		return p.met
	}
	return node.Never
}
