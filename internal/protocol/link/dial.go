package link

import (
	"cmp"
	"crypto/hmac"
	"encoding/binary"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A node behind NAT can be reached only along a path that it has lately used. So it knocks at each peer
// that it has nothing else to say to. A knock is the sender's ID and a short tag, and is the same every time,
// so it proves nothing. A peer that gets one from a new address sends a probe there, and follows the answer.
const (
	knockTagSize = 4
	knockSize    = 4 + knockTagSize
	// knockDomain starts what the tag covers. The tag keeps a stranger from having probes sent to others.
	knockDomain = "epochrelay knock"

	// The gap between knocks doubles from firstGap, after a start or a change of address, up to longestGap.
	firstGap, longestGap = 250 * time.Millisecond, 2 * time.Second
	// longestMeteredGap is just under the 30 s after which the hastier kinds of NAT forget a path.
	longestMeteredGap = 28 * time.Second
	// longestUntried is how long a node goes without trying any of its paths. It is under the 5 s in which a zone must get
	// over a failure, and leaves a tenth of a metered link's 30 MB a month.
	longestUntried = 4600 * time.Millisecond
)

// knocks is when a node last knocked at a peer, and how long it waits after that.
type knocks struct {
	last node.Time
	gap  time.Duration
	// unsureUntil ends the time in which the peer may have lost this node, and is knocked at as if the link were free.
	unsureUntil node.Time
}

// heardAfter takes in the time between two of a peer's datagrams. If a busy peer falls quiet, the path may be lost, so it is soon tried.
func (k *knocks) heardAfter(pause time.Duration) {
	if pause < 2*longestGap {
		k.gap = min(k.gap, longestGap)
	}
}

// Dial keeps this node's paths open, if it dials out, and returns when to call it again.
func (l *Link) Dial(now node.Time) node.Time {
	next := node.Never
	if l.cfg.Routes == nil {
		return next
	}
	if stalest, due := l.nextInTurn(); now >= due {
		l.knock(now, stalest)
	}
	for _, id := range l.cfg.Routes.Dials() {
		p := l.peer(id)
		if p == nil {
			continue
		}
		if now >= p.knockDue() {
			l.knock(now, p)
		}
		next = min(next, p.knockDue())
	}
	_, due := l.nextInTurn()
	return min(next, due)
}

// nextInTurn spreads a metered node's knocks over its peers. It cannot tell that its address has changed, but any
// one peer can, and that one's probe has it knock at all the others.
func (l *Link) nextInTurn() (stalest *peer, due node.Time) {
	if !l.cfg.Metered {
		return nil, node.Never
	}
	for _, id := range l.cfg.Routes.Dials() {
		p := l.peer(id)
		if p == nil {
			continue
		}
		if stalest == nil || p.tried() < stalest.tried() {
			stalest = p
		}
		due = max(due, p.tried()+longestUntried)
	}
	return stalest, cmp.Or(due, node.Never)
}

// tried is the time of the last knock, or of talk in both directions. A NAT may ignore what comes in, and what goes out may be going unheard.
func (p *peer) tried() node.Time { return max(p.knocks.last, min(p.sentAt, p.stampArrived)) }

func (p *peer) knockDue() node.Time { return p.tried() + p.knocks.gap }

func (l *Link) knock(now node.Time, p *peer) {
	longest := longestGap
	if l.cfg.Metered && now >= p.knocks.unsureUntil {
		longest = longestMeteredGap
	}
	if p.knocks.last < p.knocks.unsureUntil && p.knocks.gap == longestGap {
		p.knocks.gap = longest // it would have grown that far by the end of that time
	}
	p.knocks.last, p.knocks.gap = now, min(longest, max(firstGap, 2*p.knocks.gap))
	for i := range p.secrets {
		l.datagram = binary.BigEndian.AppendUint32(l.datagram[:0], uint32(l.cfg.ID))
		l.datagram = append(l.datagram, p.secrets[i].knockTag(l.datagram)...)
		l.cfg.Outside.Send(p.id, l.datagram)
	}
}

func (s *secret) knockTag(sender []byte) []byte {
	return s.tag([]byte(knockDomain), sender)[:knockTagSize]
}

func knocker(datagram []byte) (from node.ID, isKnock bool) {
	if len(datagram) != knockSize {
		return 0, false
	}
	return node.ID(binary.BigEndian.Uint32(datagram)), true
}

// hearKnock probes the address that a knock came from, unless the route leads there already.
func (l *Link) hearKnock(now node.Time, from node.ID, knock []byte) {
	p := l.peer(from)
	if p == nil || !l.elsewhere(p) {
		return
	}
	sender, tag := knock[:knockSize-knockTagSize], knock[knockSize-knockTagSize:]
	if slices.ContainsFunc(p.secrets, func(s secret) bool { return hmac.Equal(s.knockTag(sender), tag) }) {
		l.reply(p, p.probe(now))
	}
}

func (p *peer) probe(now node.Time) header {
	h := p.header(now)
	h.probe = true
	return h
}

// Summon probes some nodes, so that each knocks at all of its peers.
func (l *Link) Summon(now node.Time, ids []node.ID) {
	for _, id := range ids {
		if p := l.peer(id); p != nil {
			l.seal(p, p.probe(now), nil)
		}
	}
}

// answerProbe gives a peer something fresh to follow. The others have probably lost this node too, and may be out of reach for a while.
func (l *Link) answerProbe(now node.Time, p *peer) {
	l.Send(now, p.id, nil)
	l.knockSoon()
	for _, other := range l.peers {
		if other != p {
			other.knocks.unsureUntil = now + longestMeteredGap
		}
	}
}

// greetBoot answers a peer's new boot, which may not know this one yet. For that reason its probe, if it sent one, could not be accepted.
func (l *Link) greetBoot(now node.Time, p *peer) {
	l.Send(now, p.id, nil)
	if l.cfg.Metered {
		l.knockSoon()
	}
}

func (l *Link) knockSoon() {
	for _, other := range l.peers {
		other.knocks.gap = firstGap
	}
}
