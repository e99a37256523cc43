package link

import (
	"encoding/binary"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A bounce says that a datagram reached a node's machine, and found the node not running. Nobody is there
// to seal it, so it is only a hint. Its first byte is neither a version nor a letter, so Open drops it.
const bounceMark, bounceSize = '!', 1 + 4

// Bounce returns the bounce for a node that is not running.
func Bounce(gone node.ID) []byte {
	return binary.BigEndian.AppendUint32([]byte{bounceMark}, uint32(gone))
}

// Bounced reports whether a datagram is a bounce, and for which node.
func Bounced(datagram []byte) (gone node.ID, bounced bool) {
	if len(datagram) != bounceSize || datagram[0] != bounceMark {
		return 0, false
	}
	return node.ID(binary.BigEndian.Uint32(datagram[1:])), true
}
