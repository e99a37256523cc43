package link

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// Outdated reports whether a datagram claims an older version, which Open would refuse, and who it claims to be from.
func Outdated(datagram []byte) (from node.ID, outdated bool) {
	if len(datagram) == 0 || datagram[0] >= version {
		return 0, false
	}
	return Sender(datagram)
}
