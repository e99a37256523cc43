package link

import (
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Version is that of this release's datagrams.
const Version = version

// unhailedVersion is the last whose nodes know no hail.
const unhailedVersion = 4

// Outdated reports whether a datagram claims an older version, which Open would refuse, and who it claims to be from.
func Outdated(datagram []byte) (from node.ID, outdated bool) {
	if len(datagram) == 0 || datagram[0] >= version {
		return 0, false
	}
	var h header
	_, err := h.read(new(codec.Scratch), datagram)
	return h.from, err == nil && h.counter > 0
}

// OldGreeting returns a datagram that only a node of unhailedVersion answers, with a challenge that shows its version.
// Its counter is 0, as no other's is, so that a node of this release does not take the sender for an old one.
func OldGreeting(cfg *node.Config, now node.Time, to node.ID) (datagram []byte, known bool) {
	shared, known := cfg.Keys.Shared(to)
	digest, s := cfg.PlanOf(to), newSecret(shared)
	head := codec.AppendMessage([]byte{unhailedVersion}, &header{from: cfg.ID, plan: [planBytes]byte(digest[:]), boot: cfg.Boot, stamp: now})
	return s.seal(head, head, nil, tagSize), known
}
