package link

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// maxSent fits the least that IPv6 lets a path carry.
	maxSent  = 1200
	partSize = maxSent - maxHeader - tagSize
	// maxParts bounds a message at 8 MB, far above any zone's state.
	maxParts = 1 << 13
	// The multiples of golden spread evenly over 32 bits.
	golden = 0x9E3779B9
)

// LeastPortion fills one datagram.
const LeastPortion = 1050

// Portion is how much of something long may be on its way to a peer. All else waits
// behind it, and every wait follows the round trip. So it fills a datagram, and up to three more on a long link.
func (l *Link) Portion(to node.ID) int {
	const beyondNarrow = 300 * time.Millisecond
	var trip time.Duration
	if p := l.peers[to]; p != nil {
		// A page's own time on a narrow link creeps into the shortest trip, and must not pass for length.
		if trip = p.trips.shortest.Trip; p.trips.median < beyondNarrow {
			trip = max(0, min(trip, 2*trip-p.trips.median))
		}
	}
	return min(fewParts*LeastPortion, PortionFor(trip))
}

// PortionFor is the most that it is worth sending in one round trip.
func PortionFor(trip time.Duration) int {
	const tripPerDatagram = 20 * time.Millisecond
	return LeastPortion * (1 + int(trip/tripPerDatagram))
}

// A long message seldom arrives whole, since any loss spoils it and a burst overruns queues. So
// the parts of its repeats fill each other's gaps, and each repeat starts at another part.

// Messages of few parts and of many are kept apart, so that those do not spoil the repeats of these.
const sizes, fewParts = 2, 4

func sizeOf(lastPart int) int { return min(lastPart/fewParts, sizes-1) }

// repeats is the last message of its size that went to a peer in parts.
type repeats struct {
	digest [sha256.Size]byte
	// first is the counter at which it was first sent, and count how often it has been since.
	first uint64
	count uint32
}

// sendParts sends a body that is too long for one datagram.
func (l *Link) sendParts(p *peer, h header, body []byte) {
	parts := slices.Collect(slices.Chunk(body, partSize))
	r := &p.repeats[sizeOf(len(parts)-1)]
	if digest := sha256.Sum256(body); digest != r.digest {
		*r = repeats{digest: digest, first: p.sent + 1}
	} else {
		r.count++
	}
	h.lastPart, h.message = len(parts)-1, r.first
	h.turn = int(uint64(r.count*golden) * uint64(len(parts)) >> 32)
	for i := range parts {
		h.part = (h.turn + i) % len(parts)
		l.seal(p, h, parts[h.part])
	}
}

// start is the counter of the first datagram that was sent with this one.
func (h *header) start() uint64 {
	return h.counter - uint64((h.part-h.turn+h.lastPart+1)%(h.lastPart+1))
}

// assembly gathers the newest message that came in parts. Its sender repeats it if need be.
type assembly struct {
	message uint64
	// delivered is the start of the last sending that completed a message.
	delivered uint64
	parts     [][]byte
	missing   int
}

func (a *assembly) add(h *header, body []byte) ([]byte, bool) {
	if h.lastPart == 0 {
		return body, true
	}
	if h.start() <= a.delivered || h.message < a.message {
		return nil, false
	}
	if h.message > a.message || a.parts == nil {
		a.message, a.parts, a.missing = h.message, make([][]byte, h.lastPart+1), h.lastPart+1
	}
	if h.part >= len(a.parts) || a.parts[h.part] != nil {
		return nil, false
	}
	a.parts[h.part] = bytes.Clone(body)
	if a.missing--; a.missing > 0 {
		return nil, false
	}
	whole := slices.Concat(a.parts...)
	a.parts, a.delivered = nil, h.start()
	return whole, true
}
