package host

import (
	"encoding/binary"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A bundle is one UDP packet. It holds sealed datagrams, each behind a label: the four bytes of its receiver's ID,
// and then two of its length unless it is the last. Nothing in a label is trusted. A datagram is sealed for its
// receiver, so whoever alters a bundle can only lose, repeat or misdirect datagrams, as the network can anyway.
const (
	// largestBundle fits the least that IPv6 lets a path carry.
	largestBundle         = 1200
	labelSize, lengthSize = 4, 2
	// An ID starts with a letter, so its first two bits are known, and a label uses them. No datagram
	// of the versions that had no bundles starts with labelled.
	labelled, last = 0x80, 0x40
)

// bundle is one that is being filled.
type bundle struct {
	bytes []byte
	// lastLabel is where the last datagram's label starts.
	lastLabel int
}

func (b *bundle) fits(datagram []byte) bool {
	return len(b.bytes)+lengthSize+labelSize+len(datagram) <= largestBundle
}

func (b *bundle) add(to node.ID, datagram []byte) {
	if len(b.bytes) > 0 {
		start := b.lastLabel + labelSize
		length := len(b.bytes) - start
		b.bytes[b.lastLabel] &^= last
		b.bytes = slices.Insert(b.bytes, start, byte(length>>8), byte(length))
	}
	b.lastLabel = len(b.bytes)
	b.bytes = append(binary.BigEndian.AppendUint32(b.bytes, uint32(to)|(labelled|last)<<24), datagram...)
}

// unbundle returns the first datagram of a bundle, and the rest. The datagram is empty if there is no sound one.
func unbundle(packet []byte) (to node.ID, datagram, rest []byte) {
	if len(packet) < labelSize || packet[0]&labelled == 0 {
		return 0, nil, nil
	}
	to, rest = node.ID(binary.BigEndian.Uint32(packet)&^(labelled<<24)|last<<24), packet[labelSize:]
	if packet[0]&last != 0 {
		return to, rest, nil
	}
	if len(rest) < lengthSize {
		return 0, nil, nil
	}
	end := lengthSize + int(binary.BigEndian.Uint16(rest))
	if end > len(rest) {
		return 0, nil, nil
	}
	return to, rest[lengthSize:end:end], rest[end:]
}
