package link

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// freshWithin allows for a slow round trip, and for drift over a metered link's minute of quiet.
const freshWithin = 3 * time.Second

func (l *Link) elsewhere(p *peer) bool { return l.cfg.Routes != nil && l.cfg.Routes.Elsewhere(p.id) }

// follow moves the route to a peer that dials out. It is given only the newest datagram between the two present boots,
// so no copy can move a route, even after a restart. Nor can an original that was kept back, since its echo dates it.
func (l *Link) follow(now node.Time, p *peer, h *header) {
	mayBeACopy := h.brief && now < p.briefsDoubted
	if l.elsewhere(p) && !mayBeACopy && now-h.sentAfter(now) <= freshWithin {
		l.cfg.Routes.Follow(p.id)
		l.seal(p, p.probe(now), nil) // it cannot tell that it has moved, and its other peers have lost it
	}
}

// dropped follows a brief datagram that could not be read. It may be of a term that this node is about to learn, and its copy would then be new.
func (p *peer) dropped(now node.Time) { p.briefsDoubted = now + freshWithin + Tick }

// reply answers a datagram that may be a replay, at the address that it came from.
func (l *Link) reply(p *peer, h header) {
	l.replying = l.elsewhere(p)
	l.seal(p, h, nil)
	l.replying = false
}
