package link

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// slowTrip is longer than any round trip on fibre.
const slowTrip = 30 * time.Millisecond

// ShortestTrip is the round trip to a peer with no queue on the way or at either end, or 0 before any.
func (l *Link) ShortestTrip(to node.ID) time.Duration {
	if p := l.peers[to]; p != nil {
		return p.trips.shortest.Trip
	}
	return 0
}

// Slow reports whether the way to a peer is long, even with no queue on it. A hop then costs more than a datagram.
func (l *Link) Slow(to node.ID) bool { return l.ShortestTrip(to) > slowTrip }

// Lossy reports whether datagrams from a peer have lately gone missing here and there. One outage, however long, does not count.
func (l *Link) Lossy(from node.ID) bool {
	p := l.peers[from]
	return p != nil && p.seen.gaps() > 1
}
